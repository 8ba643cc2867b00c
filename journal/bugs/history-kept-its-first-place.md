# Sealed files kept their first count, machine and zone

**Seen.** A review raised a stream from one replica to three, waited for `healthy`, and wiped a node: the earlier records were gone. A cluster that grew from one
machine or zone to three kept all its history on the first. After going from four replicas to three, a drain never ended.

**Cause.** A partition's count was fixed when it opened. The copier looked only at the files of nodes that were leaving, and `status` did not look at sealed partitions at all.
Nor did it mind that a grown cluster's votes had yet to spread.

**Fix.** A file's count is its stream's. `controller/census.rs` keeps the list of files that are short, spare or crowded. The copier works through it after the leavers, and `status`
is not healthy until no file is short or crowded, or while the list is being made. A copy is dropped only when all that stay have reported the file.
Open partitions, sealed files and balancing share one measure of crowding, in `controller/spread.rs`. It counts pairs, so five replicas go 2-2-1, and three use both of two machines.
A group whose voters are about to grow or spread is a problem too.

At first no file was spread to a disk that was nine tenths full. An audit on such a machine was then never healthy again after it had lost a zone. Such a disk now takes files while it has 1 GiB to spare.

**Tests.** `control/tests/closed_loop/spreading.rs`, and the operator of the random search.

**Cost.** History is copied after a change of count, or when a machine or zone arrives, and the cluster is not healthy until then. It is not healthy either while a zone's only node is slow and has
lost its replicas. A grown cluster is healthy some 3 s later than before. Lowering a count needs a new entry, `Recount`, and so cluster version 3. Raising one works at once.

**A second reader** confirmed the cause of the audit's failure. On a disk that was 91% full, a build from before that change failed `lost-zones` with the same 12 files, though it passes with more room.
On the same disk the mended build passed that and the three other zone scenarios. The test of a lowered count fails without its rule, which now has a mutant.
