# A first reading that was too large was passed by the next

**Found by** a tester of the clients, from a lead of a review. Reading 1 was refused for its size, 2 was saved as the key's first, and a smaller 1 was then out of sequence for good.

**Cause.** A record that was turned away as it was given did not count as a failure that later numbers must wait for. **Fix.** It does.

**Test.** `test_a_first_reading_that_is_too_large_is_not_passed_by_the_next`.
