# A starved node did not say so

**Found by** the audit's `all-starved`, seed 9001, on `cf47504`. Every node ran for 5 ms in each 400, and for 20 s none showed `tidelog_strained`. Nothing else was wrong.

The gauge showed only that a turn had taken too long. A node that is frozen between its turns has quick ones, so earlier runs had passed because some freeze happened to fall inside a
turn. The controller already knew better: it also counts a node that is usually 100 ms late for its own timers. The gauge now does the same, and no decision has changed.
