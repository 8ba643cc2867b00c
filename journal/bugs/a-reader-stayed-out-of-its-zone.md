# A reader stayed out of its zone for a minute

**Found by** an independent record of clients' requests. Release 0.3 has it too. It is open, and no fix was tried.

**How it showed.** After its zone's node was paused or cut off for 4 s, a native reader read from another zone for 64 to 67 s, in three runs of three. After a kill it was back in ten. Nothing waited or was lost.

**Cause,** from reading. The node seems to call itself slow for a moment around the fault, and a client shuns a slow node for a minute.
