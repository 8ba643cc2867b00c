# Thin links between nodes carried only repeats

**Seen** by a review, on real processes whose links were narrowed with `tc`.
1. A record of 1 MB never crossed a link of 4 Mbit/s, and nor did anything after it. With every link at 2 Mbit/s it was never saved.
2. With 40 Mbit/s offered to links of 20, nothing at all was acknowledged for 10 to 12 s at a time.

**Causes.** Every limit ran from when a message was queued, and none from the last progress.
- A peer was heard only by whole frames. One that was busy with a long frame was called down after 0.7 s and disconnected after 1.5 s, and the frame began again.
- A connection was given all that there was, up to tens of megabytes. Pings, votes and other groups' entries waited behind it.
- A leader that was probing a follower repeated its entry while the first copy still waited.

**Fix.**
- Bytes count as a sign of life, and their receiver says that it hears them: [`arrival.rs`](../../crates/node/src/health/arrival.rs).
- A connection is given only as many records as it has taken in the last 0.1 to 0.2 s, or 128 kB. The rest wait in a fair queue, with a lane for each group and for each partition's
  requests: [`lanes.rs`](../../crates/node/src/transport/lanes.rs). Other messages pass them. `TCP_NOTSENT_LOWAT` keeps the kernel from making a second queue.
- An append is not sent again while its first copy waits. A node whose lane of requests is half a second long tells producers to slow down.

No format changes. The simulator's long frames now arrive in parts, and it can narrow single links.

**A trap on the way.** If bytes are life, a leader whose link only trickles is never lost. So a peer whose frame has taken 0.7 s counts as lagging, and is deposed. But on links that
are all thin, every leader would then be deposed in turn. So the frame must also have taken twice as long as any other peer's has in the last 30 s.

**Tests.** `sim/tests/scenarios/thin_links.rs`. On real processes the record is now saved in 11 s at 2 Mbit/s, and the longest silence under that overload is 0.8 s.

**Cost.** A burst on an idle link leaves in steps that double from 128 kB, a turn for each. One frame is still indivisible, so whatever shares a link with a large record waits
until that has crossed. On links that are all thin, a large record may cost a change of leader, and so cross twice.
