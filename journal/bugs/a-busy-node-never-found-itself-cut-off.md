# A busy node never found itself cut off

**Found by** a reading of the code.

**How it showed.** In the simulator, a node whose clients kept it overloaded left its Kafka port open for as long as it was cut off.

**Cause.** An overload can make peers seem lost for a moment, so an overloaded node never believed that.

**Fix.** It believes it once most voters have been down for a second without a break.

**Cost.** None in a node that is only busy, since its deputy keeps its links alive.

**Test.** `a_node_that_its_clients_keep_overloaded_finds_that_it_is_cut_off`.
