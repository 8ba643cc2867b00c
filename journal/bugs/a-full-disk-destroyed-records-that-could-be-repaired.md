# A full disk destroyed records that could have been repaired

**Found by** a tester of 207af5da, who also suspected the second case.

**How it showed.** Each of three replicas had rot in a different record of the same chunks, so every record had two good copies. Their disks were then full for 12 s. 204 saved records were left in no file.

**Cause.** Shared files were emptied past a chunk that could not be rebuilt, and deleted with the chunk's intact entries. [An earlier fix](deleted-records-stayed-on-every-disk.md) made that wait for the repair,
except when the room was needed, which it is on any full disk. Nor did it wait if the chunk's stub was lost too.

**Fix.** The exception is deleted, and a chunk that cannot be found counts as damage.

**Tests.** `such_a_shared_file_stays_on_a_full_disk_too` and `such_a_shared_file_stays_though_the_stub_is_lost_too`. Each fails without its fix.

**Cost.** Damage that no replica can repair keeps that node's shared files from being emptied, so its disk may stay full. The cluster is not healthy meanwhile.
