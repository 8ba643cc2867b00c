# 1,000 starved nodes take each other for dead

The likely cause was [found and mended at nine nodes](bugs/starved-clusters-stall.md). The false alarms there were a symptom. Producers'
probes grew with their backlog, until one turn of a node took longer than its peers would wait. We changed no time limit. What follows
was written before that, and the run that it describes has not been repeated on that machine. It has since
[passed on 100 machines, and failed on eight cores](a-thousand-nodes.md).

## What happened

`thousand-nodes.toml`, at a tenth of its rate, on 32 cores that were shared with compilers and simulators. For 80 s all was
well. Then links began to go out of reach and come back, about 9,000 times a second over the cluster, and the load average
passed 1,000. Nothing more was saved, even after the producers had stopped offering anything new.

A peer counts as lost after 700 ms. A starved node answers later than that. Each loss brings elections, quick pings and new
connections, which take more of the processors, and so it feeds itself.

## What we tried

A node that had twelve false alarms in 10 s multiplied its ping interval and its time limits by four, for a minute. Nearly every
node did so. False alarms fell to between 2,000 and 4,500 a second, and the cluster stayed down just the same. It would also
make real failures slower to notice, so we took it out.

## What we do not know

- **What sets it off.** In the second run it began in the very second that the killed metadata leader came back, and in the first
  at about that time. But the ramp was also adding load, and so was other work. The nodes had about six cores between them. An idle
  cluster of 1,000 recovered within seconds after all three metadata voters had been paused for 12 s.
- **Whether it can happen on separate machines.** There a node does not lose its processor to its peers' elections.
- **What keeps it going.** We have no profile of it. There were 0.7 and 1.1 million redirects for under 100,000 saved records, and a
  redirect carries every route that its producer has missed, which here was thousands. A redirect now carries only its own range's routes if more
  than 512 are missed. Nine nodes then went to 3,900 partitions with no errors, but 1,000 nodes have not been run since.

At this rate a partition takes a record a second. That is the worst case for pings: its links are always alert, and nearly always
quiet.
