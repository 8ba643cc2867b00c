# One slow clock could have retention delete new records

**Found by** reading the code, and confirmed by two scenarios in [`clocks.rs`](../../crates/sim/tests/scenarios/clocks.rs).
In both, a stream that kept a day lost records that were seconds old. The random search skewed clocks and set retention, but
it excused whatever retention deleted, however soon.

A partition's age is the difference of two readings: one at its seal, and one now. We had guarded only against a *fast*
clock, which spoils the second. A *slow* one spoils the first, and there were two ways for it to be believed.

- A new controller used its own clock until its first tick, and then the median of however few nodes had reported. A
  reshard that waits through an election is published in just that moment.
- Of two clocks, the median was the earlier. Three nodes have only two while one is down.

The partition then seemed as old as the clock was wrong, and went as soon as it was its stream's oldest.

**Fix.** [The controller's clock](../../crates/control/src/controller/clock.rs) is a range. A seal is dated by its late
end, and judged by its early end. It is set from three nodes' clocks, or from two once every node has had time to report.
Until then no seal is published and nothing is deleted. That can put a publication off by about a second after an election.
Writes do not wait for it.

Now a fast clock, as one of two, dates a seal in the future. That would have stopped the stream's retention until then, so
such a partition goes with the next one.

We did not date a seal by its last record's time. That is a single clock too, and may be the controller's own.

**The same in the key table.** With `--key-expiry`, a leader dated keys and judged their age by its own clock alone. A fast
one forgot every key, and a slow one had its successor forget them. Two more scenarios showed a resent reading stored twice.
No simulated run had ever set the option. The controller now answers each report with its range, and keys expire by the early end.

Our first fix for the slow leader was to date no record before that. It left two holes: a leader that had not heard the time yet, and
one of only two nodes, where the early end is its own clock. And the audit found that a fast leader still dated keys a year ahead, so
that they never expired. Having writes wait for the time would have made them depend on the controller.

So now [no leader dates a key](../../crates/replica/src/reshard/expiry.rs). A row is saved undated, which takes one spare bit, and
cannot expire. The next sweep dates it by the late end of the range. There is no sweep until the time has been heard, nor while the
range is wider than a key's life. The price is that a key is remembered for up to one more sweep, an eighth of its life.

**The search.** It now [checks ages against the true time](../../crates/sim/src/check/ages.rs), and 15% of its seeds set key expiry.
With any of the four rules against early expiry switched off, it fails within 340 seeds. At first it missed two of them in
50 s of searching, until one clock was wrong from the start of most runs in which something ages.

With the rules on it found something else, in seeds 103618 and 107004, where keys lived for a second. A producer missed a verdict, and
asked again by sending the record under a new number. The key had expired by then, so one write was stored twice.
In a large search that was one seed in 4,000, and others were called refused although they were stored.

We first wrote that down as a limit, and had the check of P1 excuse such writes (`f6a7e11`). A review objected that the check was right and the system wrong, and the
excuse was taken out again. A deadline on asking again would not do, since the question itself can be held up for any time. So a record that is sent again under a new number
now says so. Where keys can expire, such a record is never stored. It is answered "saved" if the table shows it, and otherwise "unknown". The price is an "unknown" in place
of a refusal, when the verdict that was lost was one. It stays so once expiry is switched off, since a child whose parent had forgotten every key would not know it.

**What is left.** While only two nodes are up and their clocks differ, history and keys are kept longer. Two wrong clocks can outvote
the rest, and a report that was held up looks like a slow clock: [the limits](../../docs/recovery.md#what-cannot-be-detected).
[From cluster version 3 they cannot](wrong-clocks-together-deleted-records.md).
