# One failed request failed a whole restore

**Found by** the simulator's random search, with `--exactly-once` and seeds 7200246, 7200464 and 7202661.

**How it showed.** The store failed one request in ten, and `init --restore` failed fifty times in a row. Nothing was lost.

**Cause.** A restore wrote an object for each child of a reshard that was under way, one after the other, and read each salvaged folder's list. It tried each of those requests once, and a failure began everything again.

**Fix.** Each request that can safely be repeated is tried three times, and those objects are written side by side.

**Cost.** None. The first request is not repeated, so a store that does not answer is reported as soon as before.

**Test.** `a_restore_in_the_middle_of_many_reshards_gets_through_a_store_that_often_fails`.

## Beside a cluster that still runs

Seeds 9312476, 9315926, 9317407 and 7202661 still never got their claim.

**Cause.** A claim begins again if the old cluster adds a catalogue meanwhile. Nearly every try had a request that waited out its deadline, which is longer than the time between catalogues.

| option | result |
|---|---|
| Append the finished claim behind the newer catalogue | Not built. The old cluster may have deleted objects that the claim names |
| Fence the old cluster first | Not built. A restore that is then refused would have changed the store, and no folder could be salvaged any more |
| Send each request twice at once, after the first failure | Chosen. Alone, it still took up to 19 s beside fifty reshards |
| Write the objects of `restored-from/` after the claim, and not in every try | Chosen too. The cluster starts only once they are there. A restore that finds a claim whose cluster has added no catalogue writes that one's first. Alone, this took up to 17 s, and both together under 9 s in thirty seeds |

**Cost.** None in a sound store. In a failing one, [twice the requests](../../crates/tiering/src/wary.rs) of a claim.

**Tests.** `a_restore_beside_a_busy_cluster_claims_a_store_that_often_fails` and `a_restore_that_fails_after_its_claim_has_its_horizon_written_by_the_next`.

## What is left

Only a claim sends its requests twice. A read of history still waits out each one that hangs, which has outlasted the simulator's patience in a few seeds of `--exactly-once`. No fix has been tried.
It needs no restore: `known_issue_history_is_read_slowly_from_a_store_that_often_fails` does not read 90 small partitions in 5 s, as it does from a sound store.
