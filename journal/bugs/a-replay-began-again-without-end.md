# A replay began again without end

On 64111e75, `--seed 107000024` and `--exactly-once --seed 109000129` were stopped after minutes in `ReplayCut`. Both stores fail one request in ten, and both old clusters go on writing.
Nothing was lost and no answer was wrong: no try got as far as the claim.

## The trace

We had two suspects: the old cluster's sweeps, and listings and key tables that were repeated only as a whole. This is the first seed, on the unchanged build:

| try begins | tails in the store | catalogue | ends |
|---|---|---|---|
| 10 s | 6 | 10 | At 24 s, refused since a sweep had overtaken it |
| 24 s | 11 | 20 | At 207 s: "the store has failed". One node had begun three logs again and again, at 20 to 70 s a time |
| 207 s | 177 | | After 2 s, with the same words |
| 209 s | 179 | 184 | At 378 s, with the same words |
| 378 s | 334 | 389 | It took 39 s to choose a cut, and was still replaying at 558 s |

In the second seed the first try failed with those words after 76 s, when three of five nodes were done. The next failed after 2 s, and the third had no share done after 178 s.
So a sweep ended one try of the six that ended, and it said so clearly. Failed requests ended the rest. Which request it was, the trace does not show.

## The cause

A request was tried three times, and a footer, a table or a key table once. If it still failed, its whole log was fetched, uploaded and read back again, and the sixth such failure discarded every node's work.
At one failure in ten, a request fails three times once in a thousand. So the chance of a log falls with its length: one of 1,000 requests passes about one try in four.
A listing was repeated only from its first page, and 334 tails are eleven of the simulator's pages.

The old cluster turned that into a spiral. Its own uploads are slow in such a store, so each new try chose a larger cut, and was less likely to pass than the last.
The simulator's windows of 4 KiB make a small log a long one. A real log has 1,000 requests at about 1 GB, and a real store's client repeats each for 20 s, so it is far rarer there.

[The last fix here](one-failed-read-discarded-an-object.md) had the same cause, and only moved the length at which it bites from tens of requests to hundreds.

## The fix

A replay now reads through [a store](../../crates/tiering/src/patient.rs) that tries each read, and each page of a listing, twelve times. That took the place of six separate repeats.
A log begins again only if its upload fails or is spoilt. A request that fails all twelve times ends the replay with the store's error, and no other request is then begun.
So a store that goes down in mid-replay is reported after twelve failures in a row, where it took eighteen. One that is down from the start is reported after three, as before.

| seed | before | after |
|---|---|---|
| 107000024 | Not replayed after 548 s | Replayed in 14 s, at the first try, and passes |
| 109000129 | Not replayed after 255 s | Replayed in 95 s, at the first try, and passes |

Both seeds are as they were up to the restore. The first owes something to luck, since this time no sweep overtook its first try.

| option | why not |
|---|---|
| More tries in every `retried` | A running cluster would hear of an outage later, and footers and listings would still be asked for once |
| Send each request twice, as a claim does | It doubles the bytes and the memory of a large log, against a store that may be throttling |
| Follow a swept log into the newest cut | That refusal is true, and says what to do. It ended one try here |
| The simulator's operator switches the old nodes off | It would hide this. The new scenario fails with them off |

**The simulator** did have a bound, but it was 600 s for each of 50 tries, beside a cluster whose history grows all the while. The 600 s are now for all the tries together, and the failure lists their refusals.

Tests: `a_request_that_fails_again_and_again_does_not_begin_a_replay_afresh` and `work_waits_for_a_store_that_is_down_only_once`.

## What is left

- A replay is still slow in such a store, since a request that hangs holds up its window until its deadline.
- The cut is then old by the time of the claim, if the old cluster still runs. The second seed's claim was refused until the operator chose what to do after a gap, and its losses were listed. With the old nodes off there is no such gap.
- A running cluster's sweep still repeats a listing only as a whole, and its uploads ask for a key table once.
