//! Cursor-on-Target, to and from a TAK server, as one of its clients.

mod decode;
mod format10;
mod framing;
mod intake;
mod link;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use baton_gateway::{CotFeed, Tls};
pub use decode::decode;
use format10::Tombstones;
pub use framing::Framer;
use intake::Intake;
use link::Link;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::{Bridge, StartError, inlet::Protocol, memory::Memory};

/// A phone that is not moving may report only every few minutes.
const LEFTOVER_GRACE: Duration = Duration::from_secs(300);
const FOR_GOOD: Duration = Duration::from_secs(u32::MAX as u64);

pub struct Settings {
    pub host: String,
    pub port: u16,
    /// The name in the server's certificate, if that is not `host`.
    pub certified_name: Option<String>,
    /// Our own certificate.
    pub tls: Tls,
    /// A file with the authority that issued the server's.
    pub authority: PathBuf,
    /// The file that keeps what it has heard. Without one it takes nothing in.
    pub memory: Option<PathBuf>,
    pub sends: bool,
    /// What to send, as the query of a gateway's `/v1/cot`.
    pub filter: String,
}

pub fn start(bridge: &Bridge, settings: Settings) -> Result<(), StartError> {
    let Settings { host, port, certified_name, tls, authority, memory, sends, filter } = settings;
    let _inside = bridge.enter();
    let name = certified_name.unwrap_or_else(|| host.clone());
    tls.client_config(&authority)?;
    let link = Link {
        address: (host, port),
        name: ServerName::try_from(name.clone()).map_err(|_| StartError::Host(name))?,
        tls,
        authority,
        answers_pings: Default::default(),
        feed: CotFeed::from(bridge.outgoing(&filter)?),
        sends,
        intake: memory.map(|path| open_intake(bridge, &path)).transpose()?,
        metrics: bridge.metrics.clone(),
    };
    tokio::spawn(link.keep_up());
    Ok(())
}

fn open_intake(bridge: &Bridge, memory: &Path) -> Result<Intake, StartError> {
    let (memory, saved) =
        Memory::open(memory, bridge.client.world().id()).map_err(StartError::Memory)?;
    // An earlier bridge may have been killed in its first greeting.
    let is_new = saved.iter().all(|(_, events)| events.since_its_link() < LEFTOVER_GRACE);
    let (client, timeout) = (bridge.client.clone(), bridge.gateway().timeout());
    let tombstones = async move {
        if is_new { Tombstones::fetch(&client, timeout).await } else { Tombstones::default() }
    };
    let grace = if memory.is_whole() { LEFTOVER_GRACE } else { FOR_GOOD };
    Ok(Intake::open(bridge.inlet((Protocol::Tak, grace), Some((memory, saved))), tombstones))
}
