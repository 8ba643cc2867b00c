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
but not off the processors. A node that is taking writes now gives history 256 MiB a second, with each read counted as at
least 64 KiB, which is 4,096 small reads. One that is taking none has no limit. The figure comes from arithmetic, to get
nine nodes through a million reads in about 30 s. We meant to compare three settings, and the machine was never quiet
enough to tell them apart.
