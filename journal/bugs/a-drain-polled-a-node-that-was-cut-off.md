# A drain polled a node that was cut off

In an independent audit of `0aa344e`, `tidelog node drain` printed its progress once and never returned. The drain itself was done after 36 s. No record was wrong.

The command polls the cluster's status. A node that cannot reach the metadata leader waits a second, and then answers from its own map, which is what `tidelog status` needs in an outage. To the client that was an answer
like any other, so it stayed, and was told the same for two minutes.

It took three things at once, which is why earlier audits had passed:

- A client leaves a node that says that it is cut off after 0.2 s, but only three times in a row. A second fault had left the voters without a majority for two seconds, and used those up.
- The client's fourth node was the one that was really cut off.
- Its usual patience is drawn between 0.8 and 1.2 s, and was over a second.

That is our reconstruction: the audit keeps no log of the command's moves. The simulator shows the same hang under those faults.

A client now leaves a node that gives a status without a leader (`7af71eb`). That needs no new timer, and costs one move for each poll while the metadata group is down.

**Our first three scenarios passed without the fix,** and the first of them was committed before we had looked. They only cut one node off, and a client gets out of that in 0.2 s. The one that is there now fails without it.
