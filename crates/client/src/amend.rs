//! Changing some of a stream's settings, without undoing a change that is made at the same time.
//!
//! From [`Version::SAFEGUARDS`] on, a change says what it was made from, and the map compares. An older cluster cannot be told
//! that. But it makes only one change under each nonce. So all changes from the same settings take turns at the same nonces, and
//! each reads back whether it was the one.

use tidelog_protocol::wire::{AdminChange, AdminResponse, Amendment, Nonce, Refusal};
use tidelog_protocol::{HashFunction, Stream, StreamSettings, Version, codec};

use crate::{Admin, Error};

/// A refusal is remembered under its nonce too, and may be another's. After so many, it is likely to be the caller's own.
const MOST_REFUSALS: usize = 16;

impl Admin {
    /// Changes some of a stream's settings, and keeps the others. If somebody else changes any meanwhile, `edit` is run
    /// again on theirs. Below [`Version::SAFEGUARDS`] that does not hold if either is of release 0.2, or is made [`once`](Self::once).
    pub async fn amend_stream<E: From<Error>>(
        &self,
        name: &str,
        mut edit: impl FnMut(StreamSettings) -> Result<StreamSettings, E>,
    ) -> Result<(), E> {
        let can_compare = self.has_reached(Version::SAFEGUARDS).await?;
        let (mut nonce, mut read) = (self.nonce(), self.stream_afresh(name).await?);
        loop {
            let to = edit(read.settings.clone())?;
            let later = if can_compare || self.nonce.is_some() {
                let (stream, from) = (read.id, read.settings.clone());
                let change = match can_compare {
                    true => AdminChange::AmendStream(name.into(), Box::new(Amendment { stream, from, to })),
                    false => AdminChange::ConfigureStream(name.into(), to),
                };
                self.attempt(nonce, change, &read).await?
            } else {
                self.contend(&read, to).await?
            };
            // It goes round again only when another change has succeeded.
            let Some(later) = later else { return Ok(()) };
            (read, nonce.0) = (later, nonce.0.wrapping_add(1));
        }
    }

    /// It gives the stream as it is now, if the change was outdated.
    async fn attempt(
        &self,
        nonce: Nonce,
        change: AdminChange,
        read: &Stream,
    ) -> Result<Option<Stream>, Error> {
        match self.once(nonce).change(change).await? {
            AdminResponse::Outdated => self.read_again(read).await.map(Some),
            _ => Ok(None),
        }
    }

    /// The same, under the nonces of the settings that were `read`. They may have been these before, and have used the first few.
    async fn contend(&self, read: &Stream, to: StreamSettings) -> Result<Option<Stream>, Error> {
        to.check()?;
        let change = || AdminChange::ConfigureStream(read.name.clone(), to.clone());
        let mut refusals = 0;
        for turn in 0u64.. {
            let seed = codec::encode(&(read.id, read.created_at, &read.settings, turn));
            match self.once(Nonce(HashFunction::Xxh3.hash(&seed).0)).change(change()).await {
                Err(Error::Refused(_)) => refusals += 1,
                other => _ = other?,
            }
            let now = self.read_again(read).await?;
            if now.settings == to && (refusals == 0 || to != read.settings) {
                return Ok(None);
            } else if now.settings != read.settings {
                return Ok(Some(now));
            } else if refusals >= if to.replicas == read.settings.replicas { MOST_REFUSALS } else { 1 } {
                break;
            }
        }
        // Only a nonce of its own gives an answer that is surely its own.
        self.attempt(self.nonce(), change(), read).await
    }

    async fn read_again(&self, read: &Stream) -> Result<Stream, Error> {
        let now = self.stream_afresh(&read.name).await?;
        if now.id == read.id { Ok(now) } else { Err(Refusal::UnknownStream(now.name).into()) }
    }
}
