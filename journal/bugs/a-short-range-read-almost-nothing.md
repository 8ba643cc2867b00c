# `--range 0..7f` read almost nothing, and succeeded

**Found by** a review. It was meant as half of the hashes, and was taken as the first 128.

**Fix.** `consume` refuses a `LAST` of eight digits or fewer. Longer ones may only have lost their leading zeros.

**Test.** The table of wrong usage in `bad_input.rs`. **Cost.** None.
