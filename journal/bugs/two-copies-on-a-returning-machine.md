# A machine that came back was given second copies of its own files

**Found by** the audit's `shared-machines`, seed 720, in one run of two. Tests: `closed_loop/repair.rs`.

A machine with two nodes had been down for 36 s, so its sealed files were due to move, and had nowhere to go. One of its nodes
reported a moment before the other. The controller made it a fourth holder of the other's files.

That only wasted copies. But reading the code showed worse, and a test confirmed it. A move ends when any three holders have the
file. With another machine down just then, two of the three were on one machine, and the holder that was down was dropped for good.

**Fix.** A node that has been up for less than 3 s is given no file that its machine holds. And two holders on one machine
count as one when a move ends.

A node that is dead for good still hands its files to another on its machine, so `describe` lists both while that move lasts.
