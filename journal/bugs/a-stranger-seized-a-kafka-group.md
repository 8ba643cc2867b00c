# A reader of another topic could seize a Kafka group

**Found by** a review. A group without offsets was open to all. A stranger expelled its members and committed an offset of its own topic, which closed the group to its owner.

**Fix.** From cluster version 3, a group keeps the streams that its first member's credential could read. Until it has offsets, it is open only to credentials that cover those.

**Test.** `a_kafka_group_without_offsets_is_open_only_to_rights_that_cover_its_makers`.

**Cost.** A member with narrower rights than the first is refused until the first commit. Connect's workers must have the same rights, or wider ones.

**What is left.** There are no rights on names, so anybody may take one that is not in use. An administrator of every stream can delete that group.
