# Some SDKs' own retries were not known for retries

**Found by** a tester. The JavaScript SDK v2 had 4 and 6 readings doubled in six kills, and no document said that it could.

**Cause.** It names no call. Android's and PHP's SDKs do, but in `aws-sdk-invocation-id`, and they and older ones of Java's count their retries in another header, which was not read.

**Fix.** Those headers are read. Their form is from those SDKs' source and captured requests: the SDKs themselves were not run.

**Test.** `test_a_retry_is_known_by_other_sdks_headers`, whose first case fails without it.

**Cost.** None.

## What has no fix

A retry that names no call is the same bytes as an equal record that is put on purpose, and one of the two would be lost or doubled. Kinesis stores both too.
`test_known_issue_the_retry_of_an_sdk_that_names_no_call_is_stored_again` shows it.
