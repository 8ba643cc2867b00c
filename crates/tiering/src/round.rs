//! A *round*: the requests by which a metadata leader adds to the [chain](crate::catalogue), or finds that it may not.

use std::sync::Arc;

use tidelog_control::{Map, Superseded};
use tidelog_protocol::wire::{Bootstrap, Restored};
use tidelog_protocol::{ClusterId, marks};

use crate::catalogue::{self, Shards, merge};
use crate::shipping::{Base, Manifest, TailId};
use crate::{Bucket, Catalogue, Error, Name, record};

/// A catalogue of this leader's own.
pub(crate) struct Written {
    pub number: u64,
    pub heading: Vec<u8>,
    pub map: Map,
    pub map_bytes: usize,
    pub shards: Shards,
    pub manifest: Manifest,
    /// Its cut is not ragged.
    pub is_whole: bool,
    pub has_silent_shards: bool,
    pub restored: Option<Restored>,
    /// It follows a claim, so the store may have been emptied of what the map names.
    pub begins_a_chain: bool,
    pub lacks_versions: bool,
}

pub(crate) enum Round {
    /// This is the newest catalogue.
    Written(Arc<Written>),
    /// The newest is not one that this leader wrote.
    Overtaken,
    /// The newest is another cluster's, or is not in this leader's past. A leader that has merely been deposed finds
    /// that too, but can commit nothing.
    Replaced(ClusterId),
    /// The newest is not in this leader's past, and an operator wants it superseded.
    ToSupersede(Superseded),
    /// The cluster has no map yet, and is to begin with this.
    FirstMap(Box<Map>),
}

/// A catalogue that is yet to be written.
pub(crate) struct Draft {
    pub catalogue: Catalogue,
    /// The one whose manifest its own goes on from. Without that it has shipped nothing, and takes over the logs that it finds.
    pub base: Option<Base>,
    /// The name for a folio, if one is due.
    pub folio: Option<TailId>,
}

/// The newest catalogue's logs, if `map` follows from it. Only then may its owner write tails.
pub(crate) async fn survey(
    bucket: &dyn Bucket,
    cluster: ClusterId,
    map: &Map,
) -> Result<Option<(Base, Manifest)>, Error> {
    let (number, theirs) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    if theirs.cluster != cluster {
        return Ok(None);
    }
    let their_map = theirs.map()?;
    let is_ours = map.follows(&their_map) && !map.supersedes(&their_map);
    Ok(is_ours.then(|| (Base { number, heading: theirs.heading() }, theirs.manifest)))
}

/// Writes `draft`. Without one, it only sees whether `ours` is still the newest.
pub(crate) async fn write(
    bucket: &dyn Bucket,
    ours: Option<Arc<Written>>,
    draft: Option<Draft>,
) -> Result<Round, Error> {
    let newest = *catalogue::numbers(bucket).await?.last().ok_or_else(catalogue::none_found)?;
    let ours = match ours.filter(|ours| ours.number == newest) {
        Some(ours) if record::begins_with(bucket, Name::Catalogue(newest), &ours.heading).await? => {
            Some(ours)
        }
        _ => None,
    };
    let Some(Draft { catalogue: mut draft, base, folio }) = draft else {
        return Ok(ours.map_or(Round::Overtaken, Round::Written));
    };
    let (map, mut begins_a_chain) = (draft.map()?, false);
    let (heading, carried) = if let Some(ours) = ours {
        draft.restored = ours.restored.clone();
        (ours.heading.clone(), base.is_none().then(|| ours.manifest.outdated()))
    } else {
        let theirs = Catalogue::read(bucket, newest).await?;
        if theirs.cluster != draft.cluster {
            return Ok(Round::Replaced(theirs.cluster));
        }
        let (their_map, heading, mut carried) = (theirs.map()?, theirs.heading(), None);
        if map.supersedes(&their_map) {
            marks::reached("a cluster took its store over");
            theirs.keep_as_superseded(bucket, newest).await?;
            begins_a_chain = true;
        } else if map.follows(&their_map) {
            merge(&mut draft.shards, theirs.shards);
            begins_a_chain = theirs.map_index == 0;
            carried = base.is_none().then(|| theirs.manifest.outdated());
        } else if map.is_taking_over() {
            return Ok(Round::ToSupersede((&their_map).into()));
        } else {
            // Its writer may have deleted objects that this map names, and archived others that it does not.
            marks::reached("a leader's map did not follow from the catalogue");
            return Ok(Round::Replaced(theirs.cluster));
        }
        draft.restored = theirs.restored;
        (heading, carried)
    };
    // Whoever has written since may have swept the tails that it names.
    if base.is_some_and(|base| base != Base { number: newest, heading }) {
        marks::reached("a cut was overtaken");
        return Ok(Round::Overtaken);
    }
    draft.manifest = carried.unwrap_or(draft.manifest);
    if let Some(folio) = folio {
        draft.manifest.write_folio(bucket, folio).await?;
    }
    let number = match draft.append(bucket, newest).await {
        Err(Error::Taken(_)) => return Ok(Round::Overtaken),
        appended => appended?,
    };
    Ok(Round::Written(Arc::new(Written {
        number,
        heading: draft.heading(),
        map,
        map_bytes: draft.map.len(),
        is_whole: draft.is_whole(),
        shards: draft.shards,
        manifest: draft.manifest,
        has_silent_shards: !draft.silent_shards.is_empty(),
        restored: draft.restored,
        begins_a_chain,
        lacks_versions: bucket.lacks_versions(),
    })))
}

/// Sees whether the store has gone on without `map`, and changes nothing there.
pub(crate) async fn look(bucket: &dyn Bucket, cluster: ClusterId, map: &Map) -> Result<Round, Error> {
    let (_, theirs) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    let their_map = theirs.map()?;
    let is_ours = theirs.cluster == cluster && (map.follows(&their_map) || map.supersedes(&their_map));
    Ok(if is_ours { Round::Overtaken } else { Round::Replaced(theirs.cluster) })
}

pub(crate) async fn first_map(bucket: &dyn Bucket, ours: &Bootstrap) -> Result<Round, Error> {
    let (_, claim) = Catalogue::newest(bucket).await?.ok_or_else(catalogue::none_found)?;
    match claim.map()? {
        map if map.bootstrap().is_some_and(|it| it.is_of_same_cluster(ours)) => {
            Ok(Round::FirstMap(Box::new(map)))
        }
        _ => Err(Error::Failed(format!("cluster {} has taken it over", claim.cluster))),
    }
}
