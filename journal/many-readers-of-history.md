# 2,000 readers set off at once

Times here are rough. The machine had a load average of 45 to 300.

## The cluster never recovered

The first full run of `deep-history.toml` had 45,000 sealed partitions. When the readers started, the nodes stopped
answering, and were still silent when the run gave up. We expected the disk or the reads to be the limit. The profile
had 99.7% of the nodes' time on their loops, nearly all of it listing lineage, and 0.2% reading.

A narrow reader's page was 512 partitions, found by scanning all 45,000. It was answered on arrival, so a few hundred
calls held the loop for longer than a client waits. A client then asks again, and soon leaves to ask another node.
The nodes spent all their time on answers that nobody was waiting for any more.

- These calls now queue, and two are answered in each turn, between the writes.
- A repeat of a call that is waiting costs nothing, and nor does a call whose client has gone.
- A narrow reader's page is 64 partitions.

We thought of following the lineage's links instead of scanning. It would make pages cheaper, but any page that is
answered on arrival can be asked for too often, so the queue came first. After it, listing no longer showed in the profile.

## Then the reads

The next full run finished, with the 1,995 narrow readers done in 48 s. It still failed: live delivery p99 was 13 s, and
the five readers of everything had not finished when time ran out.

Part of that was the benchmark. It gave every reader the same small buffer, so a reader of everything asked for pages of
about 20 KB, and each page scans a chunk of 256 KiB. They now get the library's usual buffer. The cost remains for any
wide reader that is given a very small one.

The rest is a million small reads, done as fast as the nodes could. Four at a time keeps history off the disk's queue,
but not off the processors. At first, a node that was taking writes gave history 256 MiB a second, with each read counted as at
least 64 KiB, which is 4,096 small reads. One that was taking none had no limit. The figure came from arithmetic, to get
nine nodes through a million reads in about 30 s. We meant to compare three settings, and the machine was never quiet
enough to tell them apart.

## On an idle machine

At 20 cycles, live p99 was 442 ms. That run had a slow node too, so we took it apart. These are single runs at 16 cycles, with no fault and
50,000 live records a second. Before the replay, p50 was 10 ms and p99 25 to 26, or 32 to 39 with one core a node.

| | live p50 / p99 in ms | narrow / wide readers done, in s | the same with one core a node |
|---|---|---|---|
| as it was | 14.8 / 58 | 8.0 / 13.8 | |
| readers of history in workers of their own | 13.8 / 31 | 7.5 / 13.2 | 14.1 / 37, and 7.8 / 13.5 |
| **and no set rate** | 13.8 / 36 | 4.8 / 10.5 | 14.1 / 37, and 6.8 / 12.3 |
| and history on threads of its own, at low priority | 13.6 / 31 | 5.6 / 11.3 | 14.7 / 37, and 7.6 / 13.5 |

- **Most of the 442 ms was the slow node.** Without it, the same code had 58.
- **Half of the rest was the benchmark.** Live readers shared their threads with readers of history, which never rest.
- **The rate bought nothing that we could tell from noise,** so it is gone. What protects writes is that history gets one round of four reads in
  a turn. A write waits for one round at most, and as live work makes turns longer, history's share falls by itself.
- **Nor did a low priority.** It would also yield to every other program on the machine, so we left it out.

We had expected history to hog the loop. At the full depth, on the busy machine, a node's loop had four turns of over 4 ms of processor time in
the whole replay, and the longest was 6.4.

Reading the code turned up one real fault. A live reader that was a few records short of a parent's seal counted as history, and queued behind
every reader of it. A partition whose readers were there before the seal now stays live.

## What is left

In the first full run on an idle machine, p99 was 50 to 80 ms in most seconds while the narrow readers were at work. We suspected the benchmark's
proxies, which only a workload with a network fault has. Each was one thread, and carried history and Raft alike. With three threads each,
[the workload passed](../docs/internals/scale.md#deep-history). That points at a real gap: **history yields the loop, and not the network.** A node
whose link is full of history would delay its writes. A cure would have to steer history by the waits of live commits.
