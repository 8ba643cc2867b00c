# A move treats keys as after a loss

**Found by** an independent test of moves and backups. Release 0.3 has both bugs.

## Keys jump again

**How it shows.** A cluster once went back to a backup, and a van has since saved 4 and 5. After a clean move, 9 is saved, and 6 to 8 are `unknown` for good.

**Cause.** In hashes that have ever had a loss, a reading that is in doubt is not stored. So an heir there lets every key jump once, even if its own seal has lost nothing.
From version 5 a move [settles this release's readings](a-move-dropped-readings-after-a-loss.md), but not those of release 0.3's producers, and an heir cannot know which it will serve.

| option, weighed and not built | why not |
|---|---|
| let no key jump after a move | A van behind a producer of release 0.3 that drops its `unknown` reading is then refused for good. That needs only a reading under way at the move |
| let a key jump only once a reading of its own has been dropped | It looks right, but the drop must then be an entry of the log, which is a new replicated rule |

**Test:** `known_issue_a_move_long_after_a_loss_lets_no_key_jump`.

## After history was given up

**How it shows.** A sealed partition is given up, and a van saves 4 and 5. After a move, their resends are `unknown`.

**Cause.** The tables of a partition that was open at the give-up may count records that the log lacks. Its heir doubts every number in them, including those that were saved afterwards.

**Fix.** Such a partition notes the gap in its own log, and from then on its rows count only its own records. Its file now says so, in a section after the rows, and its heir doubts only the other hashes.
Slots' tables had that flag already. One note covers every later give-up too, since all that can be given up is older than the partition.

| other option | why not |
|---|---|
| roll each partition that has noted a gap | It only shortens the window, unless writes wait for the controller meanwhile |
| report the note to the map | A move between the note and its report still doubts saved readings |
| a bit in each row | The one free bit was used by an earlier release |

**Cost.** A new command, since an old entry must still seal to the same bytes on every holder. A gap that an earlier release noted is doubted as before, until the migration's roll.

**Test:** `a_move_forgets_no_number_that_was_saved_after_a_gap`, which was expected to fail.
