# Watching a cluster: one figure for health

## The problem
The alert rules and the systemd unit were written without being run. We then followed [the guide](../docs/deploying.md) as an
operator would, on three hosts in network namespaces, with a real Prometheus.

The rules were valid, but reading them beside `tidelog status` showed a hole. Each spoke of one node. A sealed file that could
not be mended, or a partition with too few replicas, made the cluster unhealthy for good and raised nothing.

## Options
Only the last was built.
- **A metric for each kind of problem, on each node.** The rules would have to work health out again, and would drift from `status`.
- **Every node asks the controller when it is scraped.** At 1,000 nodes that is 1,000 surveys of the cluster for each scrape.
- **The controller counts its own list of problems,** and other nodes leave the metric out. A zero from them would say "healthy"
  when there is no controller.

With 4,096 open partitions, one scrape of each of five nodes took 1.5 to 5.5 ms, on a busy machine.

## What else it found
- The unit left systemd's limit on restarts as it was: five quick failures, and it gives up. A node that cannot start on a full
  disk would have stayed down after room was made. We found this by reading: systemd itself has not run the unit.
- `--log verbose` was taken for a module's name, and the node logged nothing at all.
- With JSON logs, the one line that was not JSON was the reason for an exit.
- A credential for Prometheus had to be given a right on some stream. Our own test had used a stream that did not exist.

Our wrong guess was that a `quota` of 0 would fire the alert for a full disk. An idle node does not count as full then, since the
room that it keeps in reserve is a share of the quota. The first write would have shown it. A quota of 100 kB fired the alert.
