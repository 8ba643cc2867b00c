//! The shell's part in a migration: it runs the [`Lobby`], and later has old topics read.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::Result;
use tidelog_node::{Lobby, Node, ReadBudget};
use tidelog_protocol::net::{ConnId, Endpoint, Network};
use tidelog_protocol::timing::{BACKOFF, IDLE_TIMEOUT, RECENT};
use tidelog_protocol::{CredentialId, Instant, Now};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use crate::clock::Clock;
use crate::net::{Service, Sockets};
use crate::node_loop::Command;

/// Each has a reader's buffer, and the keys that its slots can list.
const READS_AT_ONCE: usize = 4;

/// Reads the topic of this name, claims its old keys, and tells the map so.
pub type ReadTopic = Arc<dyn Fn(String) -> Pin<Box<dyn Future<Output = Result<()>> + Send>> + Send + Sync>;

/// It hangs up on every connection at its first frame, and the shell on those that send none.
impl Service for Lobby {
    fn on_accepted(&mut self, _: Now, _: ConnId) {}

    fn restrict(&mut self, _: Now, _: ConnId, _: CredentialId, _: &mut dyn Network) {}
}

/// Returns whether the node may start. Otherwise the process has been told to stop.
pub(crate) fn wait_in(
    mut lobby: Lobby,
    sockets: &mut Sockets,
    clock: &Clock,
    commands: &Receiver<Command>,
) -> Result<bool> {
    let mut due = Instant(0);
    while !lobby.is_over() {
        let now = sockets.wait(clock, due, None)?;
        // Any other command is dropped, and its sender says that the node is starting.
        if commands.try_iter().any(|it| matches!(it, Command::Stop)) {
            tracing::info!("stopped, with the folder as the older build left it");
            return Ok(false);
        }
        sockets.receive(now, ReadBudget::default(), &mut lobby);
        due = lobby.turn(now, sockets.network());
        sockets.flush()?;
    }
    tracing::info!(
        "most voters run this build: migrating the folder, which older builds will refuse from now on"
    );
    Ok(true)
}

/// Has the topics read that the map lists, while the node is the one to. A read that is cut short is simply made again, by whoever
/// leads then.
pub(crate) struct OldTopics {
    /// Present until there is a topic to read, and so a thread.
    read: Option<ReadTopic>,
    wanted: watch::Sender<Vec<String>>,
    /// The index of the map that `wanted` is of, if the node was the one to read.
    seen: Option<u64>,
}

impl OldTopics {
    pub fn new(read: ReadTopic) -> Self {
        Self { read: Some(read), wanted: watch::Sender::default(), seen: None }
    }

    /// Call this after each turn.
    pub fn follow(&mut self, node: &Node) -> std::io::Result<()> {
        let index = node.reads_old_topics().then(|| node.map().index());
        if std::mem::replace(&mut self.seen, index) == index {
            return Ok(());
        }
        let topics = index.map(|_| node.map().topics_to_read()).unwrap_or_default();
        let names = Vec::from_iter(topics.into_iter().map(|it| it.name.clone()));
        if *self.wanted.borrow() == names {
            return Ok(());
        }
        self.wanted.send_replace(names);
        if let Some(read) = self.read.take() {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let work = read_all(read, self.wanted.subscribe());
            std::thread::Builder::new().name("old_topics".into()).spawn(move || runtime.block_on(work))?;
        }
        Ok(())
    }
}

async fn read_all(read: ReadTopic, mut wanted: watch::Receiver<Vec<String>>) {
    let (turns, mut tasks) = (Arc::new(Semaphore::new(READS_AT_ONCE)), JoinSet::new());
    let mut begun = BTreeSet::new();
    loop {
        let topics = wanted.borrow_and_update().clone();
        for topic in topics.into_iter().filter(|it| begun.insert(it.clone())) {
            tasks.spawn(read_while_wanted(topic, read.clone(), wanted.clone(), turns.clone()));
        }
        tokio::select! {
            Some(Ok(topic)) = tasks.join_next() => { begun.remove(&topic); }
            change = wanted.changed() => if change.is_err() { return },
        }
    }
}

async fn read_while_wanted(
    topic: String,
    read: ReadTopic,
    mut wanted: watch::Receiver<Vec<String>>,
    turns: Arc<Semaphore>,
) -> String {
    let mut pause = BACKOFF;
    loop {
        let turn = turns.acquire().await;
        if !wanted.borrow().contains(&topic) {
            return topic;
        }
        tracing::info!(
            topic,
            "reading a topic from before cluster version 3, to learn which slots have its keys"
        );
        let outcome = tokio::select! {
            biased;
            outcome = read(topic.clone()) => outcome,
            () = until_unwanted(&topic, &mut wanted) => Ok(()),
        };
        if let Err(error) = outcome {
            tracing::warn!(
                "cannot read topic `{topic}`, and will try again: {error:#}. If it can never be read, see `tidelog upgrade --help`"
            );
        }
        drop(turn);
        tokio::time::sleep(pause).await;
        pause = IDLE_TIMEOUT.min(2 * pause);
    }
}

/// A read that has itself made the topic unwanted is given the time to say what it found.
async fn until_unwanted(topic: &String, wanted: &mut watch::Receiver<Vec<String>>) {
    _ = wanted.wait_for(|all| !all.contains(topic)).await;
    tokio::time::sleep(RECENT).await;
}
