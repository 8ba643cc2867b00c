//! Runs the commands of docs/regions.md, as they are written there.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use crate::object_store::archiving;
use crate::support::{TestCluster, eventually};

/// The commands of one section, of which each call runs the next.
struct Steps<'a> {
    commands: std::vec::IntoIter<&'static str>,
    folder: &'a Path,
    variables: [(&'static str, String); 5],
}

impl<'a> Steps<'a> {
    fn of(heading: &str, store: &'a Path, old: &TestCluster, new: &TestCluster) -> Self {
        let mut sections = include_str!("../../../../docs/regions.md").split("\n## ");
        let lines = sections.find(|it| it.starts_with(heading)).expect("it has that section").lines();
        let commands = Vec::from_iter(lines.filter_map(|it| it.trim().strip_prefix("$ "))).into_iter();
        let dirs = Vec::from_iter(old.nodes().iter().map(|it| it.dir.display().to_string()));
        let variables = [
            ("OLD", old.addresses()),
            ("NEW", new.addresses()),
            ("STORE", format!("file://{}", store.display())),
            ("COPY", format!("file://{}", copy_of(store).display())),
            ("DIRS", dirs.join(" ")),
        ];
        Self { commands, folder: store.parent().unwrap(), variables }
    }

    #[track_caller]
    fn next(&mut self) -> String {
        let command = self.commands.next().expect("the page has another command");
        self.run(command)
    }

    #[track_caller]
    fn run(&self, command: &str) -> String {
        let line = command.replacen("tidelog", env!("CARGO_BIN_EXE_tidelog"), 1).replace(" vans", " s");
        let mut shell = Command::new("sh");
        let ran =
            shell.args(["-c", &line]).envs(self.variables.clone()).current_dir(self.folder).output().unwrap();
        assert!(ran.status.success(), "{command}: {}", String::from_utf8_lossy(&ran.stderr));
        String::from_utf8(ran.stdout).unwrap()
    }

    fn end(mut self) {
        assert_eq!(self.commands.next(), None, "this is not tested");
    }
}

fn copy_of(store: &Path) -> PathBuf {
    store.with_file_name("copy")
}

/// A cluster whose newest cut has the numbers below 10, its store, and empty nodes.
fn two_regions() -> (TestCluster, PathBuf, TestCluster) {
    let (old, store) = archiving(3, "");
    old.save_numbers(0..10);
    let mut new = TestCluster::planned(3);
    (0..3).for_each(|node| new.start(node).unwrap());
    std::thread::sleep(Duration::from_secs(15));
    let age = || old.tidelog("status --json").json()["object_store"]["cut_age_ms"].as_u64();
    eventually("a cut has them", || age().filter(|age| *age == 0));
    (old, store, new)
}

/// The nodes lose the store, do `unshipped`, and are killed.
fn lose_region(old: &mut TestCluster, store: &Path, unshipped: impl FnOnce(&TestCluster)) {
    let away = store.with_file_name("away");
    std::fs::rename(store, &away).unwrap();
    std::fs::write(store, "").unwrap();
    unshipped(old);
    old.kill_all().unwrap();
    std::fs::remove_file(store).unwrap();
    std::fs::rename(&away, store).unwrap();
}

fn lost_in_s(table: &str) -> Vec<&str> {
    table.lines().find(|it| it.starts_with("s ")).unwrap().split_whitespace().skip(1).collect()
}

#[test]
fn a_drill_has_the_open_partitions_records() {
    let (old, store, new) = two_regions();
    let mut steps = Steps::of("A drill", &store, &old, &new);
    eventually("it is copied", || {
        _ = std::fs::remove_dir_all(copy_of(&store));
        Command::new("cp")
            .arg("-a")
            .args([&store, &copy_of(&store)])
            .status()
            .unwrap()
            .success()
            .then_some(())
    });
    assert!(steps.next().contains("cut of"));
    assert_eq!(steps.next().lines().count(), 10);
    steps.end();
    old.save_numbers(10..11);
}

#[test]
fn a_lost_region_returns_with_what_the_cut_lacked() {
    let (mut old, store, new) = two_regions();
    lose_region(&mut old, &store, |old| {
        old.save_numbers(10..15);
        old.roll_all();
        old.save_numbers(15..20);
    });
    let after = format!("salvage {} --after file://{}", old.nodes()[0].dir.display(), store.display());
    crate::support::tidelog(&after).fails(1, "was not restored from");

    let mut steps = Steps::of("The region is lost", &store, &old, &new);
    assert!(steps.next().contains("cut of"));
    steps.next();
    steps.end();
    assert_eq!(new.read_numbers(None).0, Vec::from_iter(0..10));

    let mut steps = Steps::of("The region returns", &store, &old, &new);
    assert_eq!(lost_in_s(&steps.next()), ["10", "0", "0", "-"]);
    steps.next();
    steps.next();
    steps.end();
    assert_eq!(new.read_numbers(None).0, Vec::from_iter(0..20));
    crate::support::tidelog(&format!("{after} --stream t")).fails(1, "no stream `t`");
}

#[test]
fn a_partition_is_named_once_the_restored_clusters_retention_has_deleted_its_end() {
    let (mut old, store, new) = two_regions();
    lose_region(&mut old, &store, |old| old.save_numbers(10..15));
    Steps::of("The region is lost", &store, &old, &new).next();
    let steps = Steps::of("The region returns", &store, &old, &new);
    let count = || steps.run("tidelog salvage $DIRS --after $STORE");
    let at_first = count();
    assert_eq!(lost_in_s(&at_first), ["5", "0", "0", "-"]);

    new.tidelog("stream configure s --retention 1s").succeeds();
    let later = eventually("the catalogue no longer has it", || Some(count()).filter(|it| *it != at_first));
    assert!(later.lines().any(|it| it.starts_with("s ")), "it says that nothing is lost: {later}");
    assert_ne!(lost_in_s(&later)[3], "-");
}

#[test]
fn a_rescue_delivers_no_reading_that_was_only_kept() {
    let (mut old, store, new) = two_regions();
    lose_region(&mut old, &store, |old| {
        for (key_seq, value) in [(1, "a"), (2, "b"), (3, "c"), (2, "b"), (1, "stale")] {
            let line = serde_json::json!({"key": "unit-1", "key_seq": key_seq, "value": value});
            old.tidelog("produce s --json").input(format!("{line}\n")).succeeds();
        }
    });
    Steps::of("The region is lost", &store, &old, &new).next();
    let steps = Steps::of("The region returns", &store, &old, &new);
    let lost = steps.run("tidelog salvage $DIRS --after $STORE --stream s");
    let delivered = || {
        let lines = new.tidelog("consume s --key unit-1 --json --until-end").lines();
        Vec::from_iter(lines.iter().filter_map(|it| Some(it["value"].as_str()?.to_owned())))
    };

    let lines = Vec::from_iter(lost.split_inclusive('\n'));
    new.tidelog("produce s").input(lines[..4].concat()).succeeds();
    new.tidelog("produce s").input(lost.clone()).fails(1, "line 5 is refused: this reading was only kept");
    assert_eq!(delivered(), ["a", "b", "c"]);
    new.tidelog("produce s").input(lost.replace(r#","kept":true"#, "")).succeeds();
    assert_eq!(delivered(), ["a", "b", "c", "stale"]);
}

#[test]
fn a_planned_move_loses_nothing() {
    let (mut old, store, new) = two_regions();
    let mut steps = Steps::of("A planned move", &store, &old, &new);
    let status: serde_json::Value = serde_json::from_str(&steps.next()).unwrap();
    assert_eq!(status["object_store"]["cut_age_ms"], 0);
    (0..3).for_each(|node| old.stop(node).unwrap());
    assert!(steps.next().contains("cut of"));
    assert_eq!(lost_in_s(&steps.next()), ["0", "0", "0", "-"]);
    steps.end();
    assert_eq!(new.read_numbers(None).0, Vec::from_iter(0..10));
}
