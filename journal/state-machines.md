# Decisions are made by state machines without I/O

*Written afterwards, from the code, its history and other entries. The choice came from the starting design. Nothing else was built, so its cost in speed was never measured.*

## The problem

The [promises](../docs/promises.md) break on rare orders of events: a leader dies between two steps of a merge, or a disk forgets a write while another node is down.
Real processes meet few of those in an hour, and never the same one twice. We needed to search such orders by the million, to replay any that failed, and to do it
with the code that ships.

## Options

The starting design gives only the last of these. The case against the others is hindsight.

| | for | against |
|---|---|---|
| async tasks, tested as real processes | the usual way in Rust, and a procedure reads from top to bottom | a failure cannot be replayed, and a test of a timeout takes as long as the timeout |
| async tasks on a simulated runtime, such as `turmoil` | the same code style, and seeds replay | every library must keep to that runtime's clock and sockets, and we would still need a disk that tears writes. [Not tried](simulator.md#choices) |
| a model of the protocol, beside the code | small enough to search thoroughly. The seal and deduplication [began that way](../docs/internals/counterexamples.md) | it says nothing of the code |
| **state machines, which are handed frames, finished disk jobs, the time and a seeded generator** | sockets and the simulator run the same code | every wait is a state to write by hand, and each machine needs a shell |

The examples that we followed were etcd's Raft, which hands its caller a list of things to do, Quinn, whose protocol is a crate apart from its runtime, and TigerBeetle's simulator.

## How it is kept

The first commit, `7c69e06`, already has the [`clippy.toml`](../clippy.toml) that bans clocks, threads and randomly ordered maps. A shell opts out, and must give its reason.
The test `a_seed_replays_exactly` is there for what a lint cannot see.

The rule covers storage and the client too, since recovery and retries are where records get lost or doubled. The node (`bafa400`) was on main, and so was the simulator (`b34e519`), before
there was [a shell](the-shell.md) to give it a socket (`8622221`).

It decided other things. [The `raft` crate](raft-library.md) was taken because it does no I/O, and it is never ticked. A node [keeps one loop](cores.md), and a large machine runs several nodes.

## What it gave

- A seed took [42 ms of CPU](simulator.md#speed) when that was last measured, so a million are routine. Two bugs that could stop a cluster for good showed once in 12,000 and in 17,000 seeds, and
  [one that committed two histories](bugs/returning-voter-had-forgotten.md) once in 10,000.
- A failure becomes a scripted scenario, and [a mutant](mutants.md) shows that the scenario needs its rule.
- Designs can be compared in counts, on a busy machine. [Cells](cells-and-intervals.md#in-the-simulator) were tried on 1,000 simulated nodes, and [autoscaling](autoscaling.md) on a model of a day.

## What it costs

- **The simulator finds only what its world can do.** Its disk never failed a read, so a million seeds missed [a bug that deleted the map](bugs/unreadable-taken-for-damaged.md).
  Its turns took no time, so real processes were the first to show that [a starved cluster stalls](bugs/starved-clusters-stall.md).
- **The shell is outside it.** [A storm of TLS handshakes](bugs/handshake-storm.md) could be found only on real sockets. So there are process tests, and an [audit](../audit/README.md).
- **Decisions drift into the shell.** It came to choose when to batch and how much to read, where no seed could reach them. [They were moved back](parts-of-a-node.md).
- **A long procedure makes a poor hand-written machine.** An upload or a sweep is [an `async fn`](object-store/archiving.md#futures-as-the-state-machines), which the simulator polls with no runtime.

The Kafka and Kinesis listeners are ordinary async code, and have tests with real clients. What a Kafka client's records and commits rest on, [slots](slots.md) and [groups](kafka-groups.md), is in the machines.
