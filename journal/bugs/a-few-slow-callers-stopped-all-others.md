# A few slow callers stopped all the others

**Kafka.** All of a credential's connections shared 32 MiB for requests, first come first served, and a request took its room before its bytes came. Two connections that sent four bytes each held everyone for 30 s.
Forty consumers that stopped reading did so for 60 s. Now (`kafka/src/room.rs`, `transfer.rs`):

- A request is charged as it arrives, in a room that nobody waits for. Only if that is full does it reserve its whole length first. Charging as bytes arrive with waiting would deadlock, with every request half read.
- Each connection has 64 KiB of its own. A fetch that finds no room is answered with a few records from that.
- While anyone waits for room, a connection that has not moved a byte for 2 s is closed. Its earlier requests are answered first, or their records would be sent again.

Tests: `kafka_requests_that_are_announced_and_not_sent_hold_up_nobody`, `kafka_requests_that_fill_their_room_and_stall_make_way`.

**Kinesis.** A request reserved its `Content-Length` from the credential that it claimed to be from, before its signature could be checked. Two dozen idle strangers stopped signed writes for 20 s. Bodies now arrive
into one room for everybody, and are charged byte by byte. When it is full, the one that has been silent longest is throttled (`kinesis/src/arrivals.rs`). A credential's own room is used only once it has proved who it is.
Tests: `kinesis_requests_that_are_announced_and_not_sent_hold_up_nobody`, `the_request_that_has_been_silent_longest_makes_way`.

**Subscriptions.** One stream's reader took all of a node's 200,000, and no other stream could be read. There are now 250,000, and a stream may have four times what is left. Test: `one_streams_readers_leave_subscriptions_for_anothers`.

**One partition that was down.** Its batches filled the buffer that all of a credential's writes share, for 8 s each in Kafka and 20 s in Kinesis. A healthy topic waited 6 s, and a healthy stream 57 s.
A partition, or for Kinesis a stream, may now take more only while it holds less than is left (`client/src/shares.rs`). Beyond that a write waits if some of those are being answered, and otherwise is refused with an error that
clients retry. A Kafka request gives up its frame's room once its batches are queued. Tests: `kafka_writes_for_a_partition_that_is_down_hold_up_no_others`, `kinesis_writes_for_a_shard_that_is_down_hold_up_no_other_stream`.

Kinesis's shares go by stream and size, not by shard. So a shard that was down still had requests for its stream's other shards throttled. When a share is full and stuck, the node now
asks the producer which records would queue behind others that have had no ack for half a second. It refuses only those, and the rest have a share of their own. Test: `kinesis_writes_for_a_shard_that_is_down_hold_up_no_other_shard`.
Records also outlived their requests by 100 s, in no share, and could fill the 32 MiB. With receipts they are given up with their request.

The cost: one partition has half of the buffer to itself, and a Kafka batch can be refused after a second without an answer where it used to wait. With over 64 MiB of Kinesis requests arriving or waiting at one node, some are throttled where they used to wait. A stranger who sends faster than the honest callers can still have their large requests throttled.

**A second reader** found two wrong answers.

- **The refusal reordered records.** Sixteen librdkafka producers on their defaults wrote 16 MB a second through a stall of 2.5 s. All sixteen had records stored out of order, where release 0.2 had none. None was doubled, and idempotent
  producers kept their order. A batch without a producer id now waits until its partition has been stuck for 4 s, unless others wait for the room that its request holds. That costs the other slots of its connection as long.
  It can still be overtaken after a longer stall, or when more is waiting than a credential's rooms hold (about 48 MB by default).
  Test: `kafka_batches_without_a_producer_id_wait_out_a_failover_while_they_hold_up_nobody`.
- **Kinesis told an SDK's retry "not stored"** when it was throttled before its call was looked up, or when its first attempt had gone to another node. That attempt may be stored. By the number in `amz-sdk-request`, a retry
  now gets `InternalFailure` unless this node has seen every attempt fail. Tests: `a_retry_that_makes_way_as_it_arrives_is_left_in_doubt`, `a_retry_whose_first_attempt_went_to_another_node_is_left_in_doubt`.
