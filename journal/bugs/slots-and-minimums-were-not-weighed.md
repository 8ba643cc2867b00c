# Slots and autoscaling minimums were not weighed

**Seen.** A review of bfbccf96 made 100 empty topics of 16,384 slots, and other streams refused new keys and producers. 250 took each node past `--memory`, again at every start. So did two empty streams whose autoscaling minimum was raised to 16,384.

**Cause.** The controller weighed a new stream by its first partitions, and a change of settings by its tags. Nothing held a split back.

**Fix.** Each is weighed by all that it asks for: slots, the minimum and the number of replicas. Slots may have a sixteenth of a node. Once replicas have half, a partition splits only for its keys, whoever asks. That also stops a minimum that an earlier build accepted. Settings that come by `ReplaceSettings` were not weighed at all, and now are.

**Tests.** `a_topic_is_refused_if_its_slots_would_not_fit`, `an_autoscaling_minimum_weighs_as_much_as_its_partitions` and `splits_stop_once_replicas_have_half_of_the_memory`.

**Cost.** Three nodes of 512 MiB hold 14 of the widest topics, or 3,700 of 64 slots. A hot partition of a cluster that is full of partitions does not split.

**What is left.** Slots are weighed as if they were spread evenly over the nodes, as replicas are. Topics that an earlier build accepted keep their memory until they are deleted.
