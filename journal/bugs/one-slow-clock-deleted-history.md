# One slow clock could have retention delete new records

**Found by** reading the code, and confirmed by two scenarios in [`clocks.rs`](../../crates/sim/tests/scenarios/clocks.rs).
In both, a stream that kept a day lost records that were seconds old. The random search skews clocks and sets retention, but
it excuses whatever retention deletes, however soon.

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
No simulated run had ever set the option. The controller now answers each report with the early end of its range. Keys expire
by that, and no record is dated before it. A node that hears no controller forgets no key.

**What is left.** While only two nodes are up and their clocks differ, history is kept longer by the difference. A leader with a
slow clock still dates keys too early if it has yet to hear the time, or is one of only two nodes, and its table has no later date.
