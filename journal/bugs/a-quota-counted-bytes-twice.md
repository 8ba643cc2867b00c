# A quota counted bytes twice

**How it showed.** A busy node with narrow readers called itself full 5 to 9% early, until it was restarted.

**Cause.** Each change was charged its file's size after, less its size before. An append and a rewrite of one segment run on two threads, and each was charged the other's growth.

**Fix.** The quota remembers what it has counted for each file, and replaces that under its lock. Test: `a_quota_counts_once_what_two_threads_add_to_one_file`.

**Cost.** With a quota, one number in memory for each file.
