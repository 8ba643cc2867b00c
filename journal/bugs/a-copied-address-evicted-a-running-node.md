# A new node with a copied `advertise` evicted a running one

**Seen.** A review added two nodes with empty folders and copied settings to a cluster of three. The running nodes were said to have lost their disks, and replicas and votes moved to the newcomers.
Stopping those then left groups without a majority.

**Cause.** A new id at a known address is how a wiped node looks. The controller let such a claim through once its sender had seen the map, although the address's holder was still reporting.
And a node with a new folder did not look at who answers at its own address.

**Fix.** A node is superseded only once it is down, or has said that it is stopping. Every node dials its own address at a start, and exits if another node answers. If nobody does, it carries on, and asks
again every 3 s until it has heard itself.

**Tests.** `a_new_node_that_advertises_a_running_nodes_address_stops` and `a_new_node_that_cannot_reach_the_address_that_it_has_copied_is_kept_out`.

**Cost.** A node that is killed, wiped and started at once joins up to 2 s later. A first start takes 1.5 s longer where a node's packets to its own address are dropped, as later starts already did.
A newcomer that starts while the holder is down still replaces it, since that is what a replacement is. It exits when the holder answers again.

**A second reader** found that the wait had blunted an older test. A drained node that is killed and wiped is now forgotten before it can be superseded, so the mutant "a drain ends when its node is superseded" survived.
`a_drained_node_is_stopped_and_wiped_and_then_gets_its_old_disk_back` catches it again.
It also kept the newcomer out of `a_voter_is_wiped_and_replaced_before_its_silence_is_noticed` for too long, so that test has a twin whose voter first says that it is stopping.
