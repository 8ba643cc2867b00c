//! Changing some of a stream's settings, without undoing a change that is made at the same time.
//!
//! From [`Version::SAFEGUARDS`] on, a change says what it was made from, and the map compares. An older cluster cannot be told
//! that. But it gives all requests under one nonce the first one's answer. So changes from the same settings take *turns*, each of
//! which has a nonce that all can work out. One claims a turn with settings that are refused in words which name its own nonce.
//! The first to claim it makes its change under that. Any other first uses that nonce up, so that a paused winner holds up nobody.

use rand::Rng;
use tidelog_protocol::timing::RETRY;
use tidelog_protocol::wire::{AdminChange, AdminResponse, Amendment, Nonce, Refusal};
use tidelog_protocol::{Autoscale, HashFunction, Stream, StreamSettings, Version, codec};

use crate::client::fresh_random;
use crate::{Admin, Error};

/// An answer that names nobody may be remembered from another's claim. After so many, it is the caller's own.
const MOST_ODD_ANSWERS: usize = 16;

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

    /// The same, in the first free turn of the settings that were `read`. They may have been these before.
    async fn contend(&self, read: &Stream, to: StreamSettings) -> Result<Option<Stream>, Error> {
        to.check()?;
        let (mut turn, mut odd_answers) = (0u64, 0);
        loop {
            let ours = Nonce(fresh_random().random::<u64>() | 1 << 63);
            let seed = codec::encode(&(read.id, read.created_at, &read.settings, turn));
            let claimed = self.once(Nonce(HashFunction::Xxh3.hash(&seed).0)).change(claim(read, ours)).await;
            match claimant(&claimed) {
                Some(winner) if winner == ours => {
                    let made = self
                        .once(ours)
                        .change(AdminChange::ConfigureStream(read.name.clone(), to.clone()))
                        .await;
                    if claimant(&made).is_none() && made != Ok(AdminResponse::Outdated) {
                        return made.map(|_| None);
                    }
                    let pause = RETRY.mul_f64(fresh_random().random_range(0.0..4.0));
                    tokio::time::sleep(pause).await;
                }
                Some(winner) => {
                    // Only the map's own answers show that the nonce is used up.
                    if let Err(error @ (Error::TimedOut { .. } | Error::Refused(Refusal::Denied(_)))) =
                        self.once(winner).change(claim(read, ours)).await
                    {
                        return Err(error);
                    }
                }
                None if odd_answers < MOST_ODD_ANSWERS
                    && matches!(claimed, Ok(_) | Err(Error::Refused(_))) =>
                {
                    odd_answers += 1
                }
                None => return Err(claimed.err().unwrap_or(Error::Protocol)),
            }
            let now = self.read_again(read).await?;
            if now.settings != read.settings {
                return Ok(Some(now));
            }
            turn += 1;
        }
    }

    async fn read_again(&self, read: &Stream) -> Result<Stream, Error> {
        let now = self.stream_afresh(&read.name).await?;
        if now.id == read.id { Ok(now) } else { Err(Refusal::UnknownStream(now.name).into()) }
    }
}

/// Every release refuses it, and says what its bounds were. It takes the same right as a real change.
fn claim(read: &Stream, Nonce(ours): Nonce) -> AdminChange {
    let (min, max, merge_delay) = ((ours >> 32) as u32, ours as u32, Autoscale::MIN_MERGE_DELAY);
    let autoscale = Some(Autoscale { min, max, records_per_s: None, bytes_per_s: None, merge_delay });
    AdminChange::ConfigureStream(read.name.clone(), StreamSettings { autoscale, ..read.settings.clone() })
}

/// Whose [`claim`] this answers, if anybody's.
fn claimant(answer: &Result<AdminResponse, Error>) -> Option<Nonce> {
    let Err(Error::Refused(Refusal::Invalid(why))) = answer else { return None };
    let (min, max) = why.rsplit_once(", not ")?.1.split_once("..")?;
    Some(Nonce(min.parse::<u64>().ok()? << 32 | max.parse::<u64>().ok()?))
}
