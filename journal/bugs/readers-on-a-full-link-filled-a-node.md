# Readers on a full link filled a node's memory, and got almost nothing

With no fault, 600 readers replayed history over 200 Mbit/s. The node took 2.4 GB of its 512 MiB, closed 7,000 connections in mid-page, and delivered 60 MB of the 740 that it sent.
800 live readers that were cut off took it to 1.5 GB. Loopback's buffers had hidden both.

Each connection could queue 4 MiB, and nothing bounded the sum. The sweep that should have done so ran only after bytes had moved, and an outbox grows without moving any.

The sockets now keep a running total of clients' outboxes (`server/src/net/backlogs.rs`), and the feeds go by it (`Pressure`). From a sixteenth of `--memory` on, a connection gets a page of 16 KiB
when it has taken the last. At an eighth nothing more is begun, and readers wait in the queue of reads, in order. So a full link closes nobody.

A total alone would let readers that are gone keep it all. When it is full, those that have taken nothing for 3 s may keep a quarter of it, and the rest of them are closed. With those that have not emptied their
outbox in 10 s they may keep three quarters. The earliest are kept, so somebody finishes on any link. While it is only half full, the first rule takes 30 s.

The same 600 readers now get 680 MB where ten get 714, and the node takes 167 MB. With the 800 it takes 131 MB.

Tests: `readers_on_a_full_link_hold_little_between_them_and_are_served_in_turn`, `live_readers_that_are_cut_off_hold_little_between_them`, `only_those_that_keep_others_out_are_closed`.

It costs more and smaller reads while the outboxes are over half full, and two look-ups for each write to a client. When thousands of readers are cut off at once, the others can wait 3 s.

**A second reader** looked for bytes that wait anywhere but in an outbox. On a secured node each connection encrypts up to 256 KiB ahead of its socket, and none of that was counted: 2,000 readers that were cut off could hold 500 MB
with no pressure at all. It now counts as backlog, and so does what a writer thread brings back. Test: `what_is_encrypted_for_a_client_that_does_not_read_is_backlog`.
