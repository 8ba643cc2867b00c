//! A restore takes the object store from its cluster, and empty nodes honour only `admin.toml`.

use crate::support::secured::{file_of, issue, secured};
use crate::support::{TestCluster, eventually};

#[test]
fn a_revoked_administrator_restores_only_onto_nodes_that_were_started_for_it() {
    let mut old = secured(1);
    let url = format!("file://{}", old.folder().join("store").display());
    old.tidelog(&format!("init --object-store {url}")).succeeds();
    issue(&old, "ops", "--admin *");
    old.tidelog("credential revoke 0").succeeds();
    let (admin, ops) = (file_of(&old, "admin"), file_of(&old, "ops"));
    old.use_credentials(ops.clone());
    // Once a later record is archived, the catalogue has the revocation.
    old.tidelog("produce s").input("van 1\n").succeeds();
    old.reshard(&format!("roll s {}", old.open()[0]["id"]));
    eventually("it is archived", || {
        let description = old.tidelog("stream describe s --lineage --json").json();
        description["partitions"].as_array()?.iter().any(|it| it["archived"] == true).then_some(())
    });

    let mut new = TestCluster::planned(1);
    new.nodes_mut()[0].flags = old.nodes()[0].flags.clone();
    new.use_credentials(admin);
    new.start(0).unwrap();
    new.tidelog(&format!("init --restore {url}")).fails(1, "--allow-restore");

    old.kill_all().unwrap();
    new.stop(0).unwrap();
    new.nodes_mut()[0].flags.push("--allow-restore".into());
    new.start(0).unwrap();
    new.tidelog(&format!("init --restore {url}")).succeeds();
    new.use_credentials(ops);
    new.expect_healthy();
    assert_eq!(new.tidelog("consume s --until-end").succeeds(), "van\t1");
}
