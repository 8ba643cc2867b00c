# The shell around a node

A node is a state machine. Something has to give it sockets, a disk and the time. Earlier measurements said what that
costs: one tokio core answered 100,000 to 134,000 one-record frames a second, and 1.5 million with 16 frames a write.
System calls are the cost. We also need 20,000 connections on a node and 1,000 nodes on a machine.

## What we chose

**One thread on mio, with the node on it.** The obvious design is a tokio task for each connection, and channels to the
node. That means a buffer for each connection, a copy and a wake-up for each frame, and no say in who is read next. We
did not build it, so this is reasoning and not a measurement. On mio:

- A turn reads each ready connection once and writes it once. A read that does not fill the buffer has emptied the
  socket, so we skip the second call that would only say so. The catch is a close that arrives with the last bytes: it
  brings no further event. So a hang-up is remembered, and reading goes on to the end.
- All reads land in one buffer. Only a frame that is cut off is copied.
- Nodes are heard in every turn. Clients share 1 MiB a turn in rotation. Under overload the queue forms in the clients'
  sockets, and heartbeats do not wait in it. Bytes alone turned out [not to bound a turn](bugs/starved-clusters-stall.md).

**Disk work on five threads, HTTP on a sixth.** HTTP asks the loop for its figures, so the hot path has no atomics, and
`/healthz` proves that the loop turns.

**Local clusters lease their ports.** Port 0 gives a port that an outgoing connection may take while its node is dead.
We stay below that range, and lease 16 TCP ports by binding the UDP port that begins them. Nodes are found by their
`--dir` in `/proc`, since scripts restart nodes and restore old folders, which would make a pid file lie.

## Measured

Release build, on a shared 32-core machine whose load average was 40 to 70. One sample each, so rough.

| idle nodes, no streams | `cluster up` | CPU, median / most | memory, median / most |
|---|---|---|---|
| 3 | 1.2 s | 0.20% / 0.26% | 12.7 / 12.7 MiB |
| 100 | 0.8 s | 0.10% / 1.95% | 12.0 / 13.5 MiB |
| 1,000 | 6.5 s | 0.10% / 22.4% | 12.8 / 53.5 MiB |

An idle node is scheduled about 23 times a second, for its own timers and its peers. The shell adds none.

With a limit of 20,000 files, one node took 18,760 idle clients and grew from 12.9 to 19.1 MiB. It told the other 1,240
that it had no room. With its limit then cut to 60 it stopped accepting, and carried on when connections closed.

## What went wrong

- `produce` could exit without printing its last answers. It waited for outcomes and for the end of the input together,
  and we assumed that preferring outcomes was enough. But that wait looks again only after the pool's next turn. A test
  of Ctrl-C against a paused node found it.
- We first charged TLS handshakes to the clients' budget, and thought that would do. See
  [the storm](bugs/handshake-storm.md).
