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
The review's reproduction cannot pass, since it does not know the command. `one_disk_is_lost_and_another_folder_is_moved` and the scenario after it take the same steps,
and demand writes within 5 s of the command. With the command added, all three forms of the reproduction save their write and read every record.

**Cost.** Two new requests. A forced seal answers `unknown` for records in doubt, and makes offsets jump, even where no disk had gone back. The member's folder can never rejoin.

**On the way** the random search found that a leader whose only follower was in doubt went on leading, so that its partition was not listed and `status` hung. Such a leader now resigns.
It also found that reserved children were left out, and that a seal was asked for again and again after their reshard had been rolled back.

**Left.** Before cluster version 3 a forced seal forgets `key_seq` numbers, so the random search gives nothing up there.

**A second reader** gave a node up at cluster version 2, and cut the command short after one node and after two, with and without a loss of power before the second try. Writes resumed each time: `giving_up_late.rs`.
A producer that still had the old routes got `unknown` for its first records afterwards.

## Two gaps, closed later

| how it showed | fix | test |
|---|---|---|
| A node that was down during the command linked with the member, which then took part again. | Nodes tell the controller whom they have given up, and it says so in answer to each report. | `a_node_that_was_down_is_told_of_one_that_was_given_up` |
| The member's extra records stayed in its log, where no tool could read them. | The hello that dismisses it is followed by the endings of the partitions that were sealed by force. It [sets aside](../../crates/node/src/recovery/departure.rs) what goes further, and only then stops. | `a_node_that_was_given_up_sets_its_records_aside` |

**Cost.** Two messages and one frame, all of cluster version 3. Once a node has been given up, each other sends and gets one more small message a second.
A member that returns before the seals are forced, or on a full disk, sets its records aside at its next start. Partitions that only its own map ever had stay in its log.

**The command did not end the wait if all three folders were old.** It gave up the lost writes of the node that was named, and the other two were still a majority. It now takes in every node whose lost writes stop
a group together with that one's, and says how many they are. Test: `every_folder_is_declared_old_and_one_command_ends_the_wait`.

**Nor did it end the wait of a child that the map did not show yet** (seed 21921). The reshard's outcome was in the metadata group's log, uncommitted. So the stakes named the parent, and once the group was back, the child was open in
its place and waited for the same node. The command now asks the nodes again after each round of seals, and seals whatever still waits only for what was given up. That takes it 150 ms longer.
Test: `a_child_that_was_open_and_not_in_the_map_is_sealed_too`, which fails without it.
A second reader tried a split, a merge and a new stream at the same point: `one_command_ends_the_wait_whichever_change_of_the_map_was_under_way`.
