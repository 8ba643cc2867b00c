# One writer could have another's records dropped

**Found by** a review. A credential wrote number 0 under the next 5,000 producer ids. A later producer's first batch looked like a repeat.

**Cause.** Ids are issued in order, and a slot took any id from anybody.

**Fix.** The gate marks each batch for a slot with a checksum of its credential, and from cluster version 3 a row belongs to that mark. A forger changes only rows of its own.
A row from before is copied by whoever goes on from it. Refusing ids that were not issued would not have been enough: those in use are as easy to guess.

**Test.** `test_one_credential_cannot_use_up_the_numbers_of_anothers_producer`.

**Cost.** The gate copies a frame that has such batches. A running producer that changes its credential is a stranger to its slots, and is refused until it raises its epoch.
Holders of one credential can still disturb each other.

**A second reader** upgraded a cluster from 0aab3ce, secured and with planned stops, and then open and with kills. One node went back once, and the topics resharded. Java, franz-go, librdkafka,
KafkaJS (when open) and a native producer of 0aab3ce wrote throughout, and four groups read. Nothing was lost, doubled or reordered, and no client stuck. At each step, a producer's last four batches were sent again through every node, and got their first offsets.
