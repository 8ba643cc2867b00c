# A worker of Connect's hung as it stopped

**Found by** a run of `test_connect_copies_each_record_once`, which failed once. A worker got SIGTERM, logged Jetty's "Unable to destroy", and never ended.

**Cause.** It is not tidelog's. Connect and Jetty each have a shutdown hook that stops the same server. If Connect's has just begun, Jetty's finds the server no longer started, and destroys it while it is being stopped.
Connect's hook is then left waiting for the server's threads.

It did not happen in 172 plain stops. With Jetty's hook held back until that moment, one stop in three hung, with the same lines in its log.

**Fix.** The tests start their workers [without Jetty's hook](../../tests/kafka-clients/ConnectWorker.java). Connect's own still stops the server, and then the tasks. No limit or check has changed.
