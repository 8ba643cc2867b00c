# What the third search found

Each of the first six missed the five seconds of P4 in one or two of some 200,000 seeds. None lost anything. The same search found
[a majority that counted a doubted replica](longest-log-could-not-lead.md).

**Descriptions filled a link.** An operator kept asking for a lineage of 90 kB over links of 500 kB/s. A caller asks again after 300 ms, and each
asking was answered, so megabytes of answers stood in front of Raft's messages. A large answer to an operator is now relayed only once the
last has left the node. Otherwise the caller is told to ask again. Our first version did that only on the direct link, and the second seed
then filled the detours instead. We did not limit by the link's whole backlog, since then a busy cluster could never be described.
Scenario: `many_large_descriptions_are_asked_for_over_the_only_link_that_is_left`.

**A home stayed loyal to a leader that had resigned.** With five replicas, a follower could hear the old leader and not the new. It sent every
write to the old one, which said that it was unavailable, and the follower drew no conclusion. Its other partitions worked, so the client was
slow to leave. It now asks a leader that turns work away whether it still leads.
Scenario: `an_entry_node_hears_the_leader_that_has_resigned_and_not_its_successor`.

**A client tried the two good nodes last.** Six nodes of eight were cut off or dead. The two had failed it seconds earlier, so they counted as
tried. When it had tried all, it began again in a random order, with five that had only just failed. It now goes back first to the one that failed
longest ago. It still tries one node at a time, at up to a second each, so six bad nodes in a row can come close to the limit.

**A cut-off leader said that it was busy.** It was also the client's home. Before it resigned it said "pending", and then "busy", which buys a
home another 1.5 s. The client stayed for 3.8 s. A home that then finds no leader now loses that grace.
Test: `having_been_busy_excuses_no_entry_node_that_finds_no_leader`.

**Two candidates tied for ever.** Replicas stand in the order of the voters that they can reach. With five replicas and one cut link, two each
came second. They stood together and split the vote, and each one's request made the other drop its random wait and go by the order again. The
term passed 45 in four seconds. A candidate that hears a rival now adds up to 150 ms by chance. This one would never have ended by itself.
Scenario: `two_candidates_each_think_that_they_are_second_in_line`.

**A deposed leader kept saying "pending".** Its disk had stalled, so its followers elected another, which it could not hear. They had all its
entries, so it had nothing to send them, and never learnt. It was a client's home, and kept that client waiting. A stalled leader now sends a
heartbeat, at most twice a second. Scenario: `a_stalled_leader_is_an_entry_node_and_cannot_hear_its_successor`.

## Two that were worse

**A replica had a snapshot's position and not its state.** A node had just been made to put off some replicas' first turns after a start. A
snapshot was taken in only in that turn, so until then the replica looked empty. The check that replicas agree caught it in two seeds, within
a quarter of an hour. We saw no client given a wrong answer. A replica now takes in its snapshot as it is opened. There is no scenario.

**One machine got two votes again.** A voter was being replaced, another was wiped, and then the newcomer became unfit. The controller gave its
place to the wiped machine's successor, beside the dead voter of that machine. Its next wipe ended the metadata group. A newcomer may now not
share an address with a voter that stays. Scenario: `a_voter_is_wiped_while_another_waits_for_a_newcomer_that_then_dies`.
