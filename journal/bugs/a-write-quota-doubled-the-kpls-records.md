# A write quota doubled the KPL's records

**Found by** an independent test of AWS's clients.

**How it showed.** A burst of 17 s of the quota stored 10,790 records for 4,000, and the KPL called most of them failed.

**Cause.** Its records waited for the quota for up to 20 s. The KPL hangs up after 6, and sends them in a new call, whose copies used up more of the quota.

**Fix.** The node [counts](../../crates/kinesis/src/quota.rs) what each credential has waiting, and refuses the KPL's entries beyond 2 s of its quota, each whole.
A short deadline would not do: it ends an aggregate in part, and that is sent again whole.

At first the SDKs' records counted too. An independent test showed that a busy SDK then starved the KPL. So they do not, and the KPL can still wait too long behind their backlog in its stream. Its retries are [now known](the-kpls-retries-were-new-records.md).

**Cost.** The KPL sends refused entries again, and fails those that outlast its `RecordTtl`. An SDK's records and a `POST`'s still wait: the first's retries are known, and the second has an answer for each line.

**Test.** `test_the_kpl_is_refused_what_its_quota_would_hold_for_too_long`.
