# Kafka's clients stayed with a node whose links were choked

**Found by** an independent test of narrow links, on release 0.3.0.

**How it showed.** One node's traffic was narrowed to 300 kbit/s. librdkafka without idempotence waited for the whole fault. So did idempotent producers and consumers, in about one fault of three.

**Cause.** Sound nodes prompt a client to ask who leads, but only for 4 s, and it may ask the sick node. A producer without an id is never prompted, since it would leave batches in flight.

**Fix.** A node that is slow, and most of whose links are queued or silent, hangs up:

- at once on consumers, and on the idempotent producers of librdkafka, Java and franz-go. It resets the connection, since a close would wait behind what is unsent.
- on librdkafka without an id once all begun writes are answered, unless one has timed out. It begins no more meanwhile, and closes behind the last answer. Its peers send it acks on the control connection, so that this ends soon.

It then greets nobody for a second, so that those clients move before they are let in again. It repeats this after 1.5 s, and ever less often.

**What failed.** At first it waited for those answers without a limit. Batches behind one that has timed out wait for its retry, which lay unread, so the producer waited for a minute. It now reads on as soon as one times out.

**Cost.** A hang-up uses one of a batch's retries. A producer without an id that has been moved can be reordered when it moves back, as after any fault.

**Tests.** `librdkafka_leaves_a_narrow_node` and `idempotent_librdkafka_leaves_one_narrow_node_after_another`, on real processes, and `clients_are_sent_away_ever_less_often_and_never_for_a_hiccup`.

## What is left

A node that can hardly send cannot finish the writes that it has begun. Each may yet be stored, and no other node could tell its retry from a new batch. So a producer without an id waits there.
Other libraries' producers are not hung up on, since they reorder or renumber what they send again.
