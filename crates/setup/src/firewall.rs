//! The nftables rules that keep strangers from a server's port.

use std::{collections::BTreeSet, fmt};

use crate::Network;

/// Rules that are open to all. Only the three definitions at their head differ from ours.
const OPEN: &str = include_str!("../../../deploy/firewall.nft");
const LAST_DEFINITION: &str = "define members6 = { ::/0 }\n";

/// Only numbers go into its text, since root loads that and other agencies write the cards.
pub struct Firewall {
    pub port: u16,
    /// `None` admits everyone.
    pub admitted: Option<BTreeSet<Network>>,
}

impl fmt::Display for Firewall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "# A Baton server's firewall. Do not edit it: `baton firewall` writes it anew.\n"
        )?;
        writeln!(f, "define port = {}", self.port)?;
        for (version, everyone, loopback) in [(4, "0.0.0.0/0", "127.0.0.1"), (6, "::/0", "::1")] {
            // A set may not be empty.
            let first = if self.admitted.is_some() { loopback } else { everyone };
            writeln!(f, "define members{version} = {{\n\t{first},")?;
            let mut of_version =
                self.admitted.iter().flatten().filter(|it| it.is_ipv4() == (version == 4));
            of_version.try_for_each(|network| writeln!(f, "\t{network},"))?;
            writeln!(f, "}}")?;
        }
        f.write_str(OPEN.split_once(LAST_DEFINITION).expect("the rules begin with definitions").1)
    }
}
