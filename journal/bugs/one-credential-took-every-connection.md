# One credential could take every connection

Each port had a limit on its connections, first come first served. So one credential of any kind kept all others out, and on the HTTP and Kafka ports so did anyone who merely connected.

**Fix** (`server/src/places.rs`). A credential may have seven times the places that are left. That is seven eighths of an empty port, since a whole fleet may share one, and the next may have seven eighths of the rest.
A native client beyond that is told that the node is full, and tries another. A Kafka connection is closed after SASL and before its first request. An HTTP connection is answered and then closed.
When the HTTP or Kafka port of a secured node is full, a newcomer takes the place of the oldest connection that has shown no credential in a second. The native port did so already.

**Tests.** `one_credential_cannot_take_every_native_connection`, the same for `kafka` and `http`, and `strangers_make_way_on_the_http_port`.

**Cost.** One credential has an eighth fewer connections. An HTTP connection counts as a stranger's until its first answer, so on a full port a slow first request can be cut off. A stranger who opens as many
connections each second as the port has places can still compete for them, and a node without security cannot tell callers apart.
