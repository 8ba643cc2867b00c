# A copy that a signal cut short succeeded

**Found by** a tester of the core. `consume A --json --until-end | produce B` got SIGTERM after 352 of 50,000 records, and both commands exited with 0.

**Cause.** A signal was a clean exit, whatever was asked for. **Fix.** With `--until-end` it still ends cleanly, with its checkpoint or its commit, and then exits with 1, as `produce` does.

**Test.** `a_read_until_the_end_fails_if_a_signal_cuts_it_short`.
