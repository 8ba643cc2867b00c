# Deduplication: ask the parent, inherit nothing

## The problem

A producer that gets no receipt cannot tell a lost record from a lost receipt. Within one partition the cure is well
known: number the records, and let the leader append only the next number. The hard case is a partition that seals while
a record is in doubt. If the producer sends it to the child, the child has never heard of it.

## Options

These were weighed on small models before any code was written. Only the last was built, so there are no timings to compare.

1. **Children inherit the parents' producer tables.** One sequence for each producer does not survive a split, because
   each child sees only some of the numbers. The table would also have to travel inside the write pause, with an entry
   for each of up to 50,000 producers.
2. **Every record carries an id, and partitions remember recent ones.** It holds only while the retry is quicker than the
   memory is long. A paused gateway breaks that, and a fault may cost time but never a right answer.
3. **Ask the parent.** A producer has a separate session with each partition, so a record is in doubt at one place only.
   A sealed partition's count of the session's records is final. The producer asks for it, and sends the rest to the
   children in new sessions. Nothing is inherited.

We chose 3. Its price is one round trip for each stale session, and a table in each sealed file.

A van that resends through another gateway has no session in common with the first. That takes state which belongs to the
key, `key_seq`, and that state is inherited. Records without it pay nothing.

## Refinements made while building it

- **A timeout sends a probe, not the records.** A probe is an empty batch. An open partition answers with a receipt or a
  gap, and a sealed one with its count, so "ask the parent" needs no message of its own. It also keeps retries from adding
  load: in the test where a partition refuses for ten seconds, the records are sent once, and under 50 probes follow.
- **The producer's own node may *bounce* a first attempt:** turn it back, unstored, if it knows that the partition has ended.
  Otherwise 50,000 stale producers would each make a sealed file's holder
  look up a session that never stored anything. The producer trusts a bounce only if it has sent that record just once.
- **Only keys in doubt wait.** When a producer learns of a later partition, it collects the hashes that still have records
  at the old one, and holds back just those.
- **A deleted stream leaves records "unknown", not "refused".** They may have been stored, and read, before the deletion.

## What each rule is for

`crates/client/tests/producer` runs the producer against a model that loses, doubles and delays batches and receipts while
it reshards. A thousand seeds pass. Each rule is then switched off once, and a check must fail.

| rule | without it |
|---|---|
| only the sealed parent says that a record is not stored | stored in the parent and again in the child |
| a key waits while it is in doubt elsewhere | a newer record overtakes it |
| a producer keeps its id while records are in doubt | the record that it gave up on arrives after its successor |
| a producer never reuses a number under one id | acknowledged as a repeat, and not stored |
| a count does not say that a `key_seq` was saved | a refused record is reported saved |
| giving up on a `key_seq` gives up on the key's later records | a later one becomes the key's first, and the earlier can never be sent |
| a bounce speaks only for one attempt | stored twice |

## A wrong guess

We expected the random runs to break the bounce rule like the others. Ten thousand seeds did not, and the branch never
ran. On one ordered connection a second attempt cannot overtake the first, and a connection that we have left delivers no
bounce. It takes two live connections: the first attempt is stuck at the producer's node, a later batch goes straight to the leader
which says that it lacks the first, and the resend is stored before the seal. So the rule matters only with direct routing.
That sequence is now a scripted test, and stores the record twice without the rule.
