# The dashboard keeps the lineage in the browser

## The problem

The picture needs every partition there has been, and must move as they split and merge. The one way to get that was
`describe --lineage`, which has the metadata group's leader list them all. After a month that is over 20,000 partitions,
and one forgotten browser tab would ask for them every second.

## Options

- **The readers' lineage call**, which any node answers from its own map. It has no dates, leaves out empty partitions,
  and pages by id. Ids are given when a reshard is planned, so "all above the last id that I saw" misses a slow one.
- **Keep the lineage in the node's dashboard, and push changes.** A second copy of the map in every node that has been
  looked at, and a connection held for each tab.
- **Page by the order of seals, and let the browser keep the result.** Chosen, and the only one built. That order only
  grows at one end and expires at the other, so the last seal seen is a complete cursor.

Load is known only to the controller, so open partitions are still listed there. Viewers share that answer, and it is
kept for a second for each 1,024 partitions. A group's lag used to take the whole lineage too. It now takes only what the
group has yet to read, from the node's map.

## Waits

Percentiles from several nodes cannot be combined, so each report carries the counts of its node's histogram since the
last one. One wait is taken for each log entry, not for each record, which keeps it off the cost of a record. It is the
wait of the entry's oldest batch, so it errs high.

## What was seen

A real cluster of three nodes, with 4,096 open partitions of one replica, 4,827 sealed and 501 deep. It was a debug build
on a busy machine, so the times are rough.

| | |
|---|---|
| requests a second at the metadata group: no page, one page, five pages | 6.0, 9.0, 8.9 |
| from opening the page to the whole picture | 1.1 to 1.8 s |
| a redraw, in headless Chromium | 27 ms |

At that size seven partitions share a pixel. They are drawn coolest first, so that one hot partition still shows.

Later, a release build on five nodes had 4,096 open partitions of three replicas, 5,556 sealed and 501 deep. The whole
picture came in 0.7 s, in one try on a busy machine. A long chain was scrolled just short of its end, which hid the key's present
partition. That is fixed.

The first screenshots showed two mistakes. The demo's noon kill struck the node that served the dashboard, just when there
was most to see, so it now strikes the last node. And idle partitions were nearly the colour of the page.

## A key's records

The page wants a key's newest records, and a log is read forwards. Searching backwards through wider and wider spans of time would cost a seek for each,
and would read a busy key's whole span at once. So the page reads forwards from the left edge of its chart, and keeps the last 100. Each answer is one plain reader
with the viewer's credential, which stops after 256 KiB or 2 s and returns its checkpoint. The node keeps nothing between requests, and needs no access rules of its own.
The price is that a key which takes more than about 1 MB a second is never caught up with. The page says so.

In the first screenshot the demo's values, which are random bytes, were rows of replacement characters. They are now shown in hex.
