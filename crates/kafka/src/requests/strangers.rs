//! Turning away a client that means another cluster, as when a broker's address has been given to one of ours (KIP-1242).

use bytes::Bytes;
use kafka_protocol::messages::ApiVersionsRequest;
use tidelog_protocol::wire::Forebear;
use tidelog_protocol::{Brokers, ClusterId};

use crate::Standing;
use crate::context::brokers_once_joined;
use crate::wire::Label;

const FIRST_WITH_A_CLUSTER: i16 = 5;

/// Whether an ApiVersions names a cluster that is neither this one nor one that it has replaced by a real restore.
/// The broker's id that comes with it is not checked: a node that is down is shown at another's address.
pub(super) async fn means_another_cluster(
    label: Label,
    frame: &Bytes,
    node: &dyn Standing,
) -> anyhow::Result<bool> {
    if label.version < FIRST_WITH_A_CLUSTER {
        return Ok(false);
    }
    let Some(meant) = label.decode::<ApiVersionsRequest>(frame)?.request.cluster_id else { return Ok(false) };
    let Brokers { cluster, forebears, .. } = brokers_once_joined(node).await;
    Ok(!answers_to(&meant, cluster, &forebears))
}

fn answers_to(meant: &str, own: ClusterId, forebears: &[Forebear]) -> bool {
    let replaced = forebears.iter().filter(|it| it.is_replaced).map(|it| it.cluster);
    replaced.chain([own]).any(|it| it.to_string() == meant)
}

#[test]
fn a_cluster_answers_to_its_own_id_and_to_those_that_it_has_replaced() {
    let forebears =
        [(1, false), (2, true)].map(|(id, is_replaced)| Forebear { cluster: ClusterId(id), is_replaced });
    let answers =
        [1, 2, 3, 4].map(|meant| answers_to(&ClusterId(meant).to_string(), ClusterId(3), &forebears));
    assert_eq!(answers, [false, true, true, false]);
}
