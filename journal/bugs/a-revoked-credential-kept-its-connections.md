# A revoked credential kept its connections

It could connect after its revocation, greet, and say nothing, for ever: the gate looked only when a frame came or the count of revocations changed. And Kafka's connections were never closed
at all. Neither got a record, but both could take every place, and keep all other clients out.

- The gate looks at the credential at the greeting.
- One that the map does not know is closed after 10 s. An administrator can work out the secrets of ids that are never issued, and those cannot be revoked.
- Each Kafka connection watches the count of revocations, and asks the node again when it changes. It is closed 10 s after that. At first it was closed at once, and `test_a_revoked_credential_stops_working` failed:
  franz-go reports a refusal, but after a hang-up it dials again for ever and says nothing.

Tests: `a_silent_connection_is_closed_if_its_credential_is_revoked_or_was_never_issued`, `a_revocation_closes_kafka_connections`.

It costs one look at the node for each Kafka connection, when it opens and at each revocation.

**A second reader** connected with 210 secrets of ids that were never issued. Each was closed after its 10 s, but until then they had every place, and could come straight back. The native port now keeps 64 such connections.
On the other two, a credential that is revoked or unknown counts as [a stranger](one-credential-took-every-connection.md), and makes way. Tests: `credentials_that_were_never_issued_make_way_on_the_native_port` and `..._kafka_port`. HTTP's part has none.
