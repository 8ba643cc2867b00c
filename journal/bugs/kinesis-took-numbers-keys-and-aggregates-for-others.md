# Kinesis accepted another cluster's checkpoint, and hid keys and aggregated records

- **Another cluster's sequence number was accepted, and skipped records.** A review of bfbccf96 found it. Partitions' ids begin at 1 in every cluster, and a number had nothing else.
  It now ends in eight digits of the cluster's mark, which a stream's id has from version 3 on. `test_another_clusters_sequence_number_is_refused` shows it.
  Numbers without a mark are still accepted, so that checkpoints stay good. A record that bfbccf96 numbered now has a longer and so a higher number.
- **The KCL dropped most records of an aggregate, on a stream that does not hash with MD5,** unless the KPL had sent it. A tester found it. The KCL drops records whose MD5 is outside their shard.
  On such a stream anyone's aggregate is now unpacked. `test_anyones_aggregate_is_unpacked` shows it. [So it now is on any stream](the-kcl-dropped-records-of-whole-aggregates.md). Aggregates that are stored already, or that a native client writes, stay whole.
- **Two native keys that are not UTF-8 could be read as one.** The documents admitted it. Each byte at fault now shows in hex, after U+FFFD. `keys_that_are_not_text_stay_apart` shows it.
  Only a valid key that spells such an escape out can still look like one.
