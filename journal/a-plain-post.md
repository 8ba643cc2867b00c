# A plain POST

Devices could write over HTTP only in Kinesis's format, which has no `key_seq`, so a resend was stored twice. `produce`'s parser and answers moved to the `ingest` crate, and the HTTP port uses them as they are.

| choice | why |
|---|---|
| The body is read whole before anything is sent | A body that is cut short, or over a limit, then stores nothing. Streaming both ways would lift the limit, but most clients read no answer until they have sent everything, so the answers would need the memory instead |
| 422 unless every line is saved | With 200 or 207, a device that checks only for success drops a refused reading. With 503, proxies and `curl --retry` send the saved lines again |
| One producer for each credential and stream | A producer for each request would cost a look-up, and leave a row in the table of every partition that it touched |
| Memory is reserved by `Content-Length`, before reading | Charging for bytes as they come lets many half-read bodies wait for each other |
| Lines have a deadline by default | A caller that has hung up would otherwise leave its records in the node for as long as an outage lasts |

These are reasons, and not measurements. It has not been timed.
