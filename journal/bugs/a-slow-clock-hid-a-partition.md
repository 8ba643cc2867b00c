# One record from a slow clock hid its partition from `--from`

**Found by** an independent test of exports, on release 0.3.0.

**How it showed.** A leader's clock was an hour slow for a partition's last record. A trip, an export and a group's reset then got none of its hundred rightly dated records, and exited with 0.

**Cause.** A search by time goes by the date of a partition's last record, and then bisects. But each leader gave records its own clock, so dates could fall. A fast clock likewise ended `--until` too soon.

**Fix.** [Dates never fall within a partition](../../crates/replica/src/appender/dates.rs), nor across a reshard if clocks differ by 10 s at most. A leader whose dates are further ahead of its clock asks for a roll.
A search for an end passes any partition that was sealed before its time by the median clock, however its records are dated.

| option | why not |
|---|---|
| never let dates fall, and no more | One record from a clock in 2099 would misdate all that follow it |
| keep each partition's and each block's latest date | Two formats change, and a partition still could not be bisected |
| date records by the median clock | Only the controller has it, and writes must not need that. [Later](wrong-clocks-spoiled-spans-of-time.md#the-second-design) nodes came to use its last word |
| a flag of its own for the roll | A leader's report could have it only from version 5. It uses the one for a crowded table of producers |

**Tests.** `a_slow_clock_dates_no_record_before_the_last` and `a_fast_clock_misdates_later_records_only_until_a_roll`.

**Cost.** One roll whenever a partition's clock goes back by over 10 s. Until then its records keep the later date. `--until` also lists the sealed partitions.

**Left.** Records that an earlier release has dated stay as they are. A slow clock's own records are misdated by as much, if they begin a partition.
