//! What a restore has done with the records that follow a sealed partition which the store lacks.
//!
//! It cannot be taken back. So an empty object says which it was, and a repeat that asks for the other is refused.

use bytes::Bytes;
use tidelog_protocol::ClusterId;
use tidelog_protocol::wire::AfterGaps;

use crate::{Bucket, Error};

const FOLDER: &str = "restored-with";

fn name(cluster: ClusterId, keeps: bool) -> String {
    format!("{FOLDER}/{cluster}-{}", if keeps { "gaps" } else { "prefixes" })
}

/// Comes before the claim. An earlier try may have chosen otherwise.
pub(crate) async fn note(bucket: &dyn Bucket, cluster: ClusterId, choice: AfterGaps) -> Result<(), Error> {
    let keeps = choice == AfterGaps::Keep;
    if bucket.list_all(FOLDER).await?.contains(&name(cluster, !keeps)) {
        bucket.delete(vec![name(cluster, !keeps)]).await?;
    }
    match bucket.create(&name(cluster, keeps), Bytes::new()).await {
        Err(Error::Taken(_)) => Ok(()),
        created => created,
    }
}

/// Fails if `cluster` has been restored with the other choice.
pub(crate) async fn check(bucket: &dyn Bucket, cluster: ClusterId, choice: AfterGaps) -> Result<(), Error> {
    let keeps = choice == AfterGaps::Keep;
    if choice == AfterGaps::Refuse || !bucket.list_all(FOLDER).await?.contains(&name(cluster, !keeps)) {
        return Ok(());
    }
    let flag = if keeps { "--drop-after-gaps" } else { "--accept-gaps" };
    Err(Error::Failed(format!(
        "these nodes have been restored from it with {flag}, and that cannot be taken back. Give the same, or neither"
    )))
}
