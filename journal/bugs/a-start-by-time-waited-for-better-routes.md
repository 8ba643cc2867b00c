# `--from` waited two seconds while the metadata group was down

**Found by** an independent test. It took 2.4 s, where release 0.3 took 0.02 s.

**Cause.** A client puts a cut-off node's routes aside for a second, since they may lead to partitions that have expired. The search and its reader each waited so.

**Fix.** Neither begins anywhere by the routes, so neither waits. That goes for every reader that has a checkpoint.

**Cost.** None. A reader from the earliest or the latest record still waits its second, and so does one whose time is before every record.

**Test.** `the_routes_of_a_node_that_is_cut_off_are_taken_only_if_no_other_gives_any` has the rule. No test times the command.
