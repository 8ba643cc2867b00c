# Rights change, and a connection's do not

## The problem

Each new topic meant a new secret for its readers, or a right on `'*'`. Provisioning tools' `CreateAcls` was refused, and so was SCRAM.

Changing a list in the map is easy. What was hard is that the gate said "grants never change, so a batch that is denied cannot have been stored by an earlier attempt", and the Kafka gateway
passed that on as `TOPIC_AUTHORIZATION_FAILED`, which tells an application that it may send the record again. [A revocation had already broken that once](bugs/a-revocation-denied-what-was-done.md).

## Options for a denial that follows an attempt

| option | |
|---|---|
| Call every denial doubtful | Not built. A producer that never had the right would get `UNKNOWN_SERVER_ERROR` |
| Do so for a credential that has ever lost a right | Not built. The first thing that anybody tries after a withdrawal is to write, and that would get the wrong error for ever |
| **Keep rights constant on a connection** | Built. A withdrawal closes the credential's connections, which also ends its subscriptions. A client calls a denial doubtful only if it had sent that request on an earlier connection |

A grant has the mirror image: one batch is denied, the next is let in, and the writer fails both. Closing every connection for that would cost a credential of 5,000 gateways as many handshakes,
so a grant closes only those that have had a batch denied.

## Three ways to gain rights by losing them

- A monitor was "a credential with no grants", and sees every stream's name. To withdraw a team's last right would have made it one. The map now counts withdrawals.
- An administrator's `grant` that was on its way could land after its own withdrawal. The map checks changes to credentials again as it applies them.
- Kafka's `ALL` on the topic `*` reads like `--admin '*'`, which covers the cluster. It is `admin:**`.

## ACLs

`kafka-acls --producer` asks for `WRITE`, `DESCRIBE` and `CREATE` together, and tools such as Terraform want each ACL to read back. Accepting the last two and ignoring them would have been
a lie, and refusing them would have failed the commonest command. So `describe` and `create` became rights, and each right is exactly one ACL. What has no exact right is refused.

## SCRAM

`rsasl` does the exchange. The salted password comes from the secret, which every node can work out, so nothing is stored and existing credentials work. That takes 4,096 rounds, the fewest that clients accept, for
whoever names an id. So it is kept for issued ids, and other ids take turns at 20 a second. They cannot just be refused: a node may not have heard of a new credential yet, and Java's client takes a failed login as final.
