# An emptied store could not be claimed again

**Found by** a tester of bfbccf96.

**Showed as** a cluster that never archived again. Its store was emptied under load, `status` said to run `init --object-store`, and that was refused for ever: "it is not empty".

**Cause.** An upload writes its object, and only then finds that there is no catalogue. The object stays, and no store with objects and without a catalogue could be claimed.

**Fix.** A running cluster may claim its own URL if every object there has an attempt that its map has begun. Anything else is still refused: a later attempt may be a copy's or a successor's,
and its name would be used again.

**Test.** `a_store_that_is_emptied_during_an_upload_is_claimed_again`.

**Cost.** An unrelated, younger cluster's objects would pass for its own, if that store had lost all its catalogues and were put at the same URL.
