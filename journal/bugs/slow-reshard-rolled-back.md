# A reshard was rolled back only because every node was slow

**Found by** the process test `faults::many_reshards_at_once`, once, at a load average of 750. Commits took 0.6 to 1 s. A
roll needs several syncs in a row before its child has a leader, and the deciding parent allowed 2.5 s, and the controller 3 s.
Nothing was wrong, and the abort gained nothing: writes flow while a reshard is prepared.

| option | |
|---|---|
| Longer timers | A dead child would hold up repairs for as long, and P4 allows 5 s. |
| Wait while the links to the participants are up | A link can be up while the reshard's own signals get nowhere. The controller would need the same rule. |
| **A roll call** | After 0.5 s, `Prepare` asks each node of the children and the partner to say that it is there. |

The 2.5 s now count from the last roll call that every replica answered. The calls stop after 10 s, and when the partner is
asked to freeze. A frozen replica does not answer. So a partner is frozen for no longer than before, and one silent node
means the old deadline. The decider ignores the controller's demand while it has such answers, but never the partner's.

The roll call was first a signal of its own. A scenario that loses every `Prepare` then had no outcome in 5 s, because
the nodes were all there. Now the question travels in the `Prepare`.

Three real nodes, with every sync delayed, on a busy machine. Each cell is one run:

| syncs | before: 8 rolls | 4 merges | after: 8 rolls | 4 merges |
|---|---|---|---|---|
| 400 ms | all done | all rolled back | all done, 5.6 s | all done, 6.0 s |
| 900 ms | all rolled back | all rolled back | all done, 12.0 s | all done, 14.4 s |

The test was not changed. The scenarios are in `crates/sim/tests/scenarios/slowness.rs`.
