# Reading a little: one header, and a key's latest records

## The problem

An alerting service wants one record in a thousand, and had to be sent them all. A map wants a van's last position, and had to read the van's whole history.

## A header

A subscription's sieve has a digest of the name and of the value. The node leaves out what lacks them, and the reader checks the bytes, so a collision costs only traffic.

| option | |
|---|---|
| An index of headers in blocks and objects | The nodes would read less. But every write would pay, and headers such as trace ids are all different |
| **Look at each record** | Chosen. Only such a reader pays. It gets pages where others get slices of blocks, so following a topic costs the node a walk of each block for each such reader |

Markers have no headers, so they are left out, and the reader asks the ledger, as a reader of one key does. A search for a time does not use the header, since each probe would read on to the next match.
A read quota counts what is sent, so it does not limit what such a reader makes a node read. Its reads take turns with the others'.
A group does not store the header. Its members must agree, as they must on what their code ignores.

## The latest

| option | |
|---|---|
| Keep each key's last record in the key table | One lookup. But only numbered keys are there, it would give one record, and every write would pay |
| Read the lineage backwards | Blocks, objects and the screening of transactions all go forwards. It would be a second reader to keep right |
| **Read to the end from 4 s ago, then from 16 times as long ago, until there are enough** | Chosen. It is the ordinary reader, so reshards, compaction, restores and aborts need nothing new |

A van that has been silent for a month takes six reads. A span that reaches back before the stream was made reads from the start.
