# A node could not always start on a full disk

**Found by** a test that fills a disk to the last byte and starts the store a hundred times. The audit's
`no-space-anywhere` had passed. A start must record its boot, and that write usually fits in a write-ahead file that
is already there. When it fell at the end of one and no other was free, the start failed, and would until someone made
room. That happened in 11 of 20 runs with the tests' tiny files, and in 2 of 20 with the real sizes.

A node now keeps a file of 2 MiB named `spare`, and deletes it if a start finds no other room. After that, 40 runs of 40
started a hundred times. A quota is no longer applied until the boot is recorded.

What is left: a folder that is both full and *damaged* has to restate every log into new files, and 2 MiB may be too
little. The node then exits, saying that there is no space. The spare is made again only at a start that has room.
