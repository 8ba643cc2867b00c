# One bad line, or one stream that was down, harmed others

**Found by** an independent test of POSTs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A malformed first reading could never be mended | It never reached the producer, so the second became its key's first | `produce` gives its producer a stand-in, which that turns away. A POST guards only its own lines, or callers could fill a node's memory. At first the parser remembered such lines, and refused a van for good once its key had expired | `test_a_malformed_first_reading_can_be_mended` |
| One line with an untrue `key_seq` header had 100 sound ones refused. No release had this | A leader refuses by key | The producer withdraws only such records, and their keys' later numbers | `test_an_untrue_header_fails_no_other_line_of_its_key` |
| A small POST with a deadline of 2 s waited 38 s | Four of 8 MB for streams that were down filled the buffer, and its wait had no end | Small requests have a reserve, and the deadline ends the wait with 503 | `test_large_posts_to_streams_that_are_down_hold_up_no_small_one` |

**Cost.** The reserve is a sixteenth of that buffer.

**Left.** A malformed line guards its key only in its own input or request, and only if its key and number can be read. Beyond that, say `"may_be_first": false`.
