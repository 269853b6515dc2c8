//! An agency's card: all that it tells the others in order to join a world, and nothing secret.

use std::{fmt, num::NonZeroU32, ops::Deref, path::Path, str::FromStr};

use baton_protocol::{
    Agency, AgencyId, Charter, Edition, EditionId, PublicKey, Quotas, Server, World,
};
use serde::{Deserialize, Serialize};

use crate::{
    FileError, Network, TomlFile, WorldFolder,
    file::{self, Readers},
    new_key, write_key,
};

macro_rules! checked_text {
    ($(#[$doc:meta])* $name:ident, $is_valid:expr, $problem:literal) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $name(String);

        impl TryFrom<String> for $name {
            type Error = &'static str;
            fn try_from(text: String) -> Result<Self, Self::Error> {
                $is_valid(&text).then_some(Self(text)).ok_or($problem)
            }
        }

        impl FromStr for $name {
            type Err = &'static str;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.to_owned().try_into()
            }
        }

        impl From<$name> for String {
            fn from(text: $name) -> Self {
                text.0
            }
        }

        impl Deref for $name {
            type Target = str;
            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self)
            }
        }
    };
}

checked_text!(
    /// An agency's name. Its characters are restricted because others choose it, and it ends up in
    /// our file names and on our terminal.
    AgencyName,
    Agency::is_name,
    "must be 1 to 64 letters, digits, hyphens and underscores"
);
checked_text!(
    /// Where a server is reached.
    Address,
    is_address,
    "must be host:port, such as baton.example.org:7400"
);

fn is_address(text: &str) -> bool {
    text.rsplit_once(':').is_some_and(|(host, port)| {
        let plain = !host.is_empty() && host.chars().all(|c| c.is_ascii_graphic() && c != '/');
        plain && port.parse::<u16>().is_ok_and(|port| port != 0)
    })
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub name: AgencyName,
    pub key: PublicKey,
    /// What all its servers together can send to other agencies, and receive from them. It is no
    /// part of the world, so it may change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_mbit_s: Option<NonZeroU32>,
    /// Where its servers, gateways and recorders connect from, for the others' firewalls. It is no part of
    /// the world either. With none, it may be anywhere.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connects_from: Vec<Network>,
    /// How many of its last servers begin in no group, and stand by for the others.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub standbys: usize,
    /// An agency that only commands and watches has none.
    #[serde(default, rename = "server", skip_serializing_if = "Vec::is_empty")]
    pub servers: Vec<CardServer>,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CardServer {
    pub key: PublicKey,
    pub address: Address,
}

impl Card {
    /// Makes an agency's keys in its folder.
    pub fn enrol(
        folder: &WorldFolder,
        name: AgencyName,
        addresses: impl IntoIterator<Item = Address>,
    ) -> Result<Self, FileError> {
        let make_key = |path: &Path| {
            let key = new_key();
            write_key(path, &key).map(|()| key.public())
        };
        let key = make_key(&folder.agency_key_file(&name))?;
        let servers = addresses.into_iter().enumerate().map(|(place, address)| {
            Ok(CardServer { key: make_key(&folder.server_key_file(&name, place))?, address })
        });
        let servers = servers.collect::<Result<_, _>>()?;
        let card =
            Self { name, key, link_mbit_s: None, connects_from: Vec::new(), standbys: 0, servers };
        folder.mark_enrolled(&card).map(|()| card)
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        let file = TomlFile::read(path)?;
        let card: Self = file.parse()?;
        if card.standbys > 0 && card.standbys >= card.servers.len() {
            return Err(file.error_at("standbys", "must be fewer than the card's servers"));
        }
        Ok(card)
    }

    /// Those of its servers that are given seats from the start.
    pub fn working_servers(&self) -> usize {
        self.servers.len().saturating_sub(self.standbys)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        file::create(path, Readers::Anyone, &self.text())
    }

    pub(crate) fn text(&self) -> String {
        let body = toml::to_string(self).expect("a card is only text");
        format!("# An agency's card for a Baton world. It is public.\n\n{body}")
    }

    pub fn has_keys_of(&self, other: &Self) -> bool {
        let servers = |card: &Self| Vec::from_iter(card.servers.iter().map(|server| server.key));
        self.key == other.key && servers(self) == servers(other)
    }

    /// Gives the agency of this name the card's keys and addresses. Its servers keep their seats.
    pub fn replace_in(&self, charter: &mut Charter) -> Result<(), &'static str> {
        let agency = charter.agencies.iter().position(|agency| *agency.name == *self.name);
        let agency = agency.ok_or("the world has no agency of this name")?;
        let theirs = charter.servers.iter_mut().filter(|server| server.agency.index() == agency);
        let theirs = Vec::from_iter(theirs);
        if theirs.len() != self.servers.len() {
            return Err("the world gives this agency another number of servers");
        }
        for (server, CardServer { key, address }) in theirs.into_iter().zip(&self.servers) {
            (server.key, server.address) = (*key, address.to_string());
        }
        charter.agencies[agency].key = self.key;
        Ok(())
    }

    /// Whether this agency joined the world exactly as the card says.
    pub fn check_against(&self, world: &World) -> Result<(), &'static str> {
        let addresses = self.servers_in(world)?.map(|server| &*server.address);
        if !addresses.eq(self.servers.iter().map(|server| &*server.address)) {
            return Err("the world gives this agency's servers other addresses");
        }
        Ok(())
    }

    /// Whether this agency joined the world with these keys: no server more, and none less. A server may
    /// have moved since.
    pub fn check_keys_against(&self, world: &World) -> Result<(), &'static str> {
        self.servers_in(world).map(drop)
    }

    fn servers_in<'a>(
        &self,
        world: &'a World,
    ) -> Result<impl Iterator<Item = &'a Server>, &'static str> {
        let mut editions = (0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
        let joined = editions.find_map(|it| Some((it, it.agency_named(&self.name)?)));
        let (edition, agency) = joined.ok_or("the world has no agency of this name")?;
        if edition.agency(agency).key != self.key {
            return Err("the world gives this agency another key");
        }
        // An agency that is admitted brings its servers with the next amendment.
        let theirs_in = |it: &'a Edition| it.servers().iter().filter(move |it| it.agency == agency);
        let are_due = !self.servers.is_empty() && theirs_in(edition).next().is_none();
        let theirs = theirs_in(editions.next().filter(|_| are_due).unwrap_or(edition));
        if !theirs.clone().map(|s| s.key).eq(self.servers.iter().map(|s| s.key)) {
            return Err("the world gives this agency other servers");
        }
        Ok(theirs)
    }
}

/// A charter's agencies and servers. Agencies keep the cards' order, and take turns in the list
/// of servers: each one's first, then each one's second.
pub fn members(cards: &[Card], quotas: Quotas) -> (Vec<Agency>, Vec<Server>) {
    let agencies =
        cards.iter().map(|card| Agency { name: card.name.to_string(), key: card.key, quotas });
    let most = cards.iter().map(|card| card.servers.len()).max().unwrap_or(0);
    // The standbys come last, so that the others' ids are those that the regions are placed on.
    let turns = [0, 1].into_iter().flat_map(|sort| (0..most).map(move |place| (sort, place)));
    let servers = turns.flat_map(|(sort, place)| {
        cards.iter().zip(0..=u16::MAX).filter_map(move |(card, agency)| {
            let sorts = <[_; 2]>::from(card.servers.split_at(card.working_servers()));
            let CardServer { key, address } = sorts[sort].get(place)?.clone();
            Some(Server { agency: AgencyId(agency), key, address: address.into() })
        })
    });
    (agencies.collect(), servers.collect())
}
