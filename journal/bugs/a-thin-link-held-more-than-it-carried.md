# A thin link held more than it carried

**Found by** `overload_on_thin_links_only_slows_the_flood_down`, once a change of timing had its third seed meet [the known issue](thin-links-carried-only-repeats.md) of the same script. A light write waited 6.7 s.

**Cause,** in part. A connection could always hold 128 kB, which is a quarter of a second on such a link, beside the frame that follows. That is in every round trip, and a commit and an election need several.

**Fix.** Once records wait for a link, it is given only what it has lately carried, or 16 kB. On a link that carries over 128 kB in a tenth of a second, nothing changes after the first step.

**Test.** That scenario, unchanged. Of its first 24 seeds, four got quicker by 0.4 to 2 s and none slower, and three miss five seconds where five did. So the known issue stays.

**Cost.** None was seen in the simulator. It was not measured on real links.
