# A missing page of the map withheld records that came before it

**How it showed.** With the second page gone, a reader from the start got its error and few or none of the first page's records.

**Cause.** Listings go by id, and one partition that was open for long gives a late page a low id. Any refusal ended the reader, even that of a look ahead. And a partition was not served unless its children could be named.

**Fix.** A reader that is refused for a bad page asks again with `EarlierLineage`, which lists only the pages before it. Those are in the order of seals, so each hash gets the beginning of its chain.
It gives the error once no hash has history left that can be read. A partition whose children are in the bad page is served to its end, and then names that page.

**Test.** `a_reader_gets_all_that_comes_before_a_missing_page_and_then_an_error`.

**Cost.** A new request, from cluster version 3 on. Each listing is asked twice while a page is bad, and the error comes later. Clients of release 0.2 still fail early.

**Rejected.** Leaving the page out of an ordinary listing: a search by time, or a group's lag, would skip its partitions in silence. Those still fail at once.

**On the way.** A split's parent with one child in the bad page first counted as a dead end before a listing had placed the other child: `readers_get_all_that_comes_before_a_missing_page_of_splits_and_merges`.
