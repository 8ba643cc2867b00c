# A revoked administrator took the cluster, or its store

A review revoked `admin.toml`, and used it on a node that was being added. It bootstrapped that node under the real cluster's id, and made changes until its map was
the newer. The real nodes then took that map, and deleted every record. With one `PrepareStore` it could also claim the object store for a cluster that did not exist.

A node without a map let `admin.toml` do both, since that is how a cluster begins. And nodes told their cluster by its id, which the founder chooses.

- A node without a map now takes either request only when every seed has just said that it has no cluster (`node/src/founding.rs`). It asks them when the request comes. Silence is not an answer.
  One that has begun to join refuses, unless it is a first voter and the request names its own bootstrap.
- Nodes compare the first voters as well as the id.
- `/metrics` and the dashboard honour no credential before the node has joined.

Tests: `a_node_whose_seed_is_silent_founds_no_cluster_and_touches_no_store`, `a_node_that_has_only_borrowed_the_clusters_id_is_refused`.

It costs this: to `init` a secured cluster, all of its nodes' seeds must be running, and the error names the one that is not. A node whose seeds lead only to other new nodes can still be
founded by the holder. It must then be wiped. Give new nodes an old one among their seeds.

**A second reader** used such a node, which has no seed with a cluster. Nothing tells it from the first node of a new cluster, so it can still be founded. But it led to the real cluster's store in two ways:

- `init --restore` with the revoked file took the store from the running cluster. The catalogue knows of the revocation, so that claim is now refused unless the node was started with `--allow-restore`.
  A real restore of such a cluster needs that flag too, and the error says so. Test: `a_revoked_administrator_restores_only_onto_nodes_that_were_started_for_it`.
- Below cluster version 3, a cluster with the borrowed id and a higher index could have added to the catalogues, and then swept the objects away. Catalogues are now told by the first voters too.
  Test: `a_cluster_that_has_only_borrowed_the_id_does_not_follow_from_the_catalogue`. A restored cluster's first map is checked in the same way, with no test of its own.

A revocation guards the store only once it is in a catalogue, which takes a few seconds.

**No fix is possible for a node whose seeds lead to no cluster.** Its disk, its flags and all that it hears are those of a new cluster's first node, which must honour `admin.toml`. It reaches nobody who knows of the revocation.
Only a step at the node itself could tell them apart, and `init` needs none. What is founded there is another cluster, which the real one refuses.

## Is there really no fix?

The argument was read again. It holds for a node with no seeds, or whose seeds lead to no cluster: the test's node has the same files and flags as the first node of the old cluster had, and is sent the same bytes. Each way out changes that.

| way out | why not |
|---|---|
| A flag without which a secured node founds nothing | It works, but `tidelog init` on nodes that were started with only `--identity` is how every secured cluster is documented to begin. A node that is meant to join has such a flag already, in `--seeds`. |
| A mark beside the identity file, or in it | A new machine has a fresh copy. The authority is offline, and does not hear of revocations. |
| An `admin.toml` that expires | A restore needs that file, perhaps years later. |
| Asking the object store | The node has no URL but the one that the caller gives. |

## Seeds of seeds

The argument did not hold for a node whose seeds are all new, while one of *their* seeds has a cluster and is silent. It could be founded.

**Fix.** A node that has no cluster, and is asked whether it has, now gives its own seeds too. The asker then asks those, each once, so rings of seeds do no harm. It asks by addressing its hello to node 0, which no node is, so the hello's format is the same.
Test: `a_node_whose_seeds_lead_to_a_silent_one_founds_no_cluster`, with a chain of three.

**Cost.** To `init` a secured cluster, the seeds of its nodes' seeds must be running and within reach too.

**Left.** A new node of release 0.2 hangs up without giving its seeds, and counts as having none. So would one that died between the two frames, which it sends together.

**A second reader** could not break it. A new cluster is still founded through a chain of five, a ring, a chain that ends in a ring, and one that ends in a node that is its own seed. While the last node is down `init` names it, and succeeds once it is started:
`a_cluster_is_founded_through_a_chain_or_a_ring_of_seeds_once_all_are_running`. By hand, rings that mix this release with 0.2 were founded too, and so was a node that has itself as a seed under another name.
