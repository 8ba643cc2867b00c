# A node that had recovered kept the next sick one out of quarantine

**Found by** an independent test of narrow links, on release 0.3.0.

**How it showed.** One node of three was narrowed and then mended, and then another was. Writes and readers waited for up to the whole of the second fault, and the controller moved leads to the sick node.

**Cause.** Only a third of the nodes may be in quarantine, and that lasts for a minute after the fault. The sick node also found both its peers slow, one for the quarantine and one for the link. So it warned no client, and named itself to Kafka's.

**Fix.** A node that nobody has accused for a second gives its place up to one with a plain fault, or to any slow one if no node is busy. Where only two nodes lead, a plain fault is judged against the quicker. A node that lags holds no lag against its peers when it steers clients.

**Cost.** A node whose fault comes and goes gets work again sooner, if another is sick meanwhile.

**Test.** `a_node_that_has_recovered_leaves_its_place_in_quarantine_to_the_next_sick_one`.
