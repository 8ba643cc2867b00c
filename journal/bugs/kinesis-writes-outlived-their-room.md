# Kinesis writes took more than they were charged for

**Found by** a review of bfbccf96.

- **Callers that timed out on a dead shard held up all streams' writes for 10 s.** Their stream's share was given back when they hung up, and their records stayed in the common buffer.
  The share now stays with the call until its records have their outcomes. `test_the_records_of_callers_that_have_hung_up_count_against_their_stream` shows it.
- **Aggregates of small records took a node of 256 MiB to 390.** A request was charged for its body, and then unpacked into up to 262,144 records.
  They are now counted first, and wait for a share that is their stream's. **That is not enough:** the review's script now reaches 288 MiB, and still fails. The project has no test of it.

**Cost.** A request of over 65,000 aggregated records makes its caller's other aggregates wait while it is unpacked and let in.

**Left.** One of the largest requests can be unpacked while another is on its way, and the room is each caller's own. So a small node can still pass its `--memory`.
