# The late writes and slow readers that long searches had left

A review traced each seed that [the long searches](../searches.md#what-still-fails) had left failing. A seed means something else after any change, so each cause is kept as a scenario.

## The system

| what happened | cause | fix | scenario |
|---|---|---|---|
| A node learnt of a partition only after 3 s | While a large map had lately been arriving, nobody was asked for it, though its sender was cut off | It goes on asking the sender, which shows whether that is lost, and then asks another | `a_node_whose_map_stops_arriving_asks_another` |
| A write waited 8 s | An entry node learnt nothing from acks of a child that its map showed as reserved. Probes found the leader, and records went the dead way again | It learns as for any partition | `an_entry_node_learns_who_leads_a_child_that_its_map_shows_as_reserved` |
| Writes waited 5 to 7 s behind backlogs | There was one queue for each peer | [Lanes](thin-links-carried-only-repeats.md) | `overload_on_thin_links_only_slows_the_flood_down` |
| A consumer got nothing for half a minute | Its pages were behind others that were too small to count as congestion. It subscribed again, and so added to them | A holder that keeps sending pages is not left unless another is better. Pages of a subscription that has ended count as congestion | `a_reader_on_a_narrow_link_does_not_ask_again_for_pages_that_are_on_their_way` |
| A healthy cluster lost a machine, and stopped for good | A peer had met a clone of another node, and had yet to show that node its watermark. When it did, the node's groups had to hear every member | From version 3, `status` has a problem while a node holds such a watermark and is out of touch with its owner | `a_cluster_is_not_healthy_while_a_peer_has_yet_to_tell_a_node_of_its_copy` |

The last adds a field to a node's notices. It is as late as those are, by up to a second, and `safe-to-stop` goes by it too, since a second reader showed the same stop that way. A node that is down does not raise it. A node that has restarted four times behind a cut link raises it too.

## The checks

These four were wrong. None of their seeds could be replayed on this code, so each change rests on the review's trace.

- **The healed nodes had no copy of a sealed file,** which a record in doubt had to ask. They were a majority of its holders in the map, where it had just been moved. One of them must now have the file.
- **An original stopped on a late hello from its scrapped clone,** as it must, and was never started again. The operator now does that, if no process has its identity.
- **A dead voter was replaced just after 30 s,** because of the deliberate wait before votes are crowded into fewer zones. That one problem is now allowed that wait and 10 s, while the dead node still has a vote.
- **A window of 1 KiB was not taken for a narrow link.** A consumer that has read 30,000 records may go on there too, while it is given 400 in every second.

## Faults that last

The search's faults lasted only 5 s after majorities had returned, and it never asked readers to get on meanwhile. In half of the runs that leave a node broken, the faults now
last for three more rounds, and some get worse: [`lasting.rs`](../../crates/sim/src/random/lasting.rs). That found:

- **A reader waited for ever on a holder with a stalled disk,** if retention deleted the partition meanwhile. It asked where the partition ended, and took "no longer exists" for no answer.
  It now leaves that holder. Test: `a_reader_leaves_a_stranded_holder_of_a_tail_that_retention_has_deleted`.
- **A reader stayed on a holder that gave it a page every 1.6 s.** It asked where a tail ended only after 2 s with no page. Pages that are over half a second apart now put off no question, which costs
  a slow tail's reader one call in 2 s. Test: `a_reader_leaves_a_holder_that_gives_the_tail_only_a_page_now_and_then`.
- **A slow disk stayed slow for a minute after it was repaired.** That was the simulator's fault: jobs that were queued had been given their times already. They now end with the one that is running.
