//! Changing some of a stream's settings, without undoing a change that is made at the same time.
//!
//! A change says what it was made from, and the map compares.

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
        loop {
            let to = edit(read.settings.clone())?;
            let amendment = Amendment { stream: read.id, from: read.settings.clone(), to };
            if self.attempt(&mut nonce, AdminChange::AmendStream(name.into(), Box::new(amendment))).await? {
                return Ok(());
            }
            // It goes round again only when another change has succeeded.
            read = self.read_again(&read).await?;
        }
    }

    /// Whether `answer` has an amendment go on with the nonce after its own, since another change came first.
    pub fn was_overtaken(answer: &Result<AdminResponse, Error>) -> bool {
        *answer == Ok(AdminResponse::Outdated)
    }

    /// Whether the change is made. No nonce is passed over unused, so every try at one call comes to the same ones.
    async fn attempt(&self, nonce: &mut Nonce, change: AdminChange) -> Result<bool, Error> {
        let answer = self.once(*nonce).change(change).await;
        if !Self::was_overtaken(&answer) {
            return answer.map(|_| true);
        }
        nonce.0 = nonce.0.wrapping_add(1);
        Ok(false)
    }

    async fn read_again(&self, read: &Stream) -> Result<Stream, Error> {
        let now = self.stream_afresh(&read.name).await?;
        if now.id == read.id { Ok(now) } else { Err(Refusal::UnknownStream(now.name).into()) }
    }
}
