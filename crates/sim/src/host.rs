//! The names of the simulated machines.

use std::fmt;

use tidelog_protocol::Address;

const FIRST_PORT: usize = 7400;

/// One process, with a disk and links of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// Runs a node.
    Node(usize),
    /// Runs a pool of producers.
    Gateway(usize),
    /// Runs a reader.
    Consumer(usize),
    /// Runs a member of a consumer group.
    Worker(usize),
    /// Runs a member of a Kafka group.
    KafkaMember(usize),
    /// Runs a producer or a consumer of the topic, and the gateway that serves it.
    TopicClient(usize),
    /// Makes administrative calls.
    Operator,
}

impl Host {
    /// Where it can be dialled, if it is a node and has a machine to itself.
    pub fn address(self) -> Address {
        Address::from(&*format!("{self}:{FIRST_PORT}"))
    }

    /// Where `node` can be dialled, if it is on the machine of the node `first`.
    pub(crate) fn address_beside(node: usize, first: usize) -> Address {
        Address::from(&*format!("n{first}:{}", FIRST_PORT + node - first))
    }

    /// The node at `address`.
    pub fn at(address: &Address) -> Option<Self> {
        let (first, port) = address.as_str().strip_prefix('n')?.split_once(':')?;
        Some(Self::Node(first.parse::<usize>().ok()? + port.parse::<usize>().ok()?.checked_sub(FIRST_PORT)?))
    }

    pub(crate) fn is_node(self) -> bool {
        matches!(self, Self::Node(_))
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(index) => write!(f, "n{index}"),
            Self::Gateway(index) => write!(f, "gateway{index}"),
            Self::Consumer(index) => write!(f, "consumer{index}"),
            Self::Worker(index) => write!(f, "worker{index}"),
            Self::KafkaMember(index) => write!(f, "kafka{index}"),
            Self::TopicClient(index) => write!(f, "topic{index}"),
            Self::Operator => f.write_str("operator"),
        }
    }
}

impl fmt::Debug for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Something for each machine. It is looked up a dozen times in every turn, so it is not hashed.
#[derive(Default)]
pub(crate) struct PerHost<T>(Vec<T>);

impl<T: Default> PerHost<T> {
    pub fn get(&self, host: Host) -> Option<&T> {
        self.0.get(Self::slot(host))
    }

    pub fn of(&mut self, host: Host) -> &mut T {
        let slot = Self::slot(host);
        if slot >= self.0.len() {
            self.0.resize_with(slot + 1, T::default);
        }
        &mut self.0[slot]
    }

    fn slot(host: Host) -> usize {
        match host {
            Host::Operator => 0,
            Host::Node(index) => 6 * index + 1,
            Host::Gateway(index) => 6 * index + 2,
            Host::Consumer(index) => 6 * index + 3,
            Host::Worker(index) => 6 * index + 4,
            Host::KafkaMember(index) => 6 * index + 5,
            Host::TopicClient(index) => 6 * index + 6,
        }
    }
}
