//! Changing some of a stream's settings, without undoing a change that is made at the same time.
//!
//! A change says what it was made from, and the map compares. It also names the stream's *revision*, which only an answer can
//! have told it. So one that comes late does nothing, even if the settings have been set back.

use rand::Rng;
use tidelog_protocol::wire::{AdminChange, AdminResponse, Amendment, Nonce, Refusal};
use tidelog_protocol::{Stream, StreamSettings};

use crate::client::fresh_random;
use crate::{Admin, Error};

impl Admin {
    /// Changes some of a stream's settings, and keeps the others. If somebody else changes any meanwhile, `edit` is run
    /// again on theirs.
    pub async fn amend_stream<E: From<Error>>(
        &self,
        name: &str,
        mut edit: impl FnMut(StreamSettings) -> Result<StreamSettings, E>,
    ) -> Result<(), E> {
        let mut nonce = self.nonce.unwrap_or_else(|| Nonce(fresh_random().random::<u64>() | 1 << 63));
        let mut read = self.stream_afresh(name).await?;
        let mut revision = 0;
        // No nonce is passed over unused, so every try at one call comes to the same ones.
        loop {
            let to = edit(read.settings.clone())?;
            let amendment = Box::new(Amendment { stream: read.id, from: read.settings.clone(), to });
            let change = AdminChange::AmendRevision(name.into(), amendment, revision);
            match self.once(nonce).change(change).await {
                Ok(AdminResponse::Revision(current)) => revision = current,
                answer if Self::was_overtaken(&answer) => {}
                answer => return Ok(answer.map(drop)?),
            }
            // Once it knows the revision, it goes round again only when another change has succeeded.
            (nonce.0, read) = (nonce.0.wrapping_add(1), self.read_again(&read).await?);
        }
    }

    /// Whether `answer` has an amendment go on with the nonce after its own, since another change came first.
    pub fn was_overtaken(answer: &Result<AdminResponse, Error>) -> bool {
        matches!(answer, Ok(AdminResponse::Outdated | AdminResponse::Revision(_)))
    }

    async fn read_again(&self, read: &Stream) -> Result<Stream, Error> {
        let now = self.stream_afresh(&read.name).await?;
        if now.id == read.id { Ok(now) } else { Err(Refusal::UnknownStream(now.name).into()) }
    }
}
