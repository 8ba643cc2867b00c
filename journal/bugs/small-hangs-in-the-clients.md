# Four hangs in the clients

**Found by** a review. None of the fixes costs anything.

| how it showed | cause | fix | test |
|---|---|---|---|
| Python's `close()` in a signal handler never returned | it waited behind the `send` that the signal had interrupted | a handler that waits keeps the calls beneath it going | `test_a_signal_handler_can_close_a_producer_whose_send_is_waiting` |
| a forked child hung at exit | dropping a producer took a lock that one of the parent's threads held | a child leaks what it has inherited | `test_a_forked_child_leaves_its_parents_producer_alone` |
| a `Delivery` never ended once its runtime had stopped | it kept its own sender alive | the driver's task answers every record as it ends | `a_record_gets_an_outcome_when_its_producers_runtime_stops` |
| `consume --key` or `--from TIME` gave up in an outage | its first calls had the administrator's timeout | it tries again | `consume_waits_out_an_outage_wherever_it_starts` |

**A second reader** found that a signal handler could not leave a group while a read waited. [That is fixed too](ctrl-c-still-skipped-a-batch.md#leave-in-a-signal-handler).
