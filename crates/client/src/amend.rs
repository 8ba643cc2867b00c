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
    /// again on theirs. Below [`Version::SAFEGUARDS`] that does not hold if either is of release 0.2.
    pub async fn amend_stream<E: From<Error>>(
        &self,
        name: &str,
        mut edit: impl FnMut(StreamSettings) -> Result<StreamSettings, E>,
    ) -> Result<(), E> {
        let can_compare = self.has_reached(Version::SAFEGUARDS).await?;
        let mut nonce = self.nonce.unwrap_or_else(|| Nonce(fresh_random().random::<u64>() | 1 << 63));
        let mut read = self.stream_afresh(name).await?;
        loop {
            let to = edit(read.settings.clone())?;
            let later = if can_compare {
                let amendment = Amendment { stream: read.id, from: read.settings.clone(), to };
                let change = AdminChange::AmendStream(name.into(), Box::new(amendment));
                match self.attempt(&mut nonce, change).await? {
                    true => None,
                    false => Some(self.read_again(&read).await?),
                }
            } else {
                self.contend(&mut nonce, &read, to).await?
            };
            // It goes round again only when another change has succeeded.
            let Some(later) = later else { return Ok(()) };
            read = later;
        }
    }

    /// Whether `answer` has an amendment go on with the nonce after its own, since another change came first.
    pub fn was_overtaken(answer: &Result<AdminResponse, Error>) -> bool {
        *answer == Ok(AdminResponse::Outdated) || claimant(answer).is_some()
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

    /// Makes it in the first free turn of the settings that were `read`, which may have been these before. If they change
    /// first, it gives the stream as it is now.
    async fn contend(
        &self,
        nonce: &mut Nonce,
        read: &Stream,
        to: StreamSettings,
    ) -> Result<Option<Stream>, Error> {
        to.check()?;
        let (mut turn, mut odd_answers) = (0u64, 0);
        loop {
            let ours = *nonce;
            let seed = codec::encode(&(read.id, read.created_at, &read.settings, turn));
            let claimed = self.once(Nonce(HashFunction::Xxh3.hash(&seed).0)).change(claim(read, ours)).await;
            match claimant(&claimed) {
                Some(winner) if winner == ours => {
                    if self
                        .attempt(nonce, AdminChange::ConfigureStream(read.name.clone(), to.clone()))
                        .await?
                    {
                        return Ok(None);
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

/// Every release refuses it, unless both halves of the nonce are tiny, and says what its bounds were. It takes the same right as a real change.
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
