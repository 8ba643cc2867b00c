# A forgotten term hid a fork

**Found by** the audit's `documented-loss`, seed 7001, on `eb94829`. That scenario rolls B's disk back while A is down, so that B and C lose records. A must then stop with
`has forked`, which tells an operator to keep its folder. It stopped with `offsets run without a gap`.

A notices a fork by terms: its leader has an entry of one term where A has committed one of another. That rests on Raft's rule that a term has one leader. But if there was an
election after B's disk was copied, B has forgotten it, and C never knew of it. They hold that term again. To Raft both logs are then the same, and A appends their entries to its own.

The audit's logs were gone, so this is the one cause that we could find for that message, and not a trace of that run. The scenario
`the_node_that_has_the_lost_records_stops_though_its_last_term_was_forgotten` shows it: without the fix, A fails an assertion as it applies the first foreign entry. It also shows something worse.
With one record in each entry the offsets line up, and **A does not stop at all**, and goes on as a replica with other records than its leader's.

| option | |
|---|---|
| Say `has forked` in that assertion too | It would pass the audit, and leave the silent case. Not built. |
| Send a checksum of the previous entry with each probe | It finds every fork. But both sides must read an entry from disk, and the library's rule would still be broken beneath it. Not built. |
| **Skip terms** | A replica that has restarted, has not heard from every member and has found no leader, skips between 4,096 and 65,536 terms. Kept. |

The number is drawn, since a disk can forget a skip too. A skip also makes sure that it is A that stops. Before, A could win an election with its later term, and stop B and C.

## What is left

At first there was no skip if C still had a leader. It is now [put off until the next election](a-forked-node-overwrote-the-only-copy.md). A node that is rolled back
without restarting, with its memory, skips nothing.
