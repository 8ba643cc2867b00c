# A consumer's last topics never got a turn

**Found by** a review of bfbccf96. Java's consumer of 260 topics, at a node with room for 202 readers, never read the other 58.

**Cause.** A topic without room closed the oldest reader, which that same fetch still held, and so was refused. In the next fetch the closed topic came first, and took the room back.
Another connection's reader that is in a long poll could do the same.

**Fix.** A topic whose turn has ended gets no reader for a second, so the room goes to one that was waiting. And a fetch asks first for the topics whose last turn is oldest.

**Test.** `each_topic_of_a_consumer_gets_a_turn`.

**Cost.** While consumers take turns, each waits at least a second between them.

**Left.** A turn of 3 s may be too short to find a place in history that is in the store. That is from reading.
