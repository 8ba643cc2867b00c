# curl can miss a 401

**Found by** an independent check of the HTTP port. It is open, and has not been traced.

**How it showed.** Over HTTP/2, 7 of 150 `POST`s with a wrong credential ended with curl's "Stream error in the HTTP/2 framing layer", and no status. Nothing was stored.

**Cause,** probably. The node answers and resets the stream before the body has come, as HTTP/2 allows, and this curl drops the answer.
