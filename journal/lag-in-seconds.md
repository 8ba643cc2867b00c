# A group's lag in seconds comes from its oldest record

## The problem

`/metrics` had one count of records for a group, and the supplied alert fired at 300 s of the whole stream's records. One stuck slot of 64
gathers that many in five hours, and one of 2,048 in a week (computed). `group describe` knew the age, but nothing could alert on it.

## Options

| | exact | costs | |
|---|---|---|---|
| Interpolate between samples of the ends, as Kafka's lag exporters do | no | nothing | Not built. The samples start again at each change of the metadata leader, so an hour's lag would read as seconds just after a failover |
| Time how long a commit has stood still | no | nothing | Not built. It has the same fault, and misses a group that moves, but too slowly |
| Read the oldest uncommitted record at each scrape | yes | a reader for each group, and for Kafka's a search for each slot | Not built. A thousand groups would read all the time |
| **Read it in turns** | as of the group's turn | at most a tenth of the time, on four readers | Built, in `dashboard/src/ages.rs` |

A group whose commits have not changed since its turn still has the same record, so its age runs on with no further read. That also holds while its
partition has no leader, which is when a search fails and the alert matters.

## What was nearly wrong

- The first plan skipped any group whose lag in records was 0. For a native group that is an estimate, which spreads a partition's records evenly over its
  hashes, so a few stuck keys in a quiet stream round to 0. Only Kafka's count is exact, and only that is trusted.
- A search waits for an open transaction, and then gives no age. The alert keeps its old rule for groups that have none.
- The first scrape used to wait half a second, and then gave no group's figures at all. It now waits two, but only while it has none to fall back on.

## Bytes by credential

The gate and the feeds already found each credential's meters, for quotas. Counting there adds one addition to a batch and one to a page, with no lock, since only the loop adds.
The read meter could not be the count itself: it is charged ahead for a page and refunded, and a Prometheus counter must not fall.
