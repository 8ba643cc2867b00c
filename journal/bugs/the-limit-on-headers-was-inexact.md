# The limit on headers was inexact

**Found by** an independent check of the HTTP port against its manual.

**How it showed.** A `POST` with a header of 40,000 bytes was stored, where the manual says 431. The answers 405 and 431 had no body.

**Cause.** Only the library's buffer was limited, and one read may overfill that.

**Fix.** The headers that have been read are counted too. Both refusals say why. A 431 that the library gives before it has read them all still has no body.

**Tests.** `test_a_request_that_is_turned_away_or_cut_short_stores_nothing` and `test_a_wrong_method_is_told_why`.

**Cost.** One pass over each request's headers.
