# Later copies of most voters stopped the metadata group

**Found by** a tester of backups, at 5b261459. 207af5da does the same.

**How it showed.** Five nodes were backed up in turn, put back with `--restored`, and told to give up their lost writes. Three voters were then started together on copies of their latest folders.
All three stopped with `Metadata has forked`, and again at each start: 3 runs of 3. One such node alone was repaired, and a backup of one instant passed 4 runs.

**Cause.** Not traced. Their logs suggest that they go on by themselves as moved folders, though two nodes of the agreed history are up.

**Open,** with no test in the project yet.
