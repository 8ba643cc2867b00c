# A static member read the topic that it had left

**Found by** an independent test of clients. Release 0.3.0 has it too.

**How it showed.** With `group.protocol=consumer`, a static librdkafka member restarted with another topic. It was given its old topic's waiting records, and committed them. The group's next reader of that topic got none.

**Cause.** A static member takes its predecessor's slots at its join. The gateway works out what a subscription stands for only after that, and still answered with those slots. A join also inherited the names or pattern that it left out.

**Fix.** If a join got slots of a topic that it does not want, the gateway makes it again before it answers. A join's subscription is whole. No replicated rule changes.

**Not chosen.** Only leaving those slots out of the answer has the coordinator wait for a release from a member that never had them.

**Cost.** One more commit for such a join.

**Test.** `test_a_static_member_that_returns_for_another_topic_gets_none_of_the_old` fails in both its forms without the fix.
