# The merges that seemed to hold their range for nine seconds

## The problem

On [132 servers with 50,000 connections](the-real-day-again.md), the benchmark reported merges that paused writes for over 9 s with every node up, which would break
the promise of five. With pools it reported a pause of 381 ms at p99, for something that takes three commits.

## No range was held

We starved 24 nodes and 3,000 lingering gateways on three cores, and compared the report with the leaders' own logs, which time each step of a reshard.

| 119 reshards | p50 | p99 | longest |
|---|---|---|---|
| the report's pause | 1,286 ms | 21,103 ms | 30,265 ms |
| the logs, from `freezing` or `sealing` to `opened` | 121 ms | 372 ms | 455 ms |

The pause ran from a parent's last ack to its child's first. If the parent's arrived later than that, it ran instead from the oldest record that ever reached the child.
Behind relays, and with gateways that gather their acks, it nearly always does arrive later. So the figure was the age of one late record, whatever had made it late. It now falls back
on when the parent's last record was sent, which cannot be after the parent stopped.

`longest_stall_ms` charges a new partition with such a record too. We left that: fault tests are judged by it, and it errs on the safe side.

The logs of the large run were not kept. So for that run this is an inference, which [the next one](on-many-machines.md) bears out.

## Why some records were that late

They still waited nine seconds, and the waits went on growing while the load fell. That suggested a cost that rises with the wait, so we counted packets in the simulator:
`cargo run --release -p tidelog-sim --example gateways`. A gateway there writes 60 records a second and lingers for 200 ms.

| packets to and from a gateway, a second | before | after | ack p99 before, and after |
|---|---|---|---|
| calm | 10.0 | 10.0 | 249, 249 ms |
| while partitions reshard | 14.0 | 12.2 | 249, 250 |
| and each link between nodes adds 25 ms | **28.1** | 15.0 | 493, 519 |
| or 60 ms | **30.2** | 13.2 | 811, 843 |
| or the nodes are starved | 24.2 | 14.9 | 916, 839 |

A lingering pool asks for a send's acks in one frame. The node gave that up after 150 ms, or at the first redirect or ping, and sent the rest as they came. TCP acknowledges each of those as well.
So once acks were late, 50,000 gateways cost three times the packets, on machines whose limit is packets.

Now the pool says how many acks it is waiting for in all. The node sends what it has after 150 ms, or with a redirect, and goes on gathering the rest. The count is absolute, so each send corrects it
for any acks that were lost. There is no new timer.

That was not the whole cure. [On 132 servers](on-many-machines.md#50000-connections), 50,000 gateways that linger 200 ms still fill the machines, and the benchmark's own buffers made a tail too.

## Not built

- **Answer a lingering pool only once in each 150 ms, and drop the count.** It is simpler, but adds 100 ms to every ack when all is well.
- **Send new routes along with acks.** By our estimate that would turn three in four redirects into nothing. They are now a fifth of a gateway's packets at most.

## Wrong guesses

We read the whole of the reshard protocol for a signal that could be starved, and suspected the links' queues and the copying of sealed files. Comparing the report with the logs took one minute, and should have come first.
