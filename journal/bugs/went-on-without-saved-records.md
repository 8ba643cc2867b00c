# A group could go on without saved records, and say nothing

**Found by** reading [what is still lost](../torn-or-damaged.md#what-is-still-lost), and then shown by a scenario.
Two bad sectors in one write lose that write, and every later entry of the logs in it. If that happened to each replica
that had a record, all distrusted their disks, all heard each other, and the longest log that was left won. New records then took
the offsets of saved ones. Two damaged nodes are enough, if the third was behind.

## Losing less

Parity could rebuild one sector. But where several have a flipped byte each, the XOR of all sectors also shows *which*
bits flipped, though not in which sector. Each sector's checksum settles that: we try every one and every two of the bad
bytes on it. That needs no change of format, and runs only when a write would otherwise be lost. It fails if two flips
are at the same place in their sectors, if no sector of the write is intact, or above 64 bad bytes.

## Refusing

| option | why not, or why |
|---|---|
| refuse whenever a majority is demoted | a cluster moved with `cp -r` would never start, nor would two damaged nodes beside a good one |
| keep the entries after the gap, and fill the hole from peers | the real cure, but a new protocol before every election |
| **refuse on evidence** | chosen |

Only the last was built. The entries after a gap are intact, so they say how far the log went and what it knew to be
committed. The log keeps those two numbers and gives them when a restarted replica asks. No replica votes for a log that ends
before an index that anyone knew to be committed, or before an entry that a majority once had. A tail that only one
replica had stops nothing. The operator can then force the seal, which leaves a gap in the offsets.

## What is left

Damage to the *end* of a log leaves no evidence: a cut file, or a lost write that was the last about that log. If it
takes the same saved record from every replica that had it, the group still goes on. [A cut file has since been caught](cut-files-lost-records-in-silence.md).

Scenario: `a_partition_that_has_lost_saved_records_everywhere_takes_no_writes`. Without the rule, it saves a new record.
