//! `baton firewall`.

use std::{
    collections::BTreeSet,
    net::ToSocketAddrs,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use baton_protocol::{Edition, Party, ServerId};
use baton_setup::{
    Card, Firewall, Network, NewFile, Readers, WorldFolder, read_if_there, read_key,
};

use crate::{output::say, world_path::WorldPath};

/// Write the nftables rules that let only the world's members reach a server
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  baton firewall --world ours --key ours/keys/fire.server-0.key --out firewall.nft
  sudo nft --file firewall.nft

It admits the addresses of the world's servers, and what each card lists in connects_from.
While any member has no such card, it admits everyone, so that no member is locked out.
It exits with 0 if strangers are shut out, and with 1 if they are not. See docs/operating.md.")]
pub struct FirewallCommand {
    #[command(flatten)]
    world: WorldPath,
    /// The server's private key, which says which of the world's servers this is
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The folder with the agencies' cards [default: the world's folder]
    #[arg(long, value_name = "FOLDER")]
    cards: Option<PathBuf>,
    /// The server's --counter, beside which it keeps the reconfigurations that it has heard of
    /// [default: the key's folder]
    #[arg(long, env = "BATON_COUNTER", value_name = "FOLDER")]
    counter: Option<PathBuf>,
    /// The port of the server's --listen [default: that of its address in the world]
    #[arg(long, env = "BATON_FIREWALL_PORT", value_parser = clap::value_parser!(u16).range(1..))]
    port: Option<u16>,
    /// The file to write, in place of any that is there
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl FirewallCommand {
    pub fn run(self) -> Result<ExitCode> {
        let (world, folder) = self.world.open()?;
        let key = read_key(&self.key)?.public();
        let Some(Party::Server(server)) = world.edition().party_with(&key) else {
            bail!("{} is not the key of any server in this world", self.key.display());
        };
        let beside_key = self.key.parent().map(Path::to_owned).unwrap_or_default();
        WorldFolder::beside_counter(&self.counter.unwrap_or(beside_key), &world, server)
            .read_amendments(&world)?;
        let edition = world.edition();
        let own_port =
            edition.server(server).address.rsplit(':').next().and_then(|it| it.parse().ok());
        let port = self.port.or(own_port).context("the server's address has no port")?;

        let cards = cards_in(&self.cards.map_or(folder, WorldFolder::new), edition)?;
        let unlisted = unlisted_members(edition, &cards);
        let listed = cards.iter().flat_map(|card| card.connects_from.iter().copied());
        let old = read_if_there(&self.out)?.unwrap_or_default();
        let servers = servers_of(edition, &String::from_utf8_lossy(&old));
        let known = listed.chain(servers.iter().map(|(_, network)| *network));
        let admitted = unlisted.is_empty().then(|| known.collect());
        let mut rules = Firewall { port, admitted }.to_string();
        rules.extend(servers.iter().map(|(id, network)| format!("{}{network}\n", note_of(*id))));
        NewFile::holding(&self.out, Readers::Anyone, rules.as_bytes())?.replace()?;

        for Card { name, connects_from, .. } in
            cards.iter().filter(|it| !it.connects_from.is_empty())
        {
            let networks = Vec::from_iter(connects_from.iter().map(Network::to_string));
            say(format!("{name} connects from {}", networks.join(", ")))?;
        }
        let is_vast = |card: &&Card| card.connects_from.iter().any(|it| it.is_vast());
        let vast = Vec::from_iter(cards.iter().filter(is_vast).map(|card| &*card.name));
        let (verdict, code) = if !unlisted.is_empty() {
            (format!("OPEN TO ALL: no card says where {} connects from", unlisted.join(" or ")), 1)
        } else if !vast.is_empty() {
            (format!("OPEN TO STRANGERS: {} lists a vast network", vast.join(" and ")), 1)
        } else {
            ("open only to these, to the world's servers and to this machine".to_owned(), 0)
        };
        say(format!("With {}, port {port} is {verdict}.", self.out.display()))?;
        Ok(ExitCode::from(code))
    }
}

/// Those of agencies that have yet to be admitted count too. A card that cannot be read is passed over, since
/// a failure would leave the old rules, which may lock its agency out.
fn cards_in(folder: &WorldFolder, edition: &Edition) -> Result<Vec<Card>> {
    let read = |path: &PathBuf| Card::read(path).inspect_err(|it| tracing::warn!("{it}")).ok();
    let members = BTreeSet::from_iter(edition.members());
    let is_welcome =
        |it: &Card| edition.agency_named(&it.name).is_none_or(|it| members.contains(&it));
    Ok(folder.card_files()?.iter().filter_map(read).filter(is_welcome).collect())
}

fn unlisted_members<'a>(edition: &'a Edition, cards: &[Card]) -> Vec<&'a str> {
    let lists =
        |name: &str| cards.iter().any(|it| *it.name == *name && !it.connects_from.is_empty());
    let names = edition.members().map(|agency| edition.agency(agency).name.as_str());
    names.filter(|name| !lists(name)).collect()
}

/// So a server that is added or moved needs no new card. One that has been replaced may still hold seats.
/// One whose name is not found keeps the addresses that it had in the `old` rules.
fn servers_of(edition: &Edition, old: &str) -> BTreeSet<(ServerId, Network)> {
    let members = BTreeSet::from_iter(edition.members());
    let servers = edition.server_ids().filter(|id| members.contains(&edition.agency_of(*id)));
    let addresses = servers.flat_map(|id| {
        let address = &edition.server(id).address;
        let networks: Vec<Network> = match address.to_socket_addrs() {
            Ok(found) => found.map(|it| it.ip().into()).collect(),
            Err(error) => {
                tracing::warn!("{address} was not found, so its last address is used: {error}");
                let note = note_of(id);
                old.lines().filter_map(|line| line.strip_prefix(&note)?.parse().ok()).collect()
            }
        };
        networks.into_iter().map(move |network| (id, network))
    });
    addresses.collect()
}

/// How a comment in the rules begins that keeps one of a server's addresses for the next run.
fn note_of(server: ServerId) -> String {
    format!("# server {server} is at ")
}
