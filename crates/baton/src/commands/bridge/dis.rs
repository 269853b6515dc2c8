//! `baton bridge dis`.

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use baton_bridge::{
    Bridge,
    dis::{self, Identity, Network, Settings},
};
use clap::value_parser;

use crate::output::say;

/// Take in and send out DIS Entity State PDUs
#[derive(clap::Args)]
pub struct Dis {
    /// Take in PDUs here. DIS has no authentication: any user of a machine in --from, or of this one by default, and whoever forges such an address, can make and move your entities
    #[arg(long, value_name = "IP:PORT", required_unless_present = "send")]
    listen: Option<SocketAddrV4>,
    /// Take them in only from these machines or networks [default: this machine, and the one that --send names]
    #[arg(long, value_name = "IP[/BITS]", value_delimiter = ',', requires = "listen")]
    from: Vec<Network>,
    /// Send the world's entities, and its pauses, to this machine, broadcast address or group
    #[arg(long, value_name = "IP:PORT")]
    send: Option<SocketAddrV4>,
    /// This machine's address on the network of a multicast group
    #[arg(long, value_name = "IP")]
    interface: Option<Ipv4Addr>,
    /// The exercise's number. PDUs with any other are dropped
    #[arg(long, default_value = "1", value_name = "N")]
    exercise: u8,
    /// The bridge's own site
    #[arg(long, default_value = "47728", value_name = "N")]
    #[arg(value_parser = value_parser!(u16).range(1..0xFFFF))]
    site: u16,
    /// Its number at that site. No simulator or other bridge may have the same pair [default: the agency's place in the world, from 1]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u16).range(1..0xFFFF))]
    application: Option<u16>,
    /// The height above the ellipsoid to send for an entity that has no altitude
    #[arg(long, default_value = "0", value_name = "METRES", allow_negative_numbers = true)]
    ground_m: f64,
}

impl Dis {
    pub fn start(self, bridge: &Bridge, filter: Option<String>, memory: PathBuf) -> Result<()> {
        let Self { listen, from, send, interface, exercise, site, application, ground_m } = self;
        ensure!(ground_m.abs() <= 1e4, "--ground-m: give -10000 to 10000");
        ensure!(filter.is_none() || send.is_some(), "--filter chooses what is sent: give --send");
        let application = application.unwrap_or(bridge.agency().0 + 1);
        let (identity, filter) =
            (Identity { exercise, site, application }, filter.unwrap_or_default());
        let settings =
            Settings { identity, listen, from, send, interface, filter, ground_m, memory };
        if let Some(address) = dis::start(bridge, settings)? {
            say(format!("listening for exercise {exercise} on {address}"))?;
        }
        if let Some(address) = send {
            say(format!("sending exercise {exercise} to {address}"))?;
        }
        Ok(())
    }
}
