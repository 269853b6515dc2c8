//! Distributed Interactive Simulation (IEEE 1278.1): Entity State PDUs over UDP.

mod appearance;
mod decode;
mod earth;
mod encode;
mod outlet;
mod roster;
mod senders;
mod sockets;
mod types;

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    path::PathBuf,
    sync::Arc,
};

pub use decode::decode;
pub use senders::Network;
use sockets::Datagram;
use tokio::net::UdpSocket;

use crate::{
    Bridge, Dropped, StartError,
    inlet::{Inlet, Protocol},
    memory::Memory,
    stalls::{STALL, Wait},
};

/// Who the bridge is on the network.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub exercise: u8,
    pub site: u16,
    pub application: u16,
}

pub struct Settings {
    pub identity: Identity,
    pub listen: Option<SocketAddrV4>,
    /// Whose PDUs are taken in. With none, this machine's and those of the one that it sends to.
    pub from: Vec<Network>,
    pub send: Option<SocketAddrV4>,
    /// This machine's address on the network of a multicast group.
    pub interface: Option<Ipv4Addr>,
    /// What to send, as the query of a gateway's `/v1/cot`.
    pub filter: String,
    /// The height above the ellipsoid that is sent for an entity with no altitude.
    pub ground_m: f64,
    /// The file that keeps each thing's name and type, so that the next bridge knows which have changed.
    pub memory: PathBuf,
}

/// Returns the address that it listens on.
pub fn start(bridge: &Bridge, settings: Settings) -> Result<Option<SocketAddr>, StartError> {
    let Settings { identity, listen, from, send, interface, filter, ground_m, memory } = settings;
    let _inside = bridge.enter();
    let incoming = listen.map(|address| sockets::listening(address, interface)).transpose()?;
    let outgoing = send.map(|address| sockets::sending(address, interface)).transpose()?;
    let from = match listen.filter(|_| from.is_empty()) {
        Some(address) => {
            let own = interface.filter(|_| address.ip().is_multicast()).unwrap_or(*address.ip());
            senders::usual(own, send).ok_or(StartError::NoSenders(address))?
        }
        None => from,
    };
    // On a shared address it hears itself, which is an echo and no stranger.
    let itself = outgoing.as_ref().and_then(|socket| socket.local_addr().ok());
    let is_known = move |sender: SocketAddr| {
        Some(sender) == itself || from.iter().any(|network| network.has(sender.ip()))
    };
    if let Some(socket) = outgoing {
        let (selection, metrics) = (bridge.outgoing(&filter)?, bridge.metrics.clone());
        tokio::spawn(outlet::Outlet { selection, socket, identity, ground_m, metrics }.run());
    }
    Ok(incoming.and_then(|socket| {
        let address = socket.local_addr().ok();
        let memory = Memory::open(&memory, bridge.client.world().id()).inspect_err(|error| {
            tracing::warn!(%error, "with no memory, names and types follow only later changes");
        });
        let mut memory = memory.ok();
        if let Some((_, saved)) = &mut memory {
            // A branch may have parted before its parent heard these.
            saved.retain(|(_, it)| it.is_of_this_world());
        }
        let inlet = bridge.inlet((Protocol::Dis, decode::TIMEOUT), memory);
        tokio::spawn(receive(socket, is_known, identity, inlet));
        address
    }))
}

async fn receive(
    socket: UdpSocket,
    is_known: impl Fn(SocketAddr) -> bool,
    identity: Identity,
    inlet: Arc<Inlet>,
) {
    let mut datagram = vec![0; u16::MAX.into()];
    loop {
        match sockets::read(&socket, &mut datagram).await {
            Ok(Datagram { length, sender: Some(sender), came }) if is_known(sender) => {
                // A shorter wait is not worth a dating that goes by whole ticks.
                let wait = came.filter(|it| it.elapsed() > STALL).map(Wait::Since);
                decode(&datagram[..length], identity).for_each(|it| inlet.hear(it, wait.clone()));
            }
            Ok(_) => inlet.hear(Err(Dropped::OtherSender), None),
            Err(error) => tracing::warn!(%error, "a datagram cannot be read"),
        }
    }
}
