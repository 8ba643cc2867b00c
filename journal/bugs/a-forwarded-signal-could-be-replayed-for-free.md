# A forwarded signal could be sent again for free

**Found by** reading. Any client that has carried a reshard's signal across a cut can send it again, and a node answers each with the map's changes since, up to 4 MB. No allowance counted that.

**How it showed.** With forged frames on an open cluster, and 300 rolls behind them, a node went from under 60 MB to 355, and a write took 0.3 to 0.4 s.

**Fix.** A node sends such changes at 8 MB a second at most. A signal that needs them comes again. The same flood now leaves it at 58 MB, and a write at under 0.1 s.

**Test.** `a_signal_that_is_sent_again_and_again_is_answered_at_a_bounded_rate`.

**Cost.** Such a flood can delay the changes that another client would carry across a cut.

**Floods of lineage calls were tried too,** from one credential on 1, 40 and 250 connections. Another's writes took under 50 ms, and a new reader up to 3.5 s, since those calls share one queue. That was left.
