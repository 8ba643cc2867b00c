# A restore said that less was lost than was

**Found by** a review.

| how it showed | cause | fix | test |
|---|---|---|---|
| A second restore left out the first's losses, and a repeated `init --restore` listed none. | Only the claim had them. | Every later catalogue carries them, and a restore adds to them. | `what_a_restore_lost_is_told_again_and_by_the_next_restore` |
| "No saved record is lost", when a stream younger than the catalogue had vanished. | Nothing can know of that stream. | It speaks only of the streams that it has, and always says that later ones are lost. | none: it is wording |
| After 256 failed starts a withdrawn salvage counted again. | The folder had forgotten the salvage's boot. | The `salvaged` file keeps that boot, and the withdrawal names it. | `a_salvage_is_withdrawn_after_hundreds_of_failed_starts` |
| From a store that had lost an archived object, a restore listed nothing, and a salvage passed over the file. | Both believed the map. | Both list the objects that the map names outside its pages. A salvage puts a missing one back, and a restore lists it as lost. | `an_archived_object_that_is_gone_is_salvaged_or_listed_as_lost` |

A withdrawal also refuses a store that has no catalogue, since a bare mount point would take it.

**Cost.** Each catalogue of a restored cluster has about 50 bytes more for each range that was lost. No format has changed, but for the `salvaged` file, which was empty.
