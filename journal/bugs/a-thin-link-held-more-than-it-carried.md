# A thin link held more than it carried

**Found by** `overload_on_thin_links_only_slows_the_flood_down`, once a change of timing had its third seed meet [the known issue](thin-links-carried-only-repeats.md) of the same script. A light write waited 6.7 s.

**Cause,** in part. A connection could always hold 128 kB, which is a quarter of a second on such a link, beside the frame that follows. That is in every round trip, and a commit and an election need several.

**Fix.** Once records wait for a link, it is given only what it has lately carried, or 16 kB. On a link that carries over 128 kB in a tenth of a second, nothing changes after the first step.

**Test.** That scenario, unchanged. Of its first 24 seeds, four got quicker by 0.4 to 2 s and none slower, and three miss five seconds where five did. So the known issue stays.

**Cost.** None was seen in the simulator. It was not measured on real links.

## One frame at a time

That left the scenario failing on 8 of its first 40 seeds. The rule above is sound, but it limits only what waits in the node. The network takes more, in the simulator two frames, so each step of a commit or an election waited for up to three.
Round trips then passed 1.4 s, the leader was deposed, and on one seed the election took five seconds and four terms.

**Fix.** A link that has been full for a second, and has carried under 1 MiB, is [thin](../../crates/node/src/transport/thin.rs) for 3 s. Meanwhile each large frame waits until the peer's heartbeat has echoed the time of the last, or for 1.5 s. Small ones pass. No message changes.

| of the first 40 seeds | over 5 s | the longest wait of the others |
|---|---|---|
| before | 8 | 4.7 s |
| **this** | **none** | **4.4 s** |
| thin for 9 s | 1 | 4.4 s |
| judged after half a second | 1 | 3.1 s |

We also tried to hold records back during an election, to give elections on congested links more time, and to let small records pass the lanes. Of 24 seeds, those left 2, 3 and 5 failing, where 3 had.

**Test.** `a_light_writer_waits_behind_no_queue_of_frames_on_thin_links`.

**Cost.** After a peer has taken next to nothing for a second under load, its link carries one frame in a round trip. That ends at the first which takes under 0.2 s, and otherwise after 3 s. The flood saves about as much as before.
