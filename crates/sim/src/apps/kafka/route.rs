//! Finding the broker that a client is sent to, and asking it until it answers.

use std::time::Duration;

use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{ApiKey, FindCoordinatorRequest, MetadataRequest};
use kafka_protocol::protocol::Request;
use rand::Rng;
use tidelog_client::ambient;
use tidelog_protocol::{Address, Random};
use tokio::time::sleep;

use super::link::Link;
use super::{Answer, answer, name, topic_name};
use crate::apps::{App, Mishap};
use crate::dice::{Dice, ms};
use crate::{Checked, Host};

#[derive(Clone, Copy, Debug)]
enum Target {
    /// Any node serves any slot, so a client sends all to the leader of one, which it picks by this number.
    Leader(&'static str, usize),
    Group(&'static str),
    Transactions(&'static str),
}

/// A client's way to one leader or coordinator.
pub(super) struct Route<'a> {
    pub app: &'a App,
    /// How much longer than usual its requests may take.
    pub longer: Duration,
    pub mishaps: &'static [Mishap],
    target: Target,
    link: Option<Link<'a>>,
    /// The broker has said that it may be the wrong one.
    is_doubted: bool,
    /// The broker that it last asked the way, or that has left a request unanswered since. It asks another next.
    silent: Option<Address>,
    random: Random,
}

impl<'a> Route<'a> {
    pub fn to_topic(app: &'a App, topic: &'static str) -> Self {
        Self::to(app, Target::Leader(topic, ambient::random::<u16>().into()))
    }

    pub fn to_group(app: &'a App, group: &'static str) -> Self {
        Self::to(app, Target::Group(group))
    }

    pub fn to_transactions(app: &'a App, id: &'static str) -> Self {
        Self::to(app, Target::Transactions(id))
    }

    fn to(app: &'a App, target: Target) -> Self {
        let (longer, mishaps, random) = (Duration::ZERO, Mishap::ANY, ambient::generator());
        Self { app, longer, mishaps, target, link: None, is_doubted: false, silent: None, random }
    }

    /// A connection to the right broker, however long that takes. Nothing may be under way on the last one.
    pub async fn link(&mut self) -> Checked<&mut Link<'a>> {
        while self.link.is_none() || std::mem::take(&mut self.is_doubted) {
            self.link = self.find().await?;
            if self.link.is_none() {
                self.back_off().await;
            }
        }
        Ok(self.open())
    }

    /// The connection that [`link`](Self::link) gave.
    pub fn open(&mut self) -> &mut Link<'a> {
        self.link.as_mut().expect("it has not hung up since")
    }

    pub fn hang_up(&mut self) {
        self.link = None;
    }

    pub async fn back_off(&mut self) {
        sleep(self.random.span(ms(5), ms(200))).await;
    }

    /// Asks once. `None` if no answer comes, after which it has hung up.
    pub async fn call<R: Request>(&mut self, request: &R) -> Checked<Option<R::Response>> {
        let (app, mishaps, longer) = (self.app, self.mishaps, self.longer);
        let link = self.link().await?;
        app.note(format_args!(
            "asks {} for {:?}",
            link.address,
            ApiKey::try_from(R::KEY).expect("it is a key")
        ));
        let asked = link.send(request, mishaps, longer);
        let response = link.receive::<R>(asked).await;
        if response.is_none() {
            self.silent = self.link.take().map(|it| it.address);
        }
        Ok(response)
    }

    /// Asks until the answer's `code` is one that clients do not retry.
    pub async fn insist<R: Request>(
        &mut self,
        request: &R,
        code: impl Fn(&R::Response) -> i16,
    ) -> Checked<Answer<R::Response>> {
        loop {
            if let Some(answer) = self.try_once(request, &code).await? {
                return Ok(answer);
            }
        }
    }

    /// One of those tries. `None` if it is to be made again.
    pub async fn try_once<R: Request>(
        &mut self,
        request: &R,
        code: impl Fn(&R::Response) -> i16,
    ) -> Checked<Option<Answer<R::Response>>> {
        let Some(response) = self.call(request).await? else { return Ok(None) };
        let Err(error) = answer(code(&response)) else { return Ok(Some(Ok(response))) };
        if !self.may_retry(error).await? {
            return Ok(Some(Err(error)));
        }
        self.back_off().await;
        Ok(None)
    }

    /// Takes note of an error, and says whether clients retry it.
    pub async fn may_retry(&mut self, error: ResponseError) -> Checked<bool> {
        self.app.note(format_args!("is told {error:?} about {:?}", self.target));
        match error {
            TopicAuthorizationFailed
            | GroupAuthorizationFailed
            | TransactionalIdAuthorizationFailed
            | ClusterAuthorizationFailed => match self.app.on_denied(error).await? {},
            NotLeaderOrFollower | NotCoordinator | CoordinatorNotAvailable | UnknownTopicOrPartition => {
                self.is_doubted = true
            }
            _ => {}
        }
        // The topics have no damage, and no client names a leader's epoch.
        Ok(error.is_retriable() && error != CorruptMessage || error == ConcurrentTransactions)
    }

    async fn find(&mut self) -> Checked<Option<Link<'a>>> {
        let (app, was_open) = (self.app, self.link.is_some());
        let asked = match self.link.take() {
            Some(link) => Some(link),
            None => {
                let others = app.nodes.iter().map(broker_of).filter(|it| Some(it) != self.silent.as_ref());
                let address = self.random.any_of(others).unwrap_or_else(|| seed(app));
                self.silent = Some(address.clone());
                Link::open(app, address).await?
            }
        };
        let Some(mut asked) = asked else { return Ok(None) };
        app.note(format_args!("asks {} for {:?}", asked.address, self.target));
        match locate(&mut asked, self.target).await {
            // Some libraries have a connection for each purpose, on which the request is then the first.
            Some(address) if address == asked.address && (was_open || self.random.random()) => {
                Ok(Some(asked))
            }
            Some(address) => Link::open(app, address).await,
            None => Ok(None),
        }
    }
}

pub(super) fn seed(app: &App) -> Address {
    broker_of(&app.any_node())
}

fn broker_of(node: &Address) -> Address {
    let Some(Host::Node(node)) = Host::at(node) else { unreachable!("a program is given only nodes") };
    Host::Kafka(node).address()
}

async fn locate(link: &mut Link<'_>, target: Target) -> Option<Address> {
    let (key, key_type) = match target {
        Target::Group(group) => (group, 0),
        Target::Transactions(id) => (id, 1),
        Target::Leader(topic, choice) => {
            let topics = vec![MetadataRequestTopic::default().with_name(Some(topic_name(topic)))];
            let response = link.call(&MetadataRequest::default().with_topics(Some(topics)), &[]).await?;
            let slots = &response.topics.first()?.partitions;
            let leader = slots.get(choice.checked_rem(slots.len())?)?.leader_id;
            let broker = response.brokers.iter().find(|it| it.node_id == leader)?;
            return Some(format!("{}:{}", broker.host, broker.port).as_str().into());
        }
    };
    let found = link
        .call(&FindCoordinatorRequest::default().with_key(name(key)).with_key_type(key_type), &[])
        .await?;
    (found.error_code == 0).then(|| format!("{}:{}", found.host, found.port).as_str().into())
}
