# Telling a torn write from a damaged one

## The problem

After a crash the last write may be incomplete. That is honest: it was never acknowledged, and a cluster with one
node dead must still restart within five seconds. But a write that was synced and then damaged also fails its
checksum. Dropping that one silently loses a saved record. Earlier measurements saw `raft-engine` do so with 51
entries. One checksum for a whole write cannot tell the two apart when the write is the last.

## Options

None but the last was built.

- **Suspect every bad last write.** Safe, but any loss of power under load would *demote* the node: it could not vote until it had
  heard from every other member.
- **Write a second record that says "the last write was synced".** A second sync for each acknowledgement, or a
  window in which it is missing.
- **A checksum in every sector.** A crash leaves a sector old or new, and both pass. Only damage makes one fail. It
  costs 20 bytes in 512. If a disk does garble a sector at a loss of power, we err on the safe side.

## What that needs

- A cut file must not look like writes that never happened. So files have a fixed size, listed in a manifest.
- A write must not share a page with an earlier one, so the least write is 4 KiB.

## Parity came almost free

A lost write costs each log in it everything after that point. With one flipped bit on each of three replicas, that
would be lost data. We first thought of locating a single flipped bit from a CRC. But the sectors' checksums already
say *which* sector is bad, so one sector of XOR mends any damage within one sector. A small write had that sector to
spare in its padding.

## What is still lost

Two bad sectors in one write lose it. We cannot tell which logs it was about, so all are demoted that have not been
restated since, which is more than the damage touched. Entries after the gap are dropped, though they are intact.
Keeping them would need a way to fill holes from peers before an election, which we have not built.

Both losses were narrowed later: see [a group that went on without saved records](bugs/went-on-without-saved-records.md).

## What the tests found

The model test first failed on its check that the same damage is never judged twice. The test was wrong. It also covered runs in
which the first start had seen no damage. Garbage in unused space goes unseen until the log grows up to it, and a start
at that moment cannot rule out a garbled write there. That is a needless demotion, and we accept it.

A reviewer agreed that the test was wrong, but found that the repaired test checked nothing at all when the first start saw
no damage. It now always starts again. Late notice is allowed only if the victim was a write-ahead file, and then a third
start must be clean.
