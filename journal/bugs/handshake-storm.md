# A storm of TLS handshakes fed itself

**Seen.** The first run of `day.toml` over TLS never began. After two minutes nothing was saved, each node's loop had
been busy for about half of the time, and most connections had yet to finish their handshake. Without TLS the same run was fine.

**Why.** 2,000 readers dial at once. Their handshakes waited in the same queue as working clients, whose pings then went
unanswered for longer than the 0.65 s that a client allows. So those gave up and dialled too. By the time the node
reached a handshake, its client had often left.

**Fix,** in two steps.

1. On a node, handshakes have their own queue and a few steps in each turn. The newest goes first, and one whose client
   has hung up is dropped. In a client process, 16 run at once, and a dial that waits 150 ms for its turn fails.
   Runs now finished, but with 525 to 1,220 expulsions of group members.
2. We guessed that a member's connection to its home was losing its turn to dials for partitions, and gave homes a queue
   of their own. The next three runs had 11, 0 and 0. But two runs just before, with one queue but newer code elsewhere,
   had 47 and 15, so this step's share is not clear.

All of this was on a shared machine with a load average of 60 to 110.

**Still open.** When a process with 1,000 members was paused twice for 9 s, it came back without TLS with no expulsions,
and with TLS with 3,180 and a median delivery of 23 s. We tried 64 handshakes at once, but the load average passed 300
and the runs told us nothing.

Most runs with hundreds of expulsions also reported duplicates, from 194 to 216,418. The checker was at fault:
see [duplicates-that-were-not.md](duplicates-that-were-not.md).
