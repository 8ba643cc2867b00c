# Two nodes that changed address together never met again

**Seen.** A review stopped three nodes, and started two or all of them at new addresses, with the right seeds. The cluster stayed down.

**Cause.** A seed that is already known must be dialled again by name, so that it is shown its watermark. That dial always went to the map's address, and the map cannot change without the metadata group.

**Fix.** A peer's hello sends the next dial to the address in it, and ends a dial to any other. After that, the map's address and that one take turns.
Taking turns alone was too slow where the old address drops packets.

**Test.** `most_nodes_change_their_addresses_at_once`.

**Cost.** None. Nodes that have all moved find each other only through their seeds, so those must name the metadata group's voters.

**A second reader** had real nodes take each other's addresses: all three in a ring, two after a kill of all, and two while the third ran on. Each cluster was healthy within seconds, with every record.
