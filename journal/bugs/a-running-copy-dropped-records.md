# A running copy dropped records once its source was given a key expiry

**Found by** two testers, from a lead of a review. `consume A --json | produce B` was running when A got `--key-expiry`. A van began again at 0, and B called its readings saved and stored none.

**Cause.** `consume` marks each `key_seq` that may repeat, but read the setting only when it opened.

**Fix.** Before it prints a `key_seq` without that mark, it has asked its node for the setting within the last half second. No key is forgotten within a second of its leader's hearing of an expiry.

**Test.** `a_running_copy_hears_that_its_source_has_been_given_a_key_expiry`.

**Cost.** One more connection and two look-ups a second, for `consume --json` of such records. The answer is from that node's own map, so that reads go on without the metadata group.

**Open.** A second tester cut that node off from the others, and 2 of 8 copies still dropped records: `known_issue_a_running_copy_does_not_hear_of_a_key_expiry_from_a_node_that_is_cut_off`.
To ask the metadata group would stop such reads whenever it is down. A flag on each page, from the replica that serves it, is left to try.
