# Copying and mending are one thing

## The problem

Sealed files must be copied to new holders, and damaged ones mended, over links that lose and repeat messages. A
Jepsen test of TigerBeetle showed the hard case: every replica is damaged, each in a different place.

## Options

- **Copy the whole file again when any of it is bad.** Simple, but it moves 1 GiB for one bit, and fails when no
  holder is intact.
- **A push protocol with sessions for copies, and a second one for mending.** Two sets of retries to get right.
- **Treat a copy as the mending of an empty file.** Chosen, and the only one built.

A repair gets the footer, then checks the file region by region and asks some holder for what fails. Holders keep no
state and check nothing. An answer names its question by position, so a late or doubled one is as good as any. A
copy that was put off goes on where it stopped, because the regions that it has pass the check.

## Damage on every replica

Taking each good piece from whoever has it is enough for large files. But most sealed files are small, and then the
footer or the only bucket is much of the file, so three flipped bits often fall in the same piece. A majority vote on
each byte needs three copies. Instead we look at where two copies differ, and try the start of one with the end of the
other until the checksum matches. That mends any piece with one run of damage on each side. The test puts the three
flips within eight bytes of each other.

Damage to the same bytes on every replica is not mended. The file stays listed as lacking, its other chunks are still
served, and the repair is tried every few seconds. It does not get past that place to mend any later damage.

## How fast to scrub

An idle node should use under 0.5% of a core, and a small cluster should be whole within 30 s of a damaged node's
return. No one rate does both. So a start checks 512 MiB at once, and after that the rate is 2 MiB a second, with
each file counted as at least 256 KiB. These figures are reasoned, not measured. At that rate a round of 1 TB takes
six days, and until then the cluster may call itself healthy with damage that nobody has read.

That was not enough: see [healthy with damaged files](bugs/healthy-with-damaged-files.md), which replaced the burst.
