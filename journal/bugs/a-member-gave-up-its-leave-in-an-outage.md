# A member gave up its leave in an outage, and its records were repeated

**Found by** the audit, once, with a node down for 8 s. The test below shows the same with a lone node.

**Cause.** A signal gives a command 10 s. That cut `consume --group` short while its last commit waited for a coordinator.

**Fix.** The leave has all of `--timeout`. A second signal still ends it at once.

**Cost.** A member whose cluster is down takes 30 s to stop, where it took 10.

**Test.** `test_a_member_that_is_stopped_in_an_outage_repeats_nothing`.
