# Two healthy nodes could not keep a link

Two bugs, both **found by** the random search. Neither has a scenario: each depends on which of two connections a fault hits.

**An old connection hid the new one.** B gives up on a stalled connection and dials again. Its hang-up is stuck in the stall, so A
still has the old connection, and A sent on its oldest. B heard nothing, gave up, and dialled again. Each handshake reset A's
own timer for stalls, so A never dropped the old one. A majority was up, and had no leader for over five seconds. A node now sends on
its newest connection.

**Calls for a wiped node broke its successor's link.** Node A kept dialling the wiped node by its old id, ten times a
second. The new node at that address took each call as a new connection from A, and closed its oldest to make room. One run
opened over 3,000 connections, and a file copy never finished. A hello now says whom it is for, and one for somebody else
establishes nothing.
