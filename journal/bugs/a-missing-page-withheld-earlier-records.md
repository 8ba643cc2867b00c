# A missing page of the map withheld records that came before it

**How it showed.** With the second page gone, a reader from the start got its error and few or none of the first page's records.

**Cause.** Listings go by id, and one partition that was open for long gives a late page a low id. Any refusal ended the reader, even that of a look ahead. And a partition was not served unless its children could be named.

**Fix.** A reader that is refused for a bad page asks again with `EarlierLineage`, which lists only the pages before it. Those are in the order of seals, so each hash gets the beginning of its chain.
It gives the error once no hash has history left that can be read. A partition whose children are in the bad page is served to its end, and then names that page.

**Test.** `a_reader_gets_all_that_comes_before_a_missing_page_and_then_an_error`.

**Cost.** A new request, from cluster version 3 on. Each listing is asked twice while a page is bad, and the error comes later. Clients of release 0.2 still fail early.

**Rejected.** Leaving the page out of an ordinary listing: a search by time, or a group's lag, would skip its partitions in silence. Those still fail at once.

**On the way.** A split's parent with one child in the bad page first counted as a dead end before a listing had placed the other child: `readers_get_all_that_comes_before_a_missing_page_of_splits_and_merges`.

## Kinesis

`ListShards` failed outright. A consumer of a shard whose child was in the page got none of that shard's records: it waited 20 s, and was told that there was no leader.

**Fix.** A listing that has found something stops short of a bad page, and leaves the error to the next. So `ListShards` and `DescribeStream` give the shards with lower ids than the page has, and say that there are more.
A list by time, or at the trim horizon, succeeds if the shards that were found cover every hash, with all their children where those are wanted. A node that is asked how a partition ends names the page at once,
and `GetRecords` gives the shard's records before that error. It is a `ServiceUnavailable`, so consumers go on when the page is back.

**Tests.** `the_shards_before_a_missing_page_are_listed` and `whoever_asks_for_children_that_are_in_a_missing_page_is_told_so` were expected to fail. New are `a_list_of_all_shards_goes_as_far_as_a_missing_page_and_never_past_it`
and `a_list_with_a_filter_is_whole_or_fails`. No test runs the HTTP service on a missing page, since a real node makes its first page at 8,192 partitions.

**Cost.** None while all pages are there.

**Rejected.** Listing the later pages too. The KCL takes a parent that is not listed for one that has expired, and would begin its children, skipping its records in silence.

**A second reader** found no list that lacks a shard and looks whole. That was by reading. The tests with the KCL, the KPL and the SDKs pass, but none of them loses a page.

## A reader stopped for a page that was back

It kept the first refusal while it read the other hashes, however long that took, and then stopped with it. `a_reader_gets_all_that_comes_before_a_missing_page_and_then_an_error` showed it on one of 120 runs,
where the second reader's question had joined a fetch from just before the page was put back. A reader now asks once more before it stops, which costs two calls.
Test: `a_reader_does_not_stop_for_a_page_that_has_been_put_back`, which fails without it.
Another reader found no wrong answer in that, by reading only. A page that comes back after the second refusal still stops the reader, with an error.

## A list by time, beside clocks that went back

**Found by** reading. Seals are dated by the clocks of the day, so after those go back a shard and its ancestor can both be open at one time. If the ancestor was in a missing page, the later shard covered every hash, and the list looked whole.
A consumer that began `AT_TIMESTAMP` or `FROM_TIMESTAMP` would skip the ancestor's records.

**Fix.** A shard counts towards that cover only if none of its ancestors can be lacking, or if the map's dates show that all pages are from before the time. Those are each page's latest, whatever their order.

**Test.** `a_list_by_time_fails_if_a_shard_in_a_missing_page_may_have_been_open_then_too`. `a_list_with_a_filter_is_whole_or_fails` has the same cases, and now says which times are past the pages.

**Cost.** A few more calls while a page is bad. A list for a later time then fails if the caller may not consume, or no page is of version 3. A page of release 0.2 is judged by its last seal, as in any search by time.

**A second reader** asked a real node, with its pages deleted, at each side of their dates: `a_time_is_past_the_pages_only_once_their_last_partition_has_closed`. Nothing broke. No test goes through `ListShards` itself with a missing page.
By reading, a later page that has no records at all is not noticed, so an empty shard could be left out of a list. That skipped no record.
It is fixed: the node now gives the latest date in its pages, where offsets were compared. That test's second page is now empty.
