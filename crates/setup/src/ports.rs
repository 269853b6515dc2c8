//! Ports for servers on this machine, such that several worlds can run side by side.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
};

const BLOCK: u16 = 64;

/// The ports to choose from. They lie below the range that the system uses for outgoing
/// connections, one of which could otherwise take a server's port before it starts.
fn ports() -> Range<u16> {
    let outgoing = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok();
    let lowest = outgoing.and_then(|range| range.split_whitespace().next()?.parse::<u16>().ok());
    // If that would leave too few ports, use the usual range and risk a clash.
    10_240..lowest.filter(|lowest| *lowest >= 12_288).unwrap_or(32_768).min(32_768) / BLOCK * BLOCK
}

/// Loopback addresses that no other `Ports`, in any process, has while this one lives.
///
/// Whoever listens on a block's first port has the rest of the block, so a claim ends with its
/// process and leaves nothing behind.
#[derive(Debug)]
pub struct Ports {
    addresses: Vec<SocketAddr>,
    _claims: Vec<TcpListener>,
}

impl Ports {
    /// Reserves `count` addresses. Up to 63 of them have consecutive ports.
    pub fn reserve(count: usize) -> io::Result<Self> {
        let mut blocks = Vec::from_iter(ports().step_by(BLOCK.into()));
        let first = rand::random_range(0..blocks.len());
        blocks.rotate_left(first);
        let (mut addresses, mut claims) = (Vec::new(), Vec::new());
        while addresses.len() < count {
            let block = blocks.pop().ok_or_else(|| io::Error::other("too few ports are free"))?;
            let Ok(claim) = TcpListener::bind(loopback(block)) else { continue };
            let wanted = (block + 1..block + BLOCK).map(loopback).take(count - addresses.len());
            if wanted.clone().all(|address| TcpListener::bind(address).is_ok()) {
                addresses.extend(wanted);
                claims.push(claim);
            }
        }
        Ok(Self { addresses, _claims: claims })
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
