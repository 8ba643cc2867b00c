# One partition's queue excused every lost ack

**Found by** a reading of the code.

**How it would show.** While any stream flooded an entry node, each lost batch of a light stream waited 3 s before its producer was told. Two in a row passed 5 s.

**Cause.** An ack that cut credit lengthened the timeout of all partitions.

**Fix.** It lengthens only that of the partitions whose own acks have lately cut credit.

**Cost.** A flooded partition that has had no ack for 6 s draws probes sooner.

**Test.** `one_partitions_queue_does_not_excuse_anothers_silence`.
