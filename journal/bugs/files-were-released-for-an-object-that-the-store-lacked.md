# Files were released for an object that the store lacked

**Found by** a review. One node's mount went away, and it uploaded into the bare mount point and read that back. All three holders then deleted
their files, and `status` said healthy. The same came of a folder that each machine had for itself, and of a store that was emptied.

**Cause.** Nobody but the uploader ever looked at an object, and a release asked the store nothing.

| fix | test |
|---|---|
| The metadata leader finds each object, with its size, before it is called archived, and again before its release, between two looks at the chain. One above 256 KiB has its footer read too. A missing one is forgotten by the map and uploaded again. | `a_node_uploads_to_a_store_that_only_it_sees`, `an_object_that_vanishes_before_its_release_is_uploaded_again` |
| A page or an upload counts only if that store still has catalogues afterwards. | the first of those |
| Nothing is released while most of a file's holders say that they cannot use the store. | `nothing_is_released_to_a_store_that_only_the_leader_sees` |
| `init` has every other node see the claim. It asks whether a stranger could have the store, which older nodes answer too. | `init_refuses_a_folder_that_each_machine_has_for_itself` |
| `init --object-store` begins a new chain in an emptied store, and all held partitions are then looked for. | `nothing_is_released_to_an_emptied_store_until_it_is_claimed_and_filled_again` |
| A node that cannot use the store fails the attempts that it has not begun, so other holders get them. | the first |

**Cost.** A small read for each upload, a few requests for each catalogue and each release, and two small requests for each large partition. While the store is down nothing is released, so a leaving node's files are copied
instead. A repeated `init --object-store` now needs the store. Uploading again needs cluster version 3: below it the files stay, and `status` names the object.

**A second reader** flipped a bit in the middle of an archived object, and the files still went. The leader now [rereads it](a-release-did-not-wait-for-its-reread.md).

**On the way.** Looking for 32 objects at once hung in the simulator, whose futures have no wakers: seeds 96 and 136.
At first every footer was read twice. With 30,000 small partitions on a busy machine, the audit's `paged-history` then
released too few to write a page. So small objects are now only listed. Letting most uploads of a burst skip their look at the catalogues was tried too. The map then named an
object that the store lacked for a moment, which the simulator forbids.
