# Every local user could read a secured node's records

**Found by** looking at a secured cluster's folders. Under the usual umask they were 0755, and their files 0644. Only the systemd unit set a stricter one.

**Fix.** [Storage](../../crates/storage/src/disk/privacy.rs) makes its folder 0700 and its files 0600, secured or not. A folder that has files which others can read is closed at the start.

| other option | why not |
|---|---|
| Set the process's umask | It would close a `file://` store too, which nodes of different users may share. |
| Change old files' modes | That moves their times of change, which voids their stamps, so every sealed file would be read again. |
| Close any folder that is given as `--data` | It may be `/tmp`, or a volume that root owns. New files are private anyway. |

**Test.** `other_users_can_read_neither_a_new_folder_nor_an_earlier_releases`.

**Left.** Old files stay readable in a folder that another user owns, or that is sticky.
