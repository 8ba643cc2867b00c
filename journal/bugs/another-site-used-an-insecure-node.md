# Another website could use an `--insecure` node

A site can point its own name at any address, and its pages are then of the same origin as the node. The node checked `Host` only if it listened on loopback. The compose file listens
on 0.0.0.0 and publishes the port, so a review's requests read a record and deleted a stream.

`Host` is now checked whenever there is no TLS. It may be an IP address, `localhost`, the host of `--advertise` or `--http`, or one of the new `--http-names`. Off loopback, a POST without `Origin` is let through under
any name, since browsers send that header with every POST. So Kinesis's clients behind a balancer go on working after the upgrade. At first that held on loopback too, which broke `test_other_websites`.

Test: `a_site_that_points_its_name_at_an_insecure_node_is_refused`.

The cost: a browser, a health check or Prometheus that asks for an insecure node by another name gets 403, which says what to do, until that name is in `--http-names`.

**A second reader** went through the checks by eye, for `Origin: null`, names that begin or end like an allowed one, and pages that post to the other two ports. None gets in.
