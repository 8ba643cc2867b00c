//! The names of the simulated machines.

use std::fmt;
use std::net::IpAddr;

use tidelog_protocol::Address;

const FIRST_PORT: usize = 7400;
const HTTP_PORT: usize = 8400;
const KAFKA_PORT: usize = 9400;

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
    /// Runs a producer or a consumer of the topic, and the gateway that serves it.
    TopicClient(usize),
    /// Runs the real Kafka gateway of the node that has this number.
    Kafka(usize),
    /// Runs its real Kinesis gateway.
    Http(usize),
    /// Runs a [program](crate::Program) that uses those.
    App(usize),
    /// Makes administrative calls.
    Operator,
}

impl Host {
    /// Where it can be dialled, if it is one of a node's gateways, or a node that has a machine to itself.
    pub fn address(self) -> Address {
        let port = match self {
            Self::Kafka(_) => KAFKA_PORT,
            Self::Http(_) => HTTP_PORT,
            _ => FIRST_PORT,
        };
        Address::from(&*format!("{}:{port}", self.machine()))
    }

    /// What a cut must name to affect it. A gateway shares its node's links.
    pub(crate) fn machine(self) -> Self {
        match self {
            Self::Kafka(node) | Self::Http(node) => Self::Node(node),
            other => other,
        }
    }

    /// A node's gateways. Any other host has none.
    pub(crate) fn ports(self) -> impl Iterator<Item = Self> {
        let node = if let Self::Node(node) = self { Some(node) } else { None };
        node.into_iter().flat_map(|node| [Self::Kafka(node), Self::Http(node)])
    }

    /// What a gateway sees it dial from.
    pub(crate) fn ip(self) -> IpAddr {
        IpAddr::V4((10 << 24 | PerHost::<()>::slot(self) as u32).into())
    }

    /// Where `node` can be dialled, if it is on the machine of the node `first`.
    pub(crate) fn address_beside(node: usize, first: usize) -> Address {
        Address::from(&*format!("n{first}:{}", FIRST_PORT + node - first))
    }

    /// The node or gateway at `address`.
    pub fn at(address: &Address) -> Option<Self> {
        let (first, port) = address.as_str().strip_prefix('n')?.split_once(':')?;
        let first = first.parse::<usize>().ok()?;
        Some(match port.parse().ok()? {
            KAFKA_PORT => Self::Kafka(first),
            HTTP_PORT => Self::Http(first),
            port => Self::Node(first + port.checked_sub(FIRST_PORT)?),
        })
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
            Self::TopicClient(index) => write!(f, "topic{index}"),
            Self::Kafka(index) => write!(f, "n{index}/kafka"),
            Self::Http(index) => write!(f, "n{index}/http"),
            Self::App(index) => write!(f, "app{index}"),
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
            Host::Node(index) => 8 * index + 1,
            Host::Gateway(index) => 8 * index + 2,
            Host::Consumer(index) => 8 * index + 3,
            Host::Worker(index) => 8 * index + 4,
            Host::TopicClient(index) => 8 * index + 6,
            Host::Kafka(index) => 8 * index + 7,
            Host::Http(index) => 8 * index + 8,
            Host::App(index) => 8 * index + 5,
        }
    }
}
