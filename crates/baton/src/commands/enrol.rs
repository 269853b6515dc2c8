//! `baton enrol`.

use std::{num::NonZeroU32, path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use baton_setup::{Address, AgencyName, Card, Network, WorldFolder};

use crate::output::say;

/// Setting up: make your agency's private keys and its public card
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton enrol ours --name fire --server a.fire.example:7400 --server b.fire.example:7400

Send ours/fire.card.toml to the other agencies. Nothing in ours/keys leaves the agency.")]
pub struct Enrol {
    /// The agency's own folder
    folder: PathBuf,
    /// The agency's name
    #[arg(long)]
    name: AgencyName,
    /// Where the others reach a server; once for each server that the agency runs
    #[arg(long = "server", value_name = "HOST:PORT")]
    servers: Vec<Address>,
    /// The same for a standby, which takes the place of one of those if it dies
    #[arg(long = "standby", value_name = "HOST:PORT", requires = "servers")]
    standbys: Vec<Address>,
    // With this on every card, `baton firewall` shuts strangers out. It is off because only the agency
    // knows its addresses. Give it whenever servers can be reached from the internet. See
    // journal/strangers-and-liars.md.
    /// An address or network from which its servers, gateways and recorders connect, such as
    /// 192.0.2.0/24; once for each. The others' firewalls admit only these
    #[arg(long, value_name = "NETWORK", value_delimiter = ',')]
    connects_from: Vec<Network>,
    // With this `baton check` warns of a link that is too small. On links of 100 Mbit/s the
    // evacuation once had a p99 handoff of 23 s, and nothing warned of it. The warning's own gain
    // was not measured. It is off because only the agency knows its link. Give it whenever the
    // servers share a link of known size. See journal/link-sizes.md.
    /// The link that its servers share, each way, for `baton check` to hold the load against
    #[arg(long, value_name = "N")]
    link_mbit_s: Option<NonZeroU32>,
}

impl Enrol {
    pub fn run(self) -> Result<ExitCode> {
        baton_setup::make_private_folder(&self.folder)?;
        let folder = WorldFolder::new(self.folder);
        let path = folder.card_file(&self.name);
        // Keys that are made without their card would be of no use, and in the way of another try.
        ensure!(!path.exists(), "{} exists already. To enrol again, move it away", path.display());
        let standbys = self.standbys.len();
        let card = Card::enrol(&folder, self.name, [self.servers, self.standbys].concat())?;
        let card = Card {
            link_mbit_s: self.link_mbit_s,
            connects_from: self.connects_from,
            standbys,
            ..card
        };
        card.write(&path)?;
        say(format!("{} has the key {}", card.name, card.key))?;
        say(format!("Send {} to the other agencies, and nothing else.", path.display()))?;
        Ok(ExitCode::SUCCESS)
    }
}
