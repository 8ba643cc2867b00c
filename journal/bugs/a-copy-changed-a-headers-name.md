# A copy changed a header's name

**Found by** a review of bfbccf96, from reading. A Kafka producer or the library can give a header a name that is not UTF-8. `consume --json` printed it with replacement characters, so `| produce` stored another name.

**Fix.** It is given exactly in `name_base64`, as keys and values are, and `produce` takes that.

**Test.** `a_header_whose_name_is_not_text_is_copied_exactly`.
