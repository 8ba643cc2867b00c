# A node that was cut off honoured a revoked credential for ever

It had missed the revocation, and served the records that it held for as long as the cut lasted.

The map spreads along every link, so a node learns of a revocation from any peer that knows. It now notes when it last heard from a peer whose map was no newer than its own. After 30 s without that, unless
it is the metadata group's only voter, a secured node closes its clients' connections and refuses all but `status` and `/metrics`. The 30 s begin again at a start, which leaves an operator a way in.
Test: `a_node_that_reaches_no_other_comes_to_refuse_clients_until_it_does`.

The cost: the last node standing of a secured cluster stops serving its sealed files and its partitions of one replica. Nodes that reach each other, but nobody who knows, still honour the
credential. To stop that, writes would have to stop whenever the metadata group does.

**A stolen identity file** had no remedy. Restarting all nodes with a new authority and key works, but if `admin.toml` had been revoked, nobody could then get in. `tidelog certs --reissue ID`
writes any credential's file for the new key. docs/security.md has the steps, and `a_new_key_shuts_out_whoever_has_the_old_one` follows them.

**A second reader** ran the cut again, and read what renews the 30 s. Only a peer whose map is no newer does. It did not try the change of key.
