# Handshakes and small requests took a node far past `--memory`

A review found several things that no limit counted.

| what | took | now | test |
|---|---|---|---|
| 12,000 unfinished TLS handshakes, from anyone | 779 MiB | A handshake is at most 8 KiB on every port, and only so many connections may be ungreeted. 29 MiB | `a_handshake_that_is_too_long_is_not_kept`, `only_so_many_strangers_are_kept_and_others_get_in_past_them` |
| unread HTTP/2 answers, from anyone | 422 MiB of 256 | 24 requests at once on a connection, not 100. 172 MiB | `an_http2_connection_has_only_so_many_requests_at_once` |
| names of 100 MB in Kafka commits, kept by one connection | 1.6 GB | A name that no group could have is not kept | `a_name_that_no_group_could_have_is_not_kept` |
| 208 KB of questions for the ends of 16,384 slots | 1 GB | The gate charges for the slots | `the_ends_of_many_slots_count_towards_a_credentials_rate` |
| 100 ordinary consumers of 16,384 slots | 1.2 GB | A reader is charged for each slot that it is asked for | `consumers_of_many_slots_take_turns_within_the_memory` |

When readers' memory or descriptors run out, consumers take turns. The oldest reader is closed once it has had 3 s, and its consumer gets a new one when it next fetches. Before, the first 1,104 kept theirs for ever, and the
rest starved. Searches for offsets have room of their own.

The Kafka port's rooms were constants for each credential. They are now the node's, are sized by `--memory`, and a credential may have half of each. With over 64 credentials in use, one could get a second session,
with limits of its own. A session that is in use is no longer dropped.

The cost: a node with less than 400 MiB takes Kafka requests only up to a quarter of its memory, and gives smaller fetches. Beyond the first hundred or so, a reader reads 32 KiB ahead, not 64. HTTP/2 clients open more connections.

**A second reader** pressed on all of these at once, under three credentials. Each limit held, and [their sum did not](the-limits-added-up-to-more-than-the-memory.md).
