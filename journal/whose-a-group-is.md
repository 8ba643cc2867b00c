# Whose a consumer group is

**The problem.** A review gave an analyst a read-only credential and billing's `group.id`. One commit moved billing past 1,000 unbilled readings, and nothing failed.
A group's rights came from its topics, so whoever could read a topic could move anybody's offsets in it. The same review found that `--consume 'fleet.eu.*'` was accepted, and opened nothing.

## Who may use a group

| option | verdict |
|---|---|
| Kafka's: nobody, without an explicit right on the group | Every running consumer stops at the upgrade, and every first try fails |
| Anybody, unless a `--groups` reserves the name | The default stays unsafe |
| **The first user, unless a `--groups` reserves the name** | Chosen. It is safe with no flag, and a squatter is removed by one |

The owner is stored as a credential's *name*. An id would need a lookup in a map that may be behind, or that a restore has set back, and every rotation would lock billing out.
Only an administrator chooses names. The map gives each new credential the names of those that it succeeds, so no chain is walked for each heartbeat.

**A wrong guess:** that an administrator's first use should take a group too. Operators set offsets before a job first starts, and MirrorMaker copies them, and each would have locked the job out.
So an administrator who only sets offsets leaves the group free. One who joins takes it. The price is that a job which runs as an administrator and never joins has no owner until it is reserved.

**Another:** that `admin` on a topic could beat a reservation for a Kafka group that does not exist yet. Any tenant administers some topic, and its offset would have closed the name to billing.

## Where it is decided

| option | verdict |
|---|---|
| At the entry node's gate, with owners in the map | Each new group would need a change of the map, and the map would have to learn when a group has ended |
| In `apply`, with the credential in every step | Each heartbeat would carry its credential's names and patterns through the log, and old entries' sizes and checksums must not change |
| **In the coordinator, which appends a claim to the entry** | Chosen. A shard has one entry under way, so the state that it judged by is the state that the entry meets. A steady group adds no byte to the log |

A request is judged when it arrives, so that a stranger's heartbeat cannot stand in for a member's. It is judged again as it enters the entry, since the group may have ended or been taken meanwhile.
A claim counts only if its request was not refused. Otherwise a credential with no right on the group's topics could take a free group by being turned away from it.
Of two first users in one entry the second is told to ask again, and not denied, since the first may yet be refused.

Owners are a table beside the groups, and not a field of each, because offsets in a transaction take a group that does not exist yet.
A member's lifeline commits its last progress when it closes, so the node reports that with the lifeline's credential.

## Older groups

Nobody knows who has used them. Giving each to its first user after the upgrade would let a race choose between billing and the analyst, and stop half of a job that has two credentials.
So they stay with all credentials of that time, and `status` names them. A group with no row in the table is such a group, which needs no step in the migration, and holds for old catalogues too.
If the cluster had issued no credential, they go to their first users.

## Patterns

Old log entries have `fleet.eu.*` as a name that matched nothing, and must replay so. Patterns therefore travel in a new variant of `Rights`.
Expanding them into the streams that exist was rejected: a transaction's holder is a checksum of its rights, and would have changed with each new topic.

## Revoking

`revoke` used to answer once the metadata group had it, while nodes that reach only each other went on honouring the credential. They cannot know better, but the operator can be told.
It now waits for every node's report, as deleting a stream does, and names the silent ones. A dead node fails the command too, since silence does not say which it is.
