# The benchmark called lawful repeats duplicates, and missed unlawful ones

**Seen.** `tidelog bench` reported 194 to 216,418 `duplicated` records in 7 of 8 overloaded runs in which hundreds of
group members were expelled ([handshake-storm.md](handshake-storm.md)). Either groups repeated committed records, or the
checker was wrong.

**The old rule.** A repeat was excused if it overlapped a *run* that a member still held when it died. That says nothing
of commits, and it depends on when runs are handed in.

**The new rule.** A member keeps each record that it has delivered until the group confirms a commit that covers it. When
it dies or is expelled, it hands in those that are left. Each may come once more. Every other repeat is `duplicated`.

**The experiment.** One build ran both rules over the same deliveries: 3 nodes, 200 members in one process, SIGSTOP. Two
runs had a ledger that we had broken on purpose. Each row is one run.

| run | expulsions | repeats | `duplicated`, old | new |
|---|---|---|---|---|
| Members paused twice for 9 s | 400 | 1,382 | 0 | 0 |
| The same, while members also die at random | 318 | 1,662 | 0 | 0 |
| All nodes paused for 9 s and 10 s | 0 | 0 | 0 | 0 |
| Members paused for 70 s | 200 | 288 | **8** | 0 |
| Members paused once at peak load, and once as the run ends | 400 | 3,625 | **50** | 0 |
| The same, with other timings | 400 | 3,059 | **95** | 0 |
| The same again | 400 | 3,391 | **35** | 0 |
| `day.toml` over TLS, 2,000 members, one process paused twice | 973 | 523 | 0 | 0 |
| Broken: the ledger stores each commit one heartbeat late | 400 | 3,863 | **0** | 2,431 |
| Broken: the ledger drops the commit that comes with a handover | 400 | 8,932 | 7,191 | 7,466 |

So the checker was wrong, both ways. With a sound ledger, every repeat was of a record that an expelled or dead member had
no confirmed commit for. The old rule filed such records as done when it handed runs in before the member had heard of its
expulsion: after 60 idle seconds, or when earlier repeats made the run look finished. And it excused a ledger that went
back too far.

The original runs cannot be judged again, and we did not get figures as large as theirs. Our first five tries at the
second cause showed nothing, because too few records had been repeated for the run to look finished.

**Also changed.** The simulator checked only commits that a member had asked for. It now holds every new owner to every
confirmed commit. Each broken ledger fails 33 of its first 200 seeds.

**Why slowness expels so many.** Paused nodes expel nobody, because the coordinator forgives its own absence. A process
that is silent for 6 s loses all its members, as it must. By reading we found one needless cause: a coordinator that was too
busy to take a heartbeat did not count it as a sign of life. Now it does. We have no sign that this happened in these runs.
We left the 6 s alone, since a longer wait stalls the keys of every member that really is dead.

## Members that fail

**Seen.** A [stress run](../soaks.md#a-check-that-can-fail) whose retention overtook its group counted 3 `duplicated`.

**The cause.** A member that gets an error, here `Expired`, returns without handing in what it left uncommitted. To the group it has died, so its successor
repeats those records. That is seldom seen, probably because the successor mostly meets the same gap first.

**The experiment.** 3 nodes, 40 members that keep dying, and 1 to 4 MB of retention. We logged each repeat, each excuse, and each record that a failing
member had delivered beyond `confirmed()`. Three runs of eight counted duplicates: 2, 23 and 6. All 31 were among the failing members' records. The first run's
own records are gone, so for its 3 this is an inference.

**The cure** is for a member to hand in its records however its life ends, by the same rule. Applied to those logs, it leaves no duplicate. It is `2cf653d`,
and a review found it as strict. The flaw hid nothing, and failed no good run: a run in which a reader fails has failed already.
