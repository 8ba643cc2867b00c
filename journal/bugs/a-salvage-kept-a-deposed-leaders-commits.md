# A salvage kept a deposed leader's commits

**Found by** a tester, from reading.

**How it shows.** The leader of a shard of the consumer groups is cut off with a tail of changes, and its successor saves fewer. All folders are salvaged. The restored groups have the tail, and lack commits that were acknowledged.

**Cause.** Each folder's commits replaced the catalogue's if their index was higher, whatever their term.

**Fix.** A salvage gives its log's last term too, and two salvaged logs are compared in Raft's order. Against the running cluster's word the index still counts, since an old folder must not overrule that.

**Test.** `a_deposed_leaders_longer_log_hides_no_commits_in_whatever_order_folders_are_salvaged`.

**Cost.** At version 3 a shard's index in a catalogue has the term above it, if its top bit is set. Below that version it stays as release 0.2 reads it.
