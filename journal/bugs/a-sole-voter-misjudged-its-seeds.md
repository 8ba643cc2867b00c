# A sole voter misjudged its seeds

**Found by** testers, in [the rule](the-first-nodes-old-disk-forked-the-metadata.md#if-the-others-start-late) that has a sole voter in doubt hear each seed at which its map has never had a node.

| it showed as | cause | fix |
|---|---|---|
| After a reboot it waited for ever for a node that had been removed | Its seed was a name, and the node had advertised an address | While the map has other nodes, it dials each seed that is not known. One at which such a node answers is known from then on |
| An old disk went on alone, and its records were lost | Every seed that a node had at its upgrade was excused for good | They are only if the map shows that there has been another node. Otherwise they are excused for that one start |

**Tests.** In `scenarios/first_node.rs`: `a_sole_voter_does_not_wait_for_a_seed_that_has_been_drained_and_removed`, which now plays both names, `the_seeds_that_a_first_node_had_at_its_upgrade_guard_it`,
and `an_upgraded_sole_voter_does_not_wait_…`. Each has a mutant.

**Cost.** A seed that never answers is dialled every 3 s. An upgraded cluster of one node waits after a boot for seeds that were never started, as a new one does, and `status` says so.

## What has no fix

A disk of a cluster that had shrunk to one node is not guarded by the seeds that had left, if the cluster grows again at those addresses. Nor is one that is from before its upgrade, in its first start.
Either has the same bytes, settings and silence around it as the current disk of such a cluster after a loss of power, which must go on with no operator. The builds that waited there stopped a cluster in plain use.
Nothing that is done when the cluster grows can reach a snapshot from before.
