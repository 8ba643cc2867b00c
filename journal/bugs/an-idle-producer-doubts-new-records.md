# An idle producer doubts new records

**Found by** an independent test of clients. Release 0.3.0 has it too. It is open, and no fix has been tried.

**How it showed.** `produce` was idle until its last partition had expired, and its node was paused as it sent again. All 100 records ended as `unknown`, and none was stored.

**Cause.** It sent them by its old route. After the change of node they were in doubt, and nobody can say what an expired partition has taken.

**Options.** Asking for routes after every rest would cost each of a fleet's vans a call for each reading. The answer could instead say how long ago the partition was sealed at the latest, which takes a new message.
