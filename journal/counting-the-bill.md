# Counting the bill: readings, and bytes across zones

## The problem

The benchmark sent random values, and counted bytes without asking where they went. But most of the main job's cost is traffic between zones, and real readings
compress to a third. Neither could be improved without being measured.

## Whose socket is it?

The kernel counts each socket's bytes, but on one machine all ends have the same address. A connection's accepted end is known by its port. The dialled end was the question.

| option | why not |
|---|---|
| one zone for each worker process | a small run has one worker of each role, and more workers would change the load that old figures were taken under |
| a loopback address for each zone | a socket that is bound before it connects takes a port for itself, and 50,000 clients would run out |
| counters in the client library | the thing measured would be keeping its own score |
| **the library shows each socket to a callback, and the worker reports its cookie and zone** | chosen. A node's dialled ends are found among its descriptors, only when an unknown one appears |

A reader's zone must not follow from its number alone. Ranges and leaders are both dealt out in turn, so `number % 3` could put every reader beside its leader, or none.
Each run of three has one in each zone, from a seeded start.

The size of a partition's object was first added to `describe`'s answer. That answer turned out to be stored, among the map's remembered answers, so the benchmark lists the store instead.

## The first figures

`day-readings.toml` crosses 6.2 to 6.3 bytes for each saved, where arithmetic on its hops had given 6.3. `numbered-ramp.toml` writes 12.4 bytes to disk for each saved, which we have not traced.
Commit 0e689630 is the first that can play readings, and its nodes do the same work as cec5bfce's.
