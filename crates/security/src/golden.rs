//! Credentials outlive builds, so every build must derive the same ids and secrets.

use tidelog_golden::Formats;
use tidelog_protocol::{Versions, codec};

use crate::{ClusterKey, Proof, Secret};

#[test]
fn golden_formats() {
    let id = Secret([1; 32]).claims();
    let proof = Proof { id, secret: ClusterKey(Secret([2; 32])).secret_of(id) };
    Formats::default()
        .bytes("a client's proof", &codec::encode(&proof))
        .check("credentials", Versions::OF_THIS_BUILD.newest.0);
}
