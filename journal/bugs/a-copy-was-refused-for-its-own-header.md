# A copy was refused for its own header

**Found by** an independent test of clients. It came with [the check of native headers](a-native-key-seq-header-was-not-checked.md), and was in no release.

**How it showed.** A numbered topic with a key expiry could not be copied to another such topic, if its records had a header after `key_seq`. Every line was refused.

**Cause.** A copy leaves out a number that may repeat. It kept that number's header, which is stored unless it is the last.

**Fix.** The header goes with the number.

**Cost.** Such a copy's records lack that header, as those always have whose last header it was.

**Test.** `a_number_that_may_repeat_is_left_out_with_its_header`.
