# A gzip batch froze the Kafka port

**Seen.** A review of bfbccf96 sent four batches of 7 MB, each with one record behind millions of empty blocks. Another credential's write at that node waited up to 29 s.

**Cause.** Only what came out was bounded. A block takes ten bits, and its tables take 3 µs. zstd's blocks have tables too.

**Fix.** A batch may have 4,096 blocks of either, and 5 MiB before it is decompressed. Beyond that it gets `MESSAGE_TOO_LARGE`. A limit by what has come out would not do, since megabytes of zeros cost nothing to send.

**Tests.** `a_batch_has_only_so_many_blocks` and `the_largest_batch_may_come_in_several_members_or_frames`.

**Cost.** A producer that flushed its compressor after each of over 4,096 records would be refused. None is known to.

**What is left.** A batch can still take over 10 ms, and the port's time was shared by connection, not by credential. 400 connections that kept sending batches of 4,000 empty blocks held another credential's write for 8 s. [That is fixed](many-connections-held-the-kafka-port.md).
