# A lost object's footer hid its successor

**Found by** a second reader, in a unit test. A node had read an object. That was lost, and was uploaded again under a new name. The node's next reader was told that the old name was missing.
It then tries another node, so it would fail only if all three had the old footer. No wrong record was given.

**Cause.** Footers were kept by partition, and each has its object's name. It matters more now that nodes read objects whose holders are only silent, and can upload them again.

**Fix.** A footer is used only for the object that the map names. It costs nothing.

**Test.** `an_object_that_was_uploaded_again_is_read_under_its_new_name`, which fails without the fix.
