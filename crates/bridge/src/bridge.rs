//! What either protocol's bridge runs on.

use std::{io, net::SocketAddrV4, sync::Arc, time::Duration};

use baton_client::Client;
use baton_gateway::{Gateway, Selection};
use baton_protocol::AgencyId;
use baton_setup::FileError;
use prometheus::Registry;
use tokio::runtime::{self, EnterGuard, Runtime};

use crate::{
    inlet::{Inlet, Protocol},
    memory::{Memory, Record},
    metrics::Metrics,
};

/// With fewer, packets would wait while blocks are applied.
const WORKER_THREADS: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the filter: {0}")]
    Filter(String),
    #[error("{0} is multicast: give the address of the interface to use")]
    NoInterface(SocketAddrV4),
    #[error("{0} names no one machine or no port to send to")]
    NoDestination(SocketAddrV4),
    #[error(
        "whoever reaches {0} could make the agency's entities: name the simulators' machines, \
         as in --from 10.0.0.6,10.0.0.7 or --from 10.0.0.0/24"
    )]
    NoSenders(SocketAddrV4),
    #[error("cannot use {0}: {1}")]
    Socket(SocketAddrV4, io::Error),
    #[error("{0:?} is neither a host's name nor an address")]
    Host(String),
    #[error("{0}. The bridge keeps its memory there, unless --memory names another file")]
    Memory(FileError),
    #[error(transparent)]
    Gateway(#[from] baton_gateway::StartError),
}

pub struct Bridge {
    runtime: Runtime,
    gateway: Arc<Gateway>,
    pub(crate) client: Arc<Client>,
    prefix: String,
    pub(crate) metrics: Metrics,
}

impl Bridge {
    /// It takes charge of all the agency's keys that begin with `name` and a slash.
    pub fn new(client: Client, timeout: Duration, name: &str) -> io::Result<Self> {
        let mut builder = runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(WORKER_THREADS).enable_all().build()?;
        let metrics = Metrics::new().expect("the names are our own");
        let client = Arc::new(client);
        let gateway = Gateway::new(client.clone(), timeout);
        Ok(Self { runtime, gateway, client, prefix: format!("{name}/"), metrics })
    }

    pub fn gateway(&self) -> &Arc<Gateway> {
        &self.gateway
    }

    pub fn agency(&self) -> AgencyId {
        self.client.agency()
    }

    pub fn registry(&self) -> Registry {
        self.metrics.registry.clone()
    }

    /// Blocks until [`Gateway::stop`] is called.
    pub fn wait(self) {
        self.runtime.block_on(self.gateway.run_unserved());
        self.runtime.shutdown_background();
    }

    pub(crate) fn enter(&self) -> EnterGuard<'_> {
        self.runtime.enter()
    }

    pub(crate) fn inlet(
        &self,
        terms: (Protocol, Duration),
        memory: Option<(Memory, Vec<Record>)>,
    ) -> Arc<Inlet> {
        let world = (self.gateway.clone(), self.client.clone());
        Inlet::open(world, self.prefix.clone(), self.metrics.clone(), terms, memory)
    }

    /// What came in by this bridge does not go out by it.
    pub(crate) fn outgoing(&self, filter: &str) -> Result<Selection, StartError> {
        let all = Selection::parse(self.gateway.clone(), filter);
        Ok(all.map_err(|error| StartError::Filter(error.message))?.without_keys(&self.prefix))
    }
}
