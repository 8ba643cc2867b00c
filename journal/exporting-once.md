# Exporting each record once

A round of an export can make a file for each of several hours, and must move its checkpoint with them. Neither a folder nor S3 changes several names at once.

| option | why, or why not |
|---|---|
| Name files by partition and first offset, and write them again after a crash | A second try ends elsewhere, so its files overlap the first's. It also makes a file for each partition |
| Write the files, then the checkpoint, and at a start delete what that does not name | Queries see files that later vanish, and a loader that has taken one counts it twice. A slow first run can add a file after the second has cleaned up |
| Keep the checkpoint in each file's footer | Exact for one file a round, but users could then never delete or merge files |
| **Stage the files, create a numbered commit, then rename** | Chosen. A start repeats the last commit's renames. In S3 a rename is a copy inside the store |

We first said that any file could be moved away. An independent check killed the export between S3's copy and its delete, and moved files between runs: 955 of 32,710 records came twice, and none without the mover.
Only the last round's files can come back, so the manual now keeps those in place. Staging them as unfinished multipart uploads would make publishing one step. But a finished upload and one that a lifecycle rule has aborted look alike, which would turn that case into a silent loss.

Old commits stay, since a run that had slept could otherwise create a number again. A start finds the last by doubling, in a few dozen reads.

Keys and values are bytes. A text column beside it, as `consume --json` has, would hold those binary values that happen to be UTF-8, and a query of either would miss some.

The `parquet` crate is used without Arrow, which would be most of its build. The export has not been timed.
