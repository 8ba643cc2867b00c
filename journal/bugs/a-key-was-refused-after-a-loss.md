# A key was refused after a loss, if an answer was lost too

**How it showed.** In seed 32342 of the search, a forced seal lost all of a key's records. Those in doubt were answered `unknown`, and the next was refused with `EarlierGivenUp`. So would all later ones have been.

**Cause.** After a loss a key may go on from its next number. But the heir's first answer was lost, so the producer asked again, and meanwhile [let no later record be the key's first](a-failed-first-reading-was-locked-out.md).
Nothing lifted that when the answer came.

**Fix.** If nothing else of the key has failed, each such answer moves the guard on to the next number. To drop the guard would be wrong: the next record may be on its way with a mark, and the one after it would lock it out.

**The check was wrong too.** A record that is sent before that answer is still refused, which is true and documented, and may be sent again. The simulator's native producer of a topic allowed no such refusal.
It now allows one only after an earlier record of the same key has failed with cause.

**Test.** `a_new_key_goes_on_after_a_forced_seal_though_the_heirs_first_answer_is_lost` fails without the fix.

**Cost.** Eight more bytes for each guarded key.
