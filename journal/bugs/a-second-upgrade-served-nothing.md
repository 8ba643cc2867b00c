# A second upgrade from release 0.2 served nothing

**Found by** an independent test of upgrades. A cluster was upgraded, went back to its backup, ran on release 0.2, and was upgraded again. It then waited for `node give-up --accept-loss`.

**Cause.** Release 0.2 keeps no count of its writes in `--run-dir`, so the first upgrade's was still there, and every folder seemed to have gone back.

**Fix.** That count proves nothing of a folder of release 0.2 whose log has been written since, and is not a copy. A backup that is upgraded straight away is still found out.

**Cost.** A backup of release 0.2 that is written over the same files without its dates, and is started without `--restored`, is now taken as after a boot of the machine.

**Test.** `an_upgrade_that_was_taken_back_is_held_against_a_folder_only_until_release_0_2_has_run_on_it`.

## A migration without most voters

The same test followed the manual's advice to give `--migrate-now`, and then `node give-up`, when most voters are gone. The second was refused, and the cluster served nothing.

**Cause.** A node served nobody until its map had migrated, and a partition with old blocks took no record until it had rolled. Only the metadata group can do either.

| go on unmigrated | result |
|---|---|
| after some seconds without most voters | Not built. A cut during an ordinary upgrade would let writes pass a topic's read |
| on the flag, which would spread between nodes | Not built. It needs a message and a note, and the voters could still return |
| once most voters are given up | Chosen. Every node is told that and keeps it, and the map can then never change |

**Fix.** A node that cannot migrate says which voters it waits for, so they can be given up. It then serves, and appends blocks of the old format.

**Cost.** Such a cluster has no guard for a topic's old keys, as under release 0.2, and can only be salvaged and restored.

**Test.** `partitions_serve_unmigrated_once_most_voters_are_given_up_and_a_restore_keeps_their_records`. It replaces a script that asked for version 4, which one voter of three cannot commit.

An independent test then had `give-up` fail for ever, since it went on to force seals. Without most voters such a node now asks for none: `giving_up_most_voters_of_an_unmigrated_cluster_asks_for_no_seal`.
