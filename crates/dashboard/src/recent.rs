//! Answers that all viewers share for a while, so that a hundred open pages cost the cluster as much as one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde_json::{Value, json};
use tidelog_client::Error;
use tidelog_protocol::Timestamp;
use tokio::sync::Mutex;

const SHORTEST_LIFE: Duration = Duration::from_secs(1);
const LONGEST_LIFE: Duration = Duration::from_secs(30);

pub(crate) struct Recent<K, T>(Mutex<BTreeMap<K, Arc<Dated<T>>>>);

pub(crate) struct Dated<T> {
    pub value: T,
    taken_at: Timestamp,
    good_until: Instant,
}

impl<K: Ord, T> Recent<K, T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// A recent answer, or else that of `ask`, which also says for how many seconds it should do.
    pub async fn get(
        &self,
        key: K,
        ask: impl Future<Output = Result<(T, f64), Error>>,
    ) -> Result<Arc<Dated<T>>, Error> {
        // It is held while asking, so that those who come meanwhile wait for the same answer.
        let mut answers = self.0.lock().await;
        let asked_at = Instant::now();
        answers.retain(|_, answer| answer.good_until > asked_at);
        if let Some(answer) = answers.get(&key) {
            return Ok(answer.clone());
        }
        let (value, seconds) = ask.await?;
        let good_until = Instant::now() + Duration::from_secs_f64(seconds).clamp(SHORTEST_LIFE, LONGEST_LIFE);
        let answer = Arc::new(Dated { value, taken_at: SystemTime::now().into(), good_until });
        answers.insert(key, answer.clone());
        Ok(answer)
    }
}

impl<T> Dated<T> {
    /// Tells the page when `figures` were taken, and when there will be newer ones.
    pub fn stamp(&self, mut figures: Value) -> axum::Json<Value> {
        figures["taken_at"] = json!(self.taken_at);
        figures["now"] = json!(Timestamp::from(SystemTime::now()));
        figures["again_in"] =
            json!(self.good_until.saturating_duration_since(Instant::now()).as_millis() + 1);
        axum::Json(figures)
    }
}
