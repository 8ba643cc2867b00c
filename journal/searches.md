# Long searches of the simulator

[The simulator](../docs/simulator.md) says what a seed does and checks.

## What they found

**`5ca52f7` passed 1,008,000 seeds.** They were not fresh: `2e34e27` had run them too, and its one failure was fixed. [How often each rare branch ran](#how-often-each-rare-branch-ran) is from the same seeds on `74e4b5b`.

| commit | seeds | failed | of those, wrong answers |
|---|---|---|---|
| `854a256` | 1,365,000 | 5 | none |
| `a0c4d51` | about 980,000 | 6 | 2: records out of order, in a stream that had been deleted |
| `b7196fb` | 980,000 | 1 | none |
| `f3e847b`, the first to let keys expire | about 600,000 | 130 | all but one: a record stored twice, or called refused, after its key had expired |
| `2e34e27` | 1,008,000 | 1 | none |
| `1a2f674`, `74e4b5b` and `5ca52f7` | the same | none | |

Shorter searches in between found two more. [Each cause](bugs/what-the-fifth-search-found.md) is fixed, [key expiry's](bugs/one-slow-clock-deleted-history.md) too.
The last searches of fresh seeds failed about once in a million, by missing a time limit. So expect another million to find one.

## How often each rare branch ran

From 1,008,000 seeds of commit `74e4b5b`, of which none failed. They came to 10.7 million simulated seconds, 16 million faults,
879 million writes and 26 million partitions, and took 18 minutes on 80 cores.

```sh
for first in $(seq 60000000 100000 61100000); do scripts/search --seed $first --count 84000 --marks; done
```

```text
       times    seeds  rare branch
      125688    28638  a call for lineage was dropped
      198929   118469  a peer's watermark exposed an old disk
      155052    22876  a replaced member's heartbeat was refused
     5104038   399919  archive: file copied
       72760    45315  archive: file repaired
     3253805   240671  archive: repair put off
        7610      681  archive: too busy to lend
    28917526   363984  archive: turned to another holder
    17280433   884336  batch left a gap
    19391624   285183  call found no controller
     2233799   163998  call found no coordinator
     7540600   671182  client left an entry node that got nothing done
     3378561   522292  client left a silent entry node
       72464    16922  client left a slow entry node
      364315   169128  client went back to a node that it had passed over
       66501    13253  congested link dropped a message
     3639947   447686  controller demanded a decision
      509303   154115  coordinator expired a member
       20391     9720  coordinator forgave the silence of its own absence
      194857     7699  coordinator gave up on an intent
      108439    33365  coordinator waited for slow participants
     2943709   180699  demoted replica caught up
     9653013   402004  request waited too long
      893245   124648  request was ahead of the map
     4951265   314956  filler took a number
     2284771    54731  follower had no room for records
      106621    25673  frozen parent learnt of the abort from the map
      431974    36455  frozen parent pressed for a decision
      295482    53061  frozen parent thawed
      578589    55377  gave up a membership
      180545    67209  leadership transfer timed out
          10        2  heartbeat beyond the log
     6861406   355118  inquiry settled for a majority
     7569968   213332  key table sent ahead of the seal
    83401674   473853  key table turned a record away
       58100     2105  leader is not a voter
     4060636   489523  leader lost its majority
      177409    92185  map replaced whole
       10432     7347  member was expelled
     3652231   171284  membership changed
     1063851   359172  new leader carried on a decided reshard
     1946650    98395  node superseded
    10604664   788371  peer restarted
     4535915   266611  producer asked again for a key_seq status
           1        1  producer could not trust a bounce
     3022386   530584  producer dialled across a cut
    42527625   493268  producer gave up on a record in doubt
     5700258   117013  producer held a key that is in doubt elsewhere
    11574788   881417  producer sent records again
      905846    53978  producer told to slow down
       10215     4058  producer's partition had expired
     2391813   433821  reader chased the end through a seal
         106       61  reader doubted a stale name
      147238    24602  reader dropped a page for lack of room
     1227532   228450  reader filtered a page by its checkpoint
     1980299   403161  reader left a silent holder
      366392   119671  reader left a slow holder
     9312340   786814  reader moved to the leader
     1863741   260936  reader ran out of credit
     8636245   420530  reader ran out of holders
    40055138   921370  reader stepped over a spent partition
      234398    34832  reader's checkpoint had expired
    10266040   484755  repeated record skipped
       90470    21033  replay met a damaged entry
     1562807   108547  replica demoted
      755102   220966  replica fell short of the seal
      147757    48542  sealed file settled a session
      811982   315022  sealed parent had records that were in doubt
      917200   681119  sim: writes were demanded of a bare majority
     1285363   277658  snapshot installed
        9845     5837  snapshot sent again
        1174      576  storage: a replica's bytes did not repair ours
     2156879   249393  storage: chunk taken back for a seal
        1576     1351  storage: damage found after a scrub's first step
      167130    48478  storage: damage found in a partition's file
   133150524   792663  storage: entries read back from a chunk
         738      297  storage: flipped bytes put right
      776628   145867  storage: out-of-line entry refilled
    97959768   498919  storage: large entry written once
      265052    48001  storage: no room for a write
       41789    31293  storage: placed chunk given up
        1901     1702  storage: placed chunk lost
      434119   126317  storage: sector rebuilt from parity
       11176     9166  storage: snapshot lost
        2152     1863  storage: spare room used for a start
        7156     6661  storage: torn write
          11       11  storage: two damaged pieces spliced
      715513    44117  storage: write lost from the middle of the log
      681485   139322  storage: write-ahead file missing or replaced
    44735501  1007988  storage: write-ahead file recycled
      280123   193997  storage: write-ahead log grown ahead of need
       66924    38724  successor was not ready to take over
     2871190   422021  write left in doubt by a deposed leader
    78644671   283754  write waited for the batch interval
```

No seed reached these. The random search forces no seals, never damages every copy, starves no node, and has too few nodes for relays
and too little data to fill a queue. So each has a test of its own.

| rare branch | reached by |
|---|---|
| partition sealed by force; forced seal finished an intent, or rolled one back | `a_forced_seal_in_mid_reshard_keeps_all_that_survived` |
| every replica has lost committed entries | `a_partition_that_has_lost_saved_records_everywhere_takes_no_writes` |
| partition's queue is full | `more_is_written_during_an_outage_than_a_partition_can_queue` |
| controller's queue is full | `more_calls_come_at_once_than_the_controller_can_queue` |
| request went through a relay | `writes_go_through_relays_while_their_partitions_reshard` |
| pool throttled itself | `a_starved_cluster_is_offered_three_times_what_it_can_take` |
| new key refused for want of memory | `scenarios/memory.rs` |
| redirect led nowhere new | `a_redirect_that_leads_nowhere_new_is_not_chased_round_and_round` |
| late command ignored | `a_late_seal_or_freeze_is_below_the_floor` |
| heartbeat beyond the log | `a_heartbeat_that_commits_beyond_the_log_commits_nothing` |
| map's log was damaged | `a_log_that_cannot_be_read_is_replaced_so_that_later_changes_can_be` |

The first seven rows run whole clusters in the simulator. The rest test one part alone.
