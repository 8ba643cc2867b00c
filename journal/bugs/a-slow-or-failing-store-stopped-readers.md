# A slow or failing store stopped readers that it need not have

**Found by** a review.

| how it showed | cause | fix | test |
|---|---|---|---|
| At 3 MB/s a wide reader got nothing, with the link full. | Nine chunks shared the link, and each had a deadline as if it were alone. | An answer is given up only when nothing has come for 8 s. | `an_answer_may_take_any_time_while_it_keeps_coming` |
| With the store down, or one old object missing, a Kafka consumer got none of the records that the nodes had. | Its search for an offset probes older history. | A probe that fails there, or waits for a second, is made again above what is released. The search goes below that only if the offset is there. | `a_kafka_consumer_finds_its_recent_offsets_without_the_store` |

**Cost.** During an outage, each such search takes a second more.

**A start by time** listed the whole lineage, and so needed every page of the map. From cluster version 3 on it first asks for a place past the pages that were sealed before that time, which costs up to three more calls.
Test: `a_search_for_a_recent_time_needs_no_page_of_the_map`.

**A Kafka search** whose probe fell in a page that was not cached waited for it. The search now bisects what is above such a probe, at a second for each that fails. At first it only moved on halfway, and began
again from below whenever it had overshot, which took over 15 s in one seed of 30.
Test: `a_kafka_consumer_finds_its_recent_offsets_without_the_pages_of_the_map`.

[A missing page withheld records that came before it](a-missing-page-withheld-earlier-records.md), too.

## Two more, from the audit

| how it showed | cause | fix | test |
|---|---|---|---|
| One node of five could not reach the store. A reader waited 8 s at every partition that fell to that node, and had a third of them after a minute. | The node kept each reader waiting for a fetch, though all before it had failed. | Once a fetch has failed, the next are still begun, but their readers are sent elsewhere at once. One that works ends that. The same goes for pages of the map, and a listing that needs one is passed to the controller. | `a_reader_does_not_wait_again_and_again_for_a_node_whose_store_hangs` |
| In `paged-history` a reader got through a third of 17,000 small partitions in a minute. Release 0.2 read them all in under 10 s. | [A fix](files-were-released-for-an-object-that-the-store-lacked.md) had every upload list the catalogues. A listing costs the audit's store as much as all that it holds. Uploads fell from 150 a second to 45, and their backlog kept the store busy while the reader ran. | An upload reads one byte of the node's last object instead, and the leader one of its catalogue. They list only if that is gone. | `uploads_do_not_each_list_the_store` |

**Cost.** After a failed fetch, a reader may be sent to another node needlessly.

## A second reader

- **A start by time could skip records in silence.** It passed pages by the date of their last seal, which is the controller's, where records have their leaders' dates. The map now keeps the latest of both for each page,
  at about 12 bytes. A page from before version 3 has no such date, and is passed only on the way to one that has. Test: `a_search_for_a_time_skips_no_page_whose_records_are_dated_after_its_seal`.
- The test of a store that hangs had gone from pages of 1 to pages of 40 after it failed. Pages of 1 pass on 40 seeds, and are back, with other choices of the node, and with and without a rest before the fault.
- If the entry node was the metadata leader, and its store hung, a listing had nowhere to go until it handed over, after six catalogues. Sending the client away would make all clients hop from node to node
  whenever the whole store is down. The controller now passes the listing to a node that reports no error, which answers the caller or refuses, and never passes it back.
  It costs a new message, at version 3. Test: `a_reader_does_not_wait_for_pages_at_a_metadata_leader_whose_store_hangs`, which was expected to fail.
