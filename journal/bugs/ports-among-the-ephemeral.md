# Local clusters took ports that were not theirs to keep

**Found by** running ten seeds of `chaos.toml` on ten machines, on `1a2f674`. Nine failed. No record was wrong, and writes always resumed within 3.3 s. But nodes that were added
in mid-run, or their proxies, could not listen: "the address is already in use".

`cluster up` and the benchmark chose ports below 32,768, where Linux begins to hand ports to outgoing connections. These machines begin at 16,384, and by then thousands of
connections were open. The range is now read from the system. Nodes that are given their addresses, as in any real deployment, were never affected.

On `cf47504`, the same ten seeds passed on the same ten machines.
