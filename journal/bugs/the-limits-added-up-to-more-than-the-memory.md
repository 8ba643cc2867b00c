# The limits added up to several times `--memory`

Each port, queue and cache had a limit, and some had one for each credential. Together they came to about five times `--memory`. Three credentials that pressed on all of them at once took a node
with 256 MiB to 474.

**Shares that add up were not tried.** Each would have been a fifth of its size, and most nodes use only one or two ports. And they would have counted only what each part believes that it holds, which every earlier bug here had got wrong.

**Fix.** The allocator keeps count (`server/src/heap.rs`), and the count gives one number, the node's *headroom* (`protocol/src/headroom.rs`). While the heap has under three eighths of the memory, nothing changes.
From there to five eighths every limit shrinks, down to a sixteenth: the Kafka and Kinesis rooms, their writers' buffers and readers, outboxes, subscriptions, handshakes, connections and the object store's cache. The queues of records
shrink to a quarter. So callers wait, or get the errors that they got at those limits before, and nothing stops. The node's state machines are handed the number, as they are the time.

- A room that is a semaphore cannot shrink, so each byte is charged for more.
- A Kafka request of over 2 MiB waits until the node can spare that much.
- Kinesis's rooms were only each credential's. They are now parts of the node's.
- Connections that were idle when they came can all begin to hold buffers at once. Beyond three quarters of the memory, whoever has most connections loses some, down to a sixteenth of the port's places.

**On the way.** With the heap held to 140 MiB, the process still peaked at 235 to 265, and the new test failed once in six runs. The allocator keeps what is freed for a second. A thread now has it give that back while headroom is short.
That did nothing at first, since mimalloc ignores a thread that has never allocated. The peak is now 190 to 208 MiB.

**Later it crept up,** and reached 261 MiB in one run. It is older than rows: 23683108 peaks at 225 to 248, in six runs. The heap grows until callers are closed, the allocator has a fifth more, and the test build's own pages had become 44 MiB, where 32 were allowed for all that is outside the heap. Each row adds to those above that were kept.

| at `--memory 256MiB` | peaks, MiB | kept |
|---|---|---|
| as it was | 239, 240, 242, 261 | |
| allow 48 MiB outside the heap | 239, 239, 248 | yes |
| charge 1,100 bytes for a Kafka reader's slot, and not 700, since cursors had grown | 234 to 249, in eight runs | no |
| the thread that gives memory back runs on small nodes too | 221 to 242, in twelve | yes |
| no huge pages; quicker purging | 219 to 255; 217 to 243 | no |

Leaving out the flood's wide fetches gave 214, and its Kinesis writes 218, in one run each. 
A sampled profile of the heap at its peak then showed no one culprit: Kafka readers' cursors 15 to 21 MiB, subscriptions up to 16, inboxes 9 to 12, blocks being packed 9, Kafka's requests 8, and a dozen of 2 to 6. Much of it was let in while the limits were whole.
So a flood always takes the heap to where callers are closed, and that line must be low enough. It was not on small nodes. The program's own pages are 36 MiB when it is idle, in a release build too, and 48 under the flood, but a node allowed a quarter of its memory at most: 32 MiB of 128.
It now allows 64 MiB, or three eighths.

| peak, MiB | before | after, in six runs |
|---|---|---|
| the flood, of 256 | 221 to 242 | 184 to 208, in the four that reached their end |
| large calls that wait for a leader, of 128 | 115 to 133 in eleven runs, three of them over | 103 to 108 |

The other two floods had about a tenth of their cores, and stopped at a write that took over 15 s, as one of two had before the change. With their cores, ten of ten passed.
A node of 512 MiB begins to shrink its limits at a heap of 168 MiB, and not 174.

**Tests.** `a_node_that_is_flooded_through_every_port_at_once_stays_within_its_memory`, `leaders_stop_sooner_while_other_things_fill_the_memory_but_go_on`, `limits_shrink_as_the_heap_fills_but_never_to_nothing`.

**Cost.** An atomic addition for each allocation and each release, which was not timed. A node whose heap is over three eighths full is slower for everybody, whoever filled it. One that has to close Kafka
connections leaves their producers without an answer.

**A second reader** filled a node with keys and restarted it with less memory, so that its heap stayed overdrawn and no caller was to blame. **It shut callers out for good.** Every call of over 2 KiB was refused, so a consumer
of many slots could never commit, and each port kept a sixteenth of its places. A long history without a store would have done the same.

- Limits that shut out (connections, subscriptions) now go by `Headroom::for_callers`, in which tables and the map count as a third of the memory at most. Buffers, which only slow callers, still go by the whole heap.
- Large calls are held to a megabyte a second while the heap is overdrawn, whatever has filled it.

Tests: `a_node_whose_keys_fill_its_memory_shuts_nobody_out`, `large_calls_are_slowed_while_the_memory_is_overdrawn_but_go_on`, `what_a_node_must_keep_does_not_shut_callers_out`.
The cost was that a flood of connections could take a node further, by what its tables and map have beyond that third. [That is now narrower](#the-other-ways-past---memory).

The flood's test failed once in eight runs on busy cores. It asked for the attackers' shard iterators after the flood had begun, and a full port rightly gave no answer that it could parse. It now asks first, and checks
that it got one. The flood and its limits are the same.

These were only read. Threads count in tallies of their own, which touch the shared total once in 32 KiB. A Kafka connection still takes its requests one at a time, so smaller rooms reorder nothing by themselves, but a batch
without a producer id that waits for a stuck partition is refused sooner. A node whose keys pass three eighths has its allocator give memory back every 10 ms for as long as it runs, which was not timed.

## One flooder took all the large calls

That megabyte a second went to whoever came first, so a caller that never stopped had it all, and a large commit waited for as long.

**Fix** ([`calls.rs`](../../crates/node/src/admission/calls.rs)). Each credential has an equal share of it, and each of its connections an equal share of that. A caller that has had its share gets only what would go unused.
Test: `a_flooder_does_not_take_all_the_large_calls_of_a_node_that_is_overdrawn`, which replaces one that was expected to fail.

**Cost.** A few bytes for each connection that makes such calls, and only while the heap is overdrawn.

**What is left.** A flooder that opens a new connection for each call looks like many honest newcomers, unless it has a credential of its own: `known_issue_without_credentials_ever_new_connections_take_all_the_large_calls`.

## The other ways past `--memory`

**A flood of connections at a node that is full of keys.** Tables counted as a third of the memory, so callers were closed only once they had a third more, however much the tables really had.
Now they are also closed once the whole heap is overdrawn and all but the tables and the map has a sixth of the memory, or 32 MiB if that is more. That reserve is what keeps the second reader's node open.
Test: `callers_are_closed_before_they_take_a_node_that_is_full_of_keys_past_its_memory`.
That is a test of the rule. On a real node of 512 MiB with 230 MB of keys, about 13,800 idle TLS connections each sent most of a record at once. It peaked at 440 MiB with the fix and at 443 without, and only with the fix did it then fall, to 405.
So neither passed the limit, and a burst still outruns the closing. A larger flood needed more descriptors than the machine allows.
It costs such a node some connections sooner. Beside tables and a map of over two thirds, the reserve itself does not fit.

**Producers that are alive, or that come while nothing rolls.** Their tables grew without end. A leader now answers a new producer with `Busy` if its table would have to double, and that would take the node's tables past twice their share.
Producers that the table knows are not refused, and nor are any while it is under 16 KiB. Test: `new_producers_wait_for_a_roll_once_their_table_has_no_room_to_grow`.
The limit is not the share itself, because tables of one age double together, and newcomers would then wait for dozens of rolls in a sound cluster.
It costs those newcomers a wait: as long as the metadata group is down, and then 32 s in the test, whose producers are over four times too many
(`known_issue_producers_that_need_several_rolls_to_fit_wait_for_them_all`). A leader goes by its own node, so a follower with less room is not protected.

**A second reader** found two more costs of that limit.

- **One stream's producers shut out every other's,** once a table of theirs passed 16 KiB, which is about 450 producers. Now streams have equal parts of a reserve beyond the limit, a quarter of the keys' share, and a table may always grow within its stream's part.
  Test: `one_streams_crowd_of_producers_does_not_shut_out_anothers`. So keys and producers together stop at about 350 MiB of the default 512, where it was 300. Tables that double in the same moment can each take the same room.
- **Known producers do not always go on.** The refusal opens their pool's breaker, so they wait behind a newcomer: `known_issue_a_known_producer_waits_behind_a_new_one_of_its_own_pool`. And a child's table begins empty, so after a roll everyone is new.
  No fix was tried for this wait: a pool would need a refusal that is about one producer, and release 0.2's knows none. Nothing is lost or doubled, since the refusal comes before anything is stored. It is [now fixed](a-newcomer-held-up-its-pool.md).

**The limit stays, because the old bug was worse.** Without it any writer could run all three replicas out of memory, which stops every stream, and a restart loads the same tables again. With it, only a stream that has more than its part waits, and only beside tables that fill three fifths of the memory.
By arithmetic, the fleet is well short of that. A row costs 42 bytes, and at most twice that with its table's slack. With 50,000 producers in each of 46 partitions, a node of nine holds about 45 MB of them, of 300 MiB.
With 128 partitions it has about 60 MB, beside as much of keys. Three nodes of the default size that held all 128, with `key_seq`, would reach it.

The change for floods of connections was kept. As is said above, no real node has shown the bug that it is for: only the rule's own test does.

No code was written for the rest:

| way | why not |
|---|---|
| More keys than a node's share, after a restart with less memory or another's death | No caller causes it. The keys are committed, and a replica that forgot one would store a resend twice. To refuse the replica would leave saved records short of copies. |
| History with neither a store nor a retention | Each sealed partition must be found for ever, and there is nowhere else to list it. Rolls are already only those that shed producers. Without them every new producer would wait for good. |
| A node with much less than the metadata leader | No caller causes it. Every node needs the whole map to route. |
| Full key tables that all reshard at once | It takes an administrator, and lasts a second or two. Keys' share is already halved for that copy. A queue of reshards could bound it, and would hold up repairs behind them. |
| Hundreds of groups of a stream that then splits | It is bounded, at 16 MB in each shard. To refuse their commits would have running groups repeat records. |

## It crept up again

The flood took a node of 256 MiB to 262, in a test build on an idle machine of 32 cores. On eight idle cores, in turn, the same build peaked at **258,** 231 and 241, and with the changes below at 215, 228 and 201. Everything else here was measured on four cores of a very busy machine, where no run passed 243.

A thread in the node sampled every 5 ms, and kept a sampled profile of the heap. The peak has three parts:

| part | MiB of 256 | |
|---|---|---|
| the program's own pages | 44, or 48 to 50 | The test build maps 65 MiB. A copy of the same file had the larger figure, probably since the kernel caches it in larger pieces. |
| the heap | 136 to 155 | Limits were least at 115. Each port still takes a few of its largest requests then, and keeps what it let in before. |
| what the allocator has beyond the heap | 27 on average, and up to 50 | |

The parts of the heap that vary most are Kafka readers' cursors (19 to 36 MiB), HTTP bodies (8 to 16), Kinesis's arrivals (7 to 20) and native inboxes (2 to 20). Thread pools were not the cause: the ports' and the workers' stop at three or four threads.

**Four changes.**

1. **Cursors are boxed.** One takes about 500 bytes, and a table for 2,048 slots has 4,096 places. So a slot cost twice what it was charged, and each doubling of the table left garbage. They now take 7 to 17 MiB.
2. **Unfinished frames are swept once they have grown by half their limit,** and not only every 50 ms. A quick loop can read all 96 MB of the flood's in about that time. This was found by reading, and is shown by a test whose clock stands still.
3. **A thread that frees 512 KiB or more has the allocator give memory back,** if a small node is short of headroom or a larger one is overdrawn. What is freed within a delay grows with the cores' speed.
4. **A node of under 512 MiB sets an eighth of the difference aside** for the large requests that its least limits still let in. They do not shrink with the node. At 256 MiB limits are now least at 95, and callers are closed at 120, where it was 144. Nodes of 512 MiB and up, and of 170 or less, are as they were.

| at 256 MiB | peaks | mean |
|---|---|---|
| as it was, in 15 runs | 209 to 243 | 226 |
| 1, 2 and 3, in 7 | 203 to 235 | 215 |
| 1, 2 and 4, in 13 | 196 to 227 | 210 |
| all four, with the samplers and a stand-in for 4, in 8 | 189 to 225 | 201 |
| **all four, in 8** | 203 to 222 | 212 |
| as it was, but freed memory is always given back at once, in 3 | 196 to 212, beside 215 to 225 | |
| the same with all four, in 2 | 185, 193 | |
| all four, and threads keep no full pages, in 2 | 192, 192 | |

Changes 1 and 2 were not measured apart. The third gained 9 MiB in one comparison side by side, and nothing that shows in the last runs, so its worth on busy cores is within the noise. It stays for quick ones.
To give everything back at once was not kept, since it costs page faults at every load, and that was not timed. It is the next thing to try.
At 384 MiB the peak was 300 and 318 before, and 311 and 318 after. At 512 it was 372 and 381 before, and 385 and 393 after.

**Cost.** A node of 256 MiB begins to shrink its limits at a heap of 60 MiB, and not 72. Its room for keys is the same, so one that is full of keys is overdrawn, and admits a sixteenth of its connections where it had admitted a quarter. That is by arithmetic. Its loop may also give memory back at each large free. None of this was timed.

**The other tests of memory,** in one run each before these changes. None is within a tenth of its limit.

| test | peak | limit |
|---|---|---|
| large calls that wait for a leader | 107 | 128 |
| readers of many small archived objects | 98 | 128 |
| streams with the most tags | 84 | 128 |
| the reasons for denying batches | 77 | 128 |
| subscriptions that never read | 74 | 128 |
| a call of many small parts | 65 | 128 |
| consumers of many slots | 154 | 256 |
| the most offsets, in a restore | 361 | 512 |
| Kafka requests that claim much | 310 | 512 |

After them the first two had 110 and 107, the native fuzzer 367 of 512, and Kafka's long strings 121 of 192.

Tests: `hoarders_are_shed_however_little_time_it_takes_to_read_them` and `a_node_has_room_for_what_its_least_limits_still_let_in`. Each fails without its change.
