# One lost disk and one moved folder ended a cluster

**Showed as** a cluster of three that never took a write again. A was wiped. B's folder was moved, or changed its address, or B restarted with `--strict-recovery`.
B and C had every record.

**Cause.** B had to hear every member, and the old A could never answer. The metadata group waited too, so no seal could be forced.

**Fix.** `tidelog node give-up ADDRESS`. It asks each node what its groups wait for, says what is at stake, and then tells each node by itself.

- The metadata group and the coordinator shards count that member as heard, and skip terms.
- Partitions do not go on, since they might use offsets again. They are sealed by force, without the usual 12 s.
- No node that was told links with that member again, since its map may be of another history. Its hello is answered with a watermark that no disk has. It then stops, and its folder keeps its records.
- It is refused if the member is running, if nothing waits for it, or if a node's map is ahead of the metadata group's best log.

**Tests.** `giving_up.rs` in the simulator's scenarios, and `a_node_is_given_up_and_no_checkpoint_skips_what_is_saved_afterwards` on real processes. One random run in about fifteen ends with it.
The review's reproduction cannot pass, since it does not know the command. `one_disk_is_lost_and_another_folder_is_moved` takes the same steps.

**Cost.** Two new requests. A forced seal answers `unknown` for records in doubt, and makes offsets jump, even where no disk had gone back. The member's folder can never rejoin.

**On the way** the random search found that a leader whose only follower was in doubt went on leading, so that its partition was not listed and `status` hung. Such a leader now resigns.
It also found that reserved children were left out, and that a seal was asked for again and again after their reshard had been rolled back.

**Left.** Before cluster version 3 a forced seal forgets `key_seq` numbers, so the random search gives nothing up there. A node that is down during the command is not told, and would link with the member. The command can be run again only while some group still waits. The member's extra records stay in its folder, and are not written out.

**A second reader** gave a node up at cluster version 2, and cut the command short after one node and after two, with and without a loss of power before the second try. Writes resumed each time: `giving_up_late.rs`.
A producer that still had the old routes got `unknown` for its first records afterwards. The node that was not told, and the records that are not written out, are `known_issue_…` scenarios in `doubt_left.rs`.
