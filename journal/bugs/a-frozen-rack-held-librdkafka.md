# A frozen rack held librdkafka for a minute

**Found by** an independent record of clients' requests. Release 0.3 has it too.

**How it showed.** Consumers had a `client.rack`, and its node froze. Five of 15 read nothing for 61 s.

**Cause.** One slot stays outside the rack, so that its node can prompt the client. But a node prompted only for the client's entry nodes and lookout, and the rack could be in a third zone.

**Fix.** A connection notes its rack, and the loss of a node there is news to it. The longest wait of the 15 was then 3.8 s.

**Test.** `test_librdkafka_leaves_a_frozen_rack_outside_its_zone`.

**Cost.** In a large zone, a consumer asks who leads once more when a node that it does not use is lost.

## What is left

One slot of the topic is kept outside, and not one of each member's. A member without it fetches everything from its rack, so no other node can prompt it. In an independent test with groups of two, up to 4 of 18 members waited for their timeout, as with release 0.3. No fix was tried.
