# A producer refused a key for good, over a reading that was saved

**Found by** a review of bfbccf96. A reading missed its deadline at one gateway and was saved through another. The van came back to the first after its key had expired, and every reading was refused.

**Cause.** A producer lets nothing be a key's first record while an earlier number has failed. Only its own acks ended that.

**Fix.** [It forgets the failure](../../crates/client/src/machine/unsaved.rs) once the key has rested at this producer for as long as the stream's key expiry. A van that keeps sending is still held to its oldest reading, since its key cannot have been saved and expired meanwhile.
The setting may have changed, so it is asked for again when such a key comes back.

**Test.** `a_key_is_not_held_back_for_a_reading_that_was_saved_elsewhere_and_has_expired`.

**Cost.** A van whose very first reading failed, and which then rests for longer than the expiry, may begin with any number, as any van may after such a rest. Each failure takes 72 bytes for 48.

**A second tester** switched the expiry off, and a later failure was forgotten by the old one. The setting is now also asked for when a failure is noted, and counts for nothing until the answer:
`a_first_reading_is_not_passed_by_an_expiry_that_has_been_switched_off`. One that is raised during the key's rest is still missed, and that van's first reading is then refused, as if it had changed gateways.
