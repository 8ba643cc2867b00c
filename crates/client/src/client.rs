//! Where every use of the library begins.

use std::panic::RefUnwindSafe;
use std::sync::{Arc, Once};
use std::time::Duration;

use tidelog_protocol::pipe::PipeListener;
use tidelog_protocol::{Address, Random};
use tidelog_security::Credentials;

use crate::Error;
use crate::driver::dial::OnConnect;
use crate::machine::{Endpoints, OnWarning, PoolOptions, SharedHome};

const ZONE_VARIABLE: &str = "TIDELOG_ZONE";

/// How a [`Client`] behaves.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// How long an administrative call keeps trying. Producers and readers wait out any outage.
    pub call_timeout: Duration,
    /// What a secured cluster needs. With them, every connection uses TLS.
    pub credentials: Option<Credentials>,
    /// How producers behave.
    pub pool: PoolOptions,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { call_timeout: Duration::from_secs(30), credentials: None, pool: PoolOptions::default() }
    }
}

/// A way into one cluster, the first that it meets. It is cheap to clone, and connects only when there is something to do.
#[derive(Clone, Debug)]
pub struct Client {
    seeds: Arc<[Address]>,
    options: ClientOptions,
    is_pinned: bool,
    /// Empty if it was given none.
    zone: Arc<str>,
    on_warning: OnWarning,
    home: SharedHome,
    pub(crate) on_connect: Option<OnConnect>,
    /// The node whose process it is in, by the address that others dial.
    pub(crate) own_node: Option<Arc<(Address, PipeListener)>>,
}

impl Client {
    /// A client of the cluster that has a node at any of these addresses, given as `A,B,C`.
    pub fn new(cluster: &str) -> Result<Self, Error> {
        Self::with_options(cluster, ClientOptions::default())
    }

    /// As [`new`](Self::new), with options.
    pub fn with_options(cluster: &str, options: ClientOptions) -> Result<Self, Error> {
        let seeds: Option<_> = cluster.split(',').map(Address::parse).collect();
        Ok(Self {
            seeds: seeds.ok_or_else(|| Error::BadAddress(cluster.into()))?,
            options,
            is_pinned: false,
            zone: std::env::var(ZONE_VARIABLE).unwrap_or_default().into(),
            on_warning: once(|warning| tracing::warn!("{warning}")),
            home: SharedHome::default(),
            on_connect: None,
            own_node: None,
        })
    }

    /// A client of the same cluster, with other options.
    #[must_use]
    pub fn with(&self, options: ClientOptions) -> Self {
        Self { options, ..self.clone() }
    }

    /// The same client, which keeps to the nodes that were started with this `--zone` while they can serve it.
    ///
    /// The default is `TIDELOG_ZONE`. With neither, or an empty name, it is taken to be in the zone of the first node that
    /// answers it, unless that would crowd the zone.
    #[must_use]
    pub fn in_zone(self, zone: &str) -> Self {
        Self { zone: zone.into(), ..self }
    }

    /// The same client, which calls `show` once if no node is in its zone. By default that warning goes to `tracing`.
    /// `show` must not use the client.
    #[must_use]
    pub fn on_warning(self, show: impl Fn(&str) + Send + Sync + RefUnwindSafe + 'static) -> Self {
        Self { on_warning: once(show), ..self }
    }

    /// The zone that it was given.
    pub fn zone(&self) -> Option<&str> {
        Some(&*self.zone).filter(|zone| !zone.is_empty())
    }

    /// The same client, but its entry node is always its first seed. That is for a service within that node.
    #[must_use]
    pub fn pinned(self) -> Self {
        Self { is_pinned: true, ..self }
    }

    /// The same client, for a service within the node that others dial at `address`. That is always its entry node, and is reached
    /// through `pipes`. It must have a client's credentials, if any, since a pipe has no handshake to show a node's.
    #[must_use]
    pub fn within_node(&self, address: &Address, pipes: PipeListener) -> Self {
        Self { own_node: Some(Arc::new((address.clone(), pipes))), ..self.of_node(address) }
    }

    /// The same client, which asks only this node.
    pub(crate) fn of_node(&self, address: &Address) -> Self {
        Self { seeds: [address.clone()].into(), ..self.clone().pinned() }
    }

    /// The same client, which shows `observe` each of its sockets once that has connected, to count or to mark its traffic.
    #[must_use]
    pub fn on_connect(
        self,
        observe: impl Fn(&tokio::net::TcpStream) + Send + Sync + RefUnwindSafe + 'static,
    ) -> Self {
        Self { on_connect: Some(OnConnect(Arc::new(observe))), ..self }
    }

    /// The addresses that it was given.
    pub fn seeds(&self) -> &[Address] {
        &self.seeds
    }

    /// How it behaves.
    pub fn options(&self) -> &ClientOptions {
        &self.options
    }

    /// A new entry node connection, for a state machine to be built on.
    pub fn endpoints(&self) -> Endpoints {
        if self.is_pinned {
            return Endpoints::pinned(self.seeds[0].clone(), fresh_random()).in_zone(&self.zone);
        }
        Endpoints::new(self.seeds.clone(), fresh_random())
            .sharing(self.home.clone())
            .warning_through(self.on_warning.clone())
            .in_zone(&self.zone)
    }
}

/// Randomness for one state machine. Producer ids come from it, so it must never repeat.
pub(crate) fn fresh_random() -> Random {
    crate::ambient::generator()
}

/// Each of a client's producers and readers gets the same warning.
fn once(show: impl Fn(&str) + Send + Sync + RefUnwindSafe + 'static) -> OnWarning {
    let shown = Once::new();
    OnWarning(Arc::new(move |warning| shown.call_once(|| show(warning))))
}
