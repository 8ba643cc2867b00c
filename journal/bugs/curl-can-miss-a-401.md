# curl can miss a 401

**Found by** an independent check of the HTTP port.

**How it showed.** Over HTTP/2, 7 of 150 `POST`s with a wrong credential ended with curl's "Stream error in the HTTP/2 framing layer", and no status. Nothing was stored.

**Cause,** probably. The node answers and resets the stream before the body has come, as HTTP/2 allows, and this curl drops the answer.

**Fix.** Every guard of the port reads and drops up to 8 MiB of the body, for up to a second, before it refuses. Then no reset follows, and an HTTP/1.1 connection stays open too. A request with `Expect` is answered at once, since reading would invite its body.

**Cost.** A stranger can hold a request for a second, in no memory beyond the connection's buffers. A slower or larger body is still answered early.

**Test.** `test_a_wrong_credential_is_answered_once_its_body_has_come`. The stream error itself is rare, so it demands the cause's absence: every body is sent whole, on one connection.
