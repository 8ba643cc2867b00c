# Groups that nobody used stopped the members of one in use

**Found by** a review, for both kinds of group. At 2,700 groups on one stream, every heartbeat was refused for good. At 363 Kafka groups of one tenant, every join was.

**Cause.** One limit served for new groups and for those that exist.

**Fix.** New groups stop where they did. A native group's new members have half as much again, and its present members twice as much. A tenant's Kafka groups have 4 MiB more.
Raising the one limit, and not lowering the other, also frees a cluster that is full already. An entry says in its first step that it goes by these rules, from cluster version 3.

**Tests.** `groups_that_are_left_over_do_not_stop_the_members_of_another` and `a_tenants_leftover_groups_do_not_keep_the_members_of_another_out`.

**Cost.** That much more memory at worst. Groups still never expire, so new ones fail until some are deleted.
