# A client took over five seconds to find a node that worked

**Found by** the random search, with three to six nodes out of seven or eight lost and every majority up. Scenario:
`most_of_a_cluster_is_lost_but_no_majority`.

A client tries one node after another, and each bad one cost about a second. No one cause was large:

- A node relayed to the first replica that it *presumed* reachable, and took 0.7 s to learn better. It now prefers one that it
  is connected to.
- A node that was cut off from all others answered pings, and kept the client for a second. It now says that it is alone, and
  the client gives it 0.2 s. Leaving it at once was tried, and was worse: a node whose
  other peers are draining gives the same answer, and was passed over for ever.
- The client waited longer after each failure, in case the network was slow. It now does that only after a whole lap.
- It waited 0.2 s before its first ping. After a failure it now pings at once.

The same walk could also follow **one** dead leader, in 1 of 15,000 seeds. Each node that the client tried as its *home*
relayed to the dead node, and took 0.7 s to find that out, by when the client had moved on. A *probe*, which asks what
became of earlier records, now goes to any one replica, and not to the likely leader.

With six of eight lost, one seed in some 20,000 still took over five seconds. Runs that were forced to eight nodes showed three more causes:

- A probe found the leader, and the records that it asked for were then relayed to the dead node again. The relay now remembers who answered.
- A producer's waits between tries had grown to 0.7 s, so a good home got one or two tries, and a bad one was left late.
  They start short again at each home.
- A node that was cut off went on believing in its [idle links](../calm-links.md). It now checks them all when a peer falls
  silent and no other is heard.

Runs that took 3.5 s or more, and were not excused, fell from 15 of 2,543 to 13 of 8,513. None of those took 4.5 s.

The cost still grew with the number of lost nodes in a row, until clients learnt to [leave a whole zone at once](../finding-a-home.md).
