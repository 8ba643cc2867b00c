# A restore did not list what old history had lost

**Found by** a tester of bfbccf96.

**Showed as** a restore that said that its streams had all their saved records, and readers that then stopped at an object or a page that was gone.

**Cause.** It looked only for the objects of partitions that were still in the map, which is the last few hours'. And any object that was listed counted, whatever its size.

**Fix.** The node that claims the store reads every page, and compares each object's size with the listing. For a page that is missing or damaged it lists that page's hashes, from where the
pages before it end. What it has found is kept if the claim loses a race, so that a cluster which is still running cannot win every time. An object that is damaged and has the right size is still not noticed.

**Test.** `a_restore_lists_what_is_lost_of_the_history_in_pages`.

**Cost.** A restore makes about five more requests for each page, for 24 pages at a time. A store in a folder reads the whole folder for each listing. It has not been timed on a long history.
