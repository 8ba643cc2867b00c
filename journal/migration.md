# Migrating at a stop of all nodes

**Problem.** To run beside release 0.2, 204 lines in 90 files checked a version or a build, and no message could change. Even so the upgrade was unsafe:
until `tidelog upgrade --to 3` had read a topic, 41 of kcat's 50 old keys got into a second slot, on a cluster that called itself healthy.
A new block format would have doubled all of that.

**Decision.** Version 4 speaks to no earlier build. All nodes stop, and the cluster migrates before it serves. [The architecture](../ARCHITECTURE.md#the-path-of-a-migration) has the steps.
The options below were weighed by reading the code. Only the chosen ones were built.

| question | chosen | what lost, and why |
|---|---|---|
| Somebody restarts nodes one at a time | A lobby before the node starts, which only reads the folder | Opening the folder in the old formats. A start writes a boot and notes, so every later change to a start would have had to stay readable by 0.2. |
| Who counts as a voter there | Its id, or whoever answers at its address. Any running node of the cluster also ends the wait. | Ids alone. A replaced disk has a new id, and a node that was long away knows old voters, so both would wait for ever. |
| The entry | `Migrate`, which carries the leader's stamp or branch | `Upgrade` is refused while an absent node is registered with its old build. A `Migrate` without a stamp would share its index and stamp with another entry of a lost history. One before the branch would stop the real cluster from recognising a started backup as a mere copy. |
| Where an unread topic refuses writes | At the partition's leader, with `Busy` | At the entry node, which after a restore may have no map yet |
| Who reads it | The metadata leader's process, through the client library, with the node's certificate | A state machine in the node, which would be a second reader of history. `admin.toml`, which may be revoked. |
| What old programs are told | Clients get `Denied`, and nodes a hello in their own format with version 4 | `Goodbye`, after which a producer or a reader dials for ever. The lobby does send that, since other nodes may still serve them. |
| Old data in tests | Samples from the real builds, and nodes that pose as an old build | Samples alone. About 60 tests need old data in one exact state, and the simulator cannot start from a real folder. |

**Checked with the real programs** of 0aab3ce, bfbccf96 and cec5bfce. A lone new node left its files byte for byte, and went back. With two of three on the new build, the third exited
within 4 s and said why. `status`, `produce` and `consume` all exited with 1 and "this program is too old for the cluster".

**Wrong guess: that every check of an old version could go.** A node that poses as release 0.2 must not wait for what its map cannot hold. So a few remain outside the map and the store: the steady time,
the stamps of catalogues, the old entry of a forced seal, and slots' claims. No serving cluster takes them. The posed build is today's code with old stored formats, so it shows nothing about 0.2's bugs.

**Not done.** Kafka's groups keep their members. Emptying those without offsets would end [the use of an old member's id](bugs/a-members-id-stands-for-its-rights.md), but would give such a group to whoever joins first.
The simulator does not run the read of a topic, only its outcome, so a death in mid-read is tested with real processes.

**Cost.** A topic that cannot be read would never take a write again, so `tidelog upgrade --skip-reading` lets an operator give up on that. A read that is cut short begins again from the start.

**Found afterwards.** `tidelog upgrade --to 4` failed on a cluster that was at 4 already, while a node was away or had yet to register, since the map still had that node's old build.
To ask for the present version now checks no node.
