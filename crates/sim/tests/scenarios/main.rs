//! Scripted runs of the simulator: each one stages a race or a fault that is known to be dangerous.
//!
//! A scenario is a few lines against a [`script::Stage`]. Every promise is checked all the while, and at
//! the end everything is healed and read back. `docs/counterexamples.md` says what each is about.
//!
//! To watch one: `TRACE=info cargo test -p tidelog-sim --test scenarios NAME -- --nocapture`.
//! To play each on more seeds, set `TAKES=100`.

mod addresses;
mod backups;
mod bad_disks;
mod balance;
mod batching;
mod bucket_replicas;
mod busy_disks;
mod clocks;
mod clones;
mod consent;
mod coverage;
mod crashes;
mod cuts;
mod damage;
mod deletions;
mod doubt;
mod doubt_left;
mod drains;
mod emptied_stores;
mod far_zones;
mod fewer_replicas;
mod first_node;
mod first_readings;
mod five_replicas;
mod floods;
mod forced_seals;
mod foreign_files;
mod forks;
mod full_disks;
mod gaps;
mod given_up_history;
mod giving_up;
mod giving_up_late;
mod groups;
mod health;
mod heirs;
mod histories;
mod kafka_groups;
mod kafka_producers;
mod key_tables;
mod large;
mod large_map;
mod last_copies;
mod late_nodes;
mod late_signals;
mod lifelines;
mod links;
mod lost_holders;
mod lost_tables;
mod lost_tables_and_faults;
mod memberships;
mod memory;
mod missing_pages;
mod object_store;
mod other_stores;
mod overtaking;
mod producers;
mod readers;
mod receipts;
mod relays;
mod restores;
mod salvage;
mod script;
mod sealing;
mod settings;
mod sides;
mod slowness;
mod starving;
mod store_disputes;
mod store_faults;
mod thin_holders;
mod thin_links;
mod topics;
mod untimely_give_ups;
mod upgrades;
mod votes_and_zones;
mod waiting_heirs;
mod witnesses;
mod writes;
mod zones;
