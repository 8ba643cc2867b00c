# A lost object's footer hid its successor

**Found by** a second reader, in a unit test. A node had read an object. That was lost, and was uploaded again under a new name. The node's next reader was told that the old name was missing.
It then tries another node, so it would fail only if all three had the old footer.

**Cause.** Footers were kept by partition, and each has its object's name. It matters more now that nodes read objects whose holders are only silent, and can upload them again.

**Fix.** A footer is used only for the object that the map names. It costs nothing.

**Test.** `an_object_that_was_uploaded_again_is_read_under_its_new_name`, which fails without the fix.

## A second reader: records were skipped

**Records were kept by partition too,** and by the number of their chunk. An object's chunks end where those of its holder's file do, so another upload can have other ones.
A node that still had a chunk of the lost object took it for the new one's. If it began later, **the reader skipped records and was not told.** If it ended sooner, **the node panicked.** And a reader of the new object could join a fetch of the old footer, and hear that it was missing.
All that a node keeps or fetches is now known by its upload. The tests are `no_record_is_skipped_if_an_object_is_uploaded_again_in_smaller_chunks` and the two after it. All three failed before.

**An heir that rebuilds its keys from records had the same mistake.** It went on at the same chunk of the new object, missed keys, and stored a resend again. It now begins that ancestor anew: `a_rebuilding_begins_again_if_its_object_is_uploaded_again`, which failed before.
The tests get their different chunks from a setting, and not from two holders. The cost is to read again what was read of the lost object.

## A reading of that

No fault was found. `readers_of_several_uploads_get_every_record_whatever_the_order_of_their_fetches` has wide and narrow readers ask at random of three uploads, with small caches, and fetches that end in any order or fail.
The same mistake was looked for wherever a place in an object is kept from one fetch to the next, by reading:

| where | why it is safe |
|---|---|
| Native, Kafka and Kinesis readers | They keep offsets, which every upload shares, and reach objects only through the caches above. |
| An upload's check, rereading, and retries of a bad object | Each reads one name with its own footer. |
| A restore and a salvage | They keep no place in an object. Each salvage has its own attempt. |
| The comparison of a forked log | It keeps a footer, but reads an object only once that is released, and then there is no other upload. It begins again when it turns from holders to the store. |
| Repairs, and an heir's pieces of a table | They read holders' files, which give the same bytes. |
| Pages of the map | They are kept by their attempt. |

Since all holders cut their files alike, two uploads' chunks hold different records only if their nodes have different sizes for an object's chunks. So the bug was rarer than is said above.
