# Tails come from leaders

This still holds within a zone. Across zones, [readers now use their own zone's replica](readers-in-their-zone.md).

## The problem

Sends to readers are the day's largest cost. A reader gets one from each node that it reads from, in each beat. If followers served tails, a reader
whose range spans two partitions could often get both from one node.

## What we tried

- **Leaders.** A follower serves a tail if it is asked to, and names the leader, to which the reader then moves.
- **Any replica.** A reader prefers a holder that it is connected to already. A follower learns of a commit from the next append, a beat later.
- **Any replica, told at once.** The leader also announces each commit. This is commit `fdc4671`.

These are single runs on eight cores of a **busy** machine. The day ran at a tenth of its rate and a third of its length, with all 2,000 readers.
The fleets had 50,000 records a second and four readers. Waits were mostly noise, so we give how much later than its acknowledgement the median
record was delivered.

| | leaders | any replica | told at once |
|---|---|---|---|
| day: records a CPU-second | 6,720 | 6,820 | 6,980 |
| day: delivery p50 less acknowledgement p50, on the ramp | -0.6 ms | 8.1 ms | 1.3 ms |
| day: the same at the peak | -0.1 ms | 11.0 ms | 4.2 ms |
| fleet of 16 partitions: records a CPU-second | 52,300 | 49,100 | 47,900 |
| fleet of 256 partitions: the same | 28,200 | 28,000 | 25,800 |

## Why leaders stay

Followers saved 1 to 4% on the day and lost 1 to 9% on the fleets, all of which is within the noise. They deliver later.

There is little to save. Each group has more members than there are partitions, so even at the peak most members read one or two. Only those with
two, on a node that holds both, and in a beat that has records for both, save a send.

A follower that falls behind also holds its readers back, and says nothing. A leader cannot be behind.

At the full rate it came out the same. These are on an idle machine, with three alternating runs of [the day's peak](the-beat.md) and one of each fleet.

| records a CPU-second, and delivery p99 | leaders | told at once |
|---|---|---|
| peak | 37,900, 38,100, 37,600; 34 ms | 35,700, 37,100, 35,900; 34 to 35 ms |
| fleet-16 at 200,000 a second | 60,800; 32 ms | 58,300; 48 ms |
| fleet-256 at 100,000 | 38,500; 29 ms | 38,000; 31 ms |
