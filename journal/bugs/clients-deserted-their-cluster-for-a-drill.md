# Clients deserted a live cluster for a drill

**Found by** a tester. A node was drained, and its machine was used to try a restore from a copy of the store. When the real nodes were restarted in turn, up to three producers in ten tried that address and stayed. It called all their records saved.

**Cause.** A client took any restored cluster that had one of its streams for its own cluster's successor, at once.

**Fix.** It does so only when every other address that it knows, or sixteen of them, has failed a new try since it saw that cluster.
The first fix counted earlier failures too, and a second tester showed that a few seconds without any network were then enough.

**Tests.** `a_producer_leaves_no_live_cluster_for_one_that_was_restored_from_it` and `a_producer_that_had_no_network_does_not_take_a_drill_for_its_cluster`.

**Cost.** After a restore, a client tries each address once more before it goes on.

## A client that reached only the drill

It still joined it, since a restored cluster did not say whose place it had taken.

**Fix.** A restored map lists [its forebears](../../crates/control/src/map/recovery/forebears.rs). Each counts as replaced only if every restore since was from the URL of the store that its parent used, which fences that parent.
A node tells a client this with its name, and the client follows only a cluster that has replaced its own. One bit would not do: a second drill in the same copy is restored from its parent's own store.
The list also keeps a client from going back to an earlier try at a restore. `init --take-over-store` says that a restore from a copy is the real one.

**Tests.** `a_producer_that_reaches_only_a_drill_does_not_take_it_for_its_cluster`, and on real processes `a_producer_goes_to_a_restore_from_a_copy_only_once_that_is_called_the_real_one`.

**Cost.** After a real restore from a replica of the bucket, running clients wait for that command. A restored map has nine more bytes for each restore. No request is new: a call's id says that its sender can read the longer answer.

**A tester** then had a long-lived `Client` make another producer, which joined the drill, since each producer and reader remembered its cluster alone. They now share that: `a_running_clients_next_producer_does_not_join_a_drill`.
So each later one waits a round trip for its node's name before its first call, and a `Client` that outlives a cluster which is made anew must be made anew too.
After a real restore, the first of them tries every old address before it follows, as a running one does. With 13 dead ones that took 22 to 58 s, so a call may time out until one with more patience has got through.
They share its known streams as well, or a cluster that an earlier build had restored would have nothing to show, as another tester found: `a_running_clients_next_producer_does_not_join_an_unrelated_restored_cluster`.

A cluster without a store has no URL, and was always taken for replaced. It now is only if one of the salvaged folders is no copy: `copies_of_the_folders_of_a_cluster_without_a_store_are_restored_as_a_drill`.

## Clients that go by addresses alone

Kafka's, Kinesis's and any that had just started still saved into a drill at their cluster's addresses.

| option | result |
|---|---|
| Every restore must be called real or a drill | Not built. Every existing restore script would fail, during a disaster |
| No restore from a copy takes records until `--take-over-store` | Not built. A drill that follows the manual could no longer try a write, and its operator would reach for the command that calls the real clients |
| Only the node at such an address refuses | Not built. It would tell the client of the drill's other nodes |
| The whole drill refuses, if it has begun at one of the original's addresses | Chosen. The manual had already ruled those addresses out, and asked for that command after a real restore |

**Fix.** A map that is restored from a copy keeps the addresses of the original's nodes and founders. If one of its own founders has one, every node hangs up on a client that sends records, and says why. The gateways are such clients.

At first any node's address counted, and its Kafka listener's. An independent test then stopped all writes of a restored cluster that was in use, by adding one node at an old address. Now it is settled at the restore.

**Tests.** `a_drill_takes_a_new_clients_records_only_at_addresses_of_its_own` and `only_a_founder_borrows_an_address`.

**Cost.** A field of the map at version 5, which a restored cluster has. A script that restores from a copy at the old addresses, and then writes, must run `init --take-over-store`. Such a cluster reads its topics of release 0.2 only after that.

## What is left

- Snapshots of such a cluster's disks pass for the folders themselves, unless they are salvaged with `--restored`.
- A copy can have the original's URL, on other machines or at another endpoint. Its bytes and its name are then the real store's, and only the old cluster could tell, which is out of reach: `known_issue_a_producer_joins_a_drill_whose_copy_of_the_store_has_the_same_url`.
  To have every restore wait for the operator's word would stop all clients after each real one.
- A restore onto nodes of release 0.2 notes nothing, and that release's clients ask nothing.
- A client that [has no cluster yet](clients-strayed-into-another-cluster.md#old-clients-and-old-tokens) may come by an address that no map has: a load balancer's, another name, or a removed node's. It is then just like the drill's own test client.

The same tester had a reader meet a drill, and then the real restore, which kept more. [That is now an error](a-drill-made-readers-skip.md).

The guess, and the first, second and last of those, ended when [every restore was made to say what it is for](../object-store/after-a-restore.md#real-or-a-drill).
