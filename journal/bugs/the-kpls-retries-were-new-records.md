# The KPL's retries were taken for new records

**Found by** an independent test of AWS's clients.

**How it showed.** While a shard's only replica was down for 25 s, 4,756 of 59,000 records were stored twice. A [write quota](a-write-quota-doubled-the-kpls-records.md) could do the same.

**Cause.** The KPL hangs up after 6 s, packs the records into other aggregates, and sends those in a new call. The first call's records were still on their way, and the receipts of the two had nothing in common.

**Fix.** A node [remembers](../../crates/kinesis/src/unconfirmed.rs) the digest and the receipt of each record of the KPL's that may be stored and was not confirmed. The next equal record goes as a retry with that receipt, which its shard stores only if the first is not stored.
That also covers an aggregate that fails in part.

| option | why not |
|---|---|
| A deadline of 5 s | It leaves records in doubt, and aggregates stored in part |
| Receipts that come from the contents alone | Every node would know a retry, but equal records would be lost |

**Cost.** Up to about 10 MB for each credential, in an outage. A record that equals one which the KPL has given up within two minutes is answered with that one's place, if that is stored.
A retry is charged to a quota again, so an aggregate of over 6 s of the quota can still be reported as failed.

The real KPL, with a sole replica down for 22 s, had 2,606 of 29,100 records doubled without this, and none with it.

**Tests.** `test_records_that_the_kpl_hangs_up_on_and_packs_anew_are_stored_once` and `test_a_record_that_the_quota_holds_until_the_kpl_hangs_up_is_stored_once`.

## A receipt that has made way

Another independent test doubled up to 1,518 of 98,000 records at one node, with a shard down for 14 s. The backlog pushed the first tries' receipts out before their retries were judged.
A record now also keeps the calls that have sent it. If its shard cannot tell, it is answered with the outcome that one of those has heard. That about triples the memory.
One run of that test then doubled none of 99,000. Before the fix, one run of eleven at 2,000 records a second had doubled 128. That rate pushes out no receipts, so it is not explained, and the fix may not cover it.
Test: `test_the_kpls_retry_is_stored_once_though_its_receipt_has_made_way`.

## What is left

A retry at another node, or after a restart, is stored again. So is one whose answer was sent and lost, or whose receipt its shard has had to drop before this node heard its outcome. To refuse the last would have the KPL drop a record that may not be stored.

**No fix is possible after a restart.** Let a node store a record and die just before, or just after, its answer leaves. In the first case the KPL sends the record again. In the second its application may send an equal one, such as a heartbeat.
The next node gets the same request in both, with a new invocation id, and every disk is the same. It must either double the first or lose the second. A note on disk of each answer only moves the moment, since no write is one step with a send.

While the first node lives, it does know of most hang-ups. These ways to pass that on were weighed, and not built:

| option | why not |
|---|---|
| It tells the others at the hang-up | The KPL retries at once, so the retry can come first. And a call takes 6 s mostly when nodes cannot reach each other |
| Each node asks all others before each of the KPL's calls | One node that is down or cut off would either stop every KPL or bring the doubles back |
| One node serves all of a credential's calls | That limits a fleet to one node's rate, and each change of that node is a restart |
