# Python hid failed records when a `with` block ended by `sys.exit()`

**Found by** a tester of the clients. A gateway whose SIGTERM handler calls `sys.exit()` had three records refused, printed nothing, and exited with 0.

**Cause.** A failure is suppressed so as not to hide the exception that the block is ending with. `SystemExit` shows nothing itself.

**Fix.** An exit with success, or the closing of a generator, suppresses nothing. Beside any other exception the failure is logged.

**Test.** `test_a_block_that_ends_by_exiting_with_success_does_not_hide_a_failed_record`.
