# franz-go gives up after two refused dials

**Found by** a rolling upgrade, during which franz-go's programs exited.

**How it shows.** `End` returns `unable to dial`. Five copiers did that once in four upgrades from release 0.3, and eight did it twice in about 20 restarts of this build's nodes. So it needs no upgrade.
Each went on when it was started again, and every copy was exact. No plain producer failed.

**Cause,** from two debug logs of 1.22.3. It asks any broker for its coordinator, and after the last broker it asks a seed. If the stopped node comes up as both in a row, it returns the error. Neither question reaches a server. It is in [limits](../../docs/limits.md).

**Not repeated.** Transactional workers of librdkafka and Java once hung for five minutes under faults. In seven minutes of kills, stops and pauses of one node at a time, three such copiers never stalled for 20 s. That run had no cuts.
