# A reader never connected if that took 0.65 s

**Found by** a review, at a round trip of 230 ms with TLS, and with a slow name server.

**Cause.** A connection for reads had 0.65 s for the look-up, TCP, TLS and a first answer, and every try began afresh.

**Fix.** The reader still moves on after 0.65 s. But it keeps the dial open, to learn how long that node takes, and gives the next dial to it half as long again.

**Test.** `a_node_that_takes_a_second_to_dial_is_given_that_long_the_next_time`.

**Cost.** One more connection to each silent node, for up to 10 s. A far reader dials twice before its first page.
