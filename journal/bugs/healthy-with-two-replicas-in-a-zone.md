# The cluster called itself healthy with two replicas in one zone

**Found by** the audit's `lost-zones`, seed 9001, on `08b1ec6`. Writes waited 7 s. No record was wrong.

A partition was split while one zone of three was down, so its child had two replicas in another. The zone came back, `status` said healthy, and two seconds later the audit killed the
crowded zone. The child had no majority until that zone returned. It would have rolled, but only once the returning nodes had been up for 3 s.

Operators are told that `healthy` means that it is safe to stop more. Rolling sooner would only shorten the window. So `status` now names a partition whose replicas share a zone
while another zone has a fit node. That is the roll's own test without the wait, so it always clears. No decision rests on `status`.

Earlier runs probably passed because their random reshards replaced such partitions in time.
