//! Which library one connection's client is, and what the rules for that library keep.

use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use super::greetings::Greeting;
use super::implied::Implied;
use super::kafkajs::contests::Contests;
use super::kafkajs::keyless::Keyless;
use super::kafkajs::respread::FirstTries;
use super::kafkajs::stalls::Stalls;
use super::sarama::Sarama;
use super::table::Software;

pub(crate) struct ClientState {
    pub software: Mutex<Software>,
    pub greeting: Mutex<Greeting>,
    pub implied: Mutex<Implied>,
    pub sarama: Mutex<Sarama>,
    pub contests: Mutex<Contests>,
    pub keyless: Mutex<Keyless>,
    pub first_tries: Mutex<FirstTries>,
    pub stalls: Stalls,
}

impl ClientState {
    /// `patience` is [the connection's](crate::Socket::patience).
    pub fn new(
        (contests, software, greeting): (Contests, Software, Greeting),
        patience: Arc<OnceLock<Duration>>,
    ) -> Self {
        let (implied, sarama, keyless) = Default::default();
        Self {
            first_tries: Mutex::default(),
            software: software.into(),
            greeting: greeting.into(),
            implied,
            sarama,
            contests: contests.into(),
            keyless,
            stalls: Stalls::new(patience),
        }
    }
}
