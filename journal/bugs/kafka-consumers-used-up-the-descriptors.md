# Kafka's consumers used up the descriptors, and the node exited

With `ulimit -n 4096`, 250 consumers of three topics ended a node with "Too many open files". Each pair of a consumer and a topic has a reader, which dials the nodes that it reads from.
The ports had limits on what they accept, but nothing counted those sockets, and a file that cannot be opened is fatal.

Counting one more kind would have left the next kind uncounted. The kernel always gives out the lowest free number, so each socket is now held to a ceiling on that number
(`server/src/descriptors.rs`). The highest 600 stay for files, whoever has the rest. Below them are shares for nodes and health checks, and for native clients. Kafka's connections and all that the
services dial come last. A consumer whose reader would find none gets `KAFKA_STORAGE_ERROR`, which it retries. Older readers make way for it, and the log says once to raise the limit.

Test: `kafka_consumers_leave_descriptors_for_files`.

It costs two system calls for each connection. Readers still do not share connections, so a node needs about consumers x topics x nodes descriptors to serve them all at once.

**A second reader** took what was left: when the whole machine ran out (`ENFILE`), one failed open ended the node. The data folder's files are now tried again for ten seconds, during which the disk is merely slow.
After that the node still stops, and loses nothing. Test: `a_file_waits_while_the_whole_machine_is_out_of_descriptors`.
