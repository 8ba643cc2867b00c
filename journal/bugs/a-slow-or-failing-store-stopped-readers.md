# A slow or failing store stopped readers that it need not have

**Found by** a review.

| how it showed | cause | fix | test |
|---|---|---|---|
| At 3 MB/s a wide reader got nothing, with the link full. | Nine chunks shared the link, and each had a deadline as if it were alone. | An answer is given up only when nothing has come for 8 s. | `an_answer_may_take_any_time_while_it_keeps_coming` |
| With the store down, or one old object missing, a Kafka consumer got none of the records that the nodes had. | Its search for an offset probes older history. | A probe that fails there, or waits for a second, is made again above what is released. The search goes below that only if the offset is there. | `a_kafka_consumer_finds_its_recent_offsets_without_the_store` |

**Cost.** During an outage, each such search takes a second more.

**Still open.** A start by time lists the whole lineage, and so needs every page of the map. A Kafka search whose probe falls in a page that is not cached waits for it too.
And a reader fails as soon as a listing touches a missing page, which may be before it has read all that comes first.
