# Python's `close()` in a signal handler waited for ever for its callbacks

**Found by** a review of bfbccf96. About 3 signals in 100 hung a gateway that used `on_delivery`, and most did if it also called `result()`. Such a program that ended without a flush got no warning either.

**Cause.** `close()` waits for the callbacks' thread. The interrupted `send` had yet to start that, or the interrupted `result()` held what it wanted. The warning is in a destructor, and that thread kept the producer alive.

**Fix.** [Whoever waits](../../python/tidelog/_callbacks.py) starts a thread if none is running, and keeps the interrupted calls going, as a native wait does. Threads are started without `threading`'s locks. The warning is also given at exit.

**Tests.** `test_a_signal_handler_can_close_a_producer_at_any_step_of_a_send_with_a_callback`, `…_whose_callback_waits_behind_a_result` and `test_a_program_that_ends_with_callbacks_due_is_warned`.

**Cost.** The thread has no name.
