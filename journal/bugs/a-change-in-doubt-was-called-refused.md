# A change in doubt was called refused

**Found by** a check of the promises across the migration.

**How it showed.** `partition split` was under way when the nodes were stopped and upgraded. The new nodes denied the old client, which printed `refused`. The split had been made.

**Cause.** A denial of the connection ended every open call as refused, whether or not a node already had it. A credential that is revoked during a reshard takes the same path.

**Options.**
- Call every sent change unknown. But a first call went out behind the greeting, so wrong credentials would always have given `unknown`.
- Call it unknown only if it was sent on an earlier connection. That misses a revocation on the same one, and is wrong for a dead seed.
- **Send a change only once the node has let the client in, and call it unknown from then on.** This is exact.

**Test.** `a_change_is_called_refused_only_if_no_node_can_have_made_it`.

**Cost.** One round trip before a client's first change. Clients of earlier builds cannot be mended, so let their reshards end before an upgrade.
