//! The `[[fault]]` table: what goes wrong, for whom, and when.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, value::MapAccessDeserializer},
};

use super::Cell;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub for_s: Option<f64>,
    #[serde(rename = "do")]
    pub harm: Harm,
    pub how: Option<Lie>,
    pub who: Who,
    pub delay_ms: Option<f64>,
    pub skew_ms: Option<f64>,
    pub one_way: Option<bool>,
    pub within: Option<bool>,
    pub mbit_s: Option<f64>,
    pub at_once: Option<bool>,
    pub cores: Option<f64>,
    pub share: Option<f64>,
    pub sync_ms: Option<f64>,
    pub percent: Option<f64>,
    pub rtt_ms: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    Kill,
    Pause,
    Wipe,
    PowerLoss,
    Rollback,
    Corrupt,
    Split,
    Skew,
    Lie,
    Throttle,
    Starve,
    SlowDisk,
    Lose,
    Distance,
}

impl Harm {
    /// Whether the server's process is gone while this lasts.
    pub fn ends_process(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::PowerLoss | Self::Rollback | Self::Corrupt)
    }

    /// Whether it only makes a server poor. Such a server still counts towards a quorum, and all of
    /// its regions are hit.
    pub fn degrades(self) -> bool {
        matches!(self, Self::Starve | Self::SlowDisk | Self::Lose | Self::Distance)
    }

    pub fn needs_links(self) -> bool {
        matches!(self, Self::Throttle | Self::Lose | Self::Distance)
    }

    /// Whether this is done inside the server's process, which a plain server has no means for.
    pub fn works_from_inside(self) -> bool {
        matches!(self, Self::PowerLoss | Self::Split | Self::Skew | Self::Lie)
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
pub enum Lie {
    Silent,
    Slow,
    Censor,
    Equivocate,
    Duplicate,
    Erase,
    Seize,
    Replay,
    Forge,
    Mislead,
    Flood,
    Wedge,
    Grind,
    Hoard,
    Bloat,
    Announce,
    Frame,
    Stall,
    Dissemble,
    Misdate,
    Omit,
    Abstain,
    Usurp,
    Splice,
    Smuggle,
    Scatter,
    Divide,
    Confide,
    Skim,
    Relay,
    Trip,
    Lurk,
    Tease,
    Feint,
}

impl Lie {
    /// Whether the liar's whole agency attacks, with its client key too. Such an agency may harm
    /// itself, so its own entities and commands no longer count in a run's figures.
    pub fn is_siege(self) -> bool {
        matches!(self, Self::Wedge | Self::Grind | Self::Hoard | Self::Bloat | Self::Frame)
    }

    /// Whether it is told only where regions share a chain.
    pub fn is_of_siblings(self) -> bool {
        matches!(self, Self::Splice | Self::Smuggle | Self::Scatter)
    }

    /// Whether it tries to leave its mates with different locks.
    pub fn aims_at_locks(self) -> bool {
        matches!(self, Self::Stall | Self::Divide | Self::Confide)
    }

    /// Whether it plans for the order in which seats lead.
    pub fn aims_at_succession(self) -> bool {
        matches!(self, Self::Skim | Self::Relay | Self::Trip | Self::Lurk)
    }

    /// Whether it takes a seat on the council to tell it.
    pub fn is_of_council(self) -> bool {
        matches!(self, Self::Dissemble | Self::Misdate | Self::Omit | Self::Abstain | Self::Usurp)
    }
}

impl Fault {
    pub fn is_siege(&self) -> bool {
        self.how.is_some_and(Lie::is_siege)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.harm.serialize(&mut *f)?;
        if let Some(how) = self.how {
            f.write_str(": ")?;
            how.serialize(f)?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Who {
    All,
    LeaderOf(Cell),
    ReplicasOf { region: Cell, count: usize },
    Agency(u16),
    Servers(Vec<u16>),
    ShareOfServers(f64),
    ShareOfRegions(f64),
}

impl Who {
    /// The region that the fault is aimed at, if it names one.
    pub fn region(&self) -> Option<Cell> {
        match self {
            Self::LeaderOf(region) | Self::ReplicasOf { region, .. } => Some(*region),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WhoKeys {
    leader_of: Option<Cell>,
    replicas_of: Option<Cell>,
    count: Option<usize>,
    agency: Option<u16>,
    servers: Option<Vec<u16>>,
    share_of_servers: Option<f64>,
    share_of_regions: Option<f64>,
}

impl WhoKeys {
    fn choice(self) -> Result<Who, &'static str> {
        if self.count.is_some() && self.replicas_of.is_none() {
            return Err("`count` goes with `replicas_of`");
        }
        let count = self.count.unwrap_or(1);
        let choices = [
            self.leader_of.map(Who::LeaderOf),
            self.replicas_of.map(|region| Who::ReplicasOf { region, count }),
            self.agency.map(Who::Agency),
            self.servers.map(Who::Servers),
            self.share_of_servers.map(Who::ShareOfServers),
            self.share_of_regions.map(Who::ShareOfRegions),
        ];
        let mut given = choices.into_iter().flatten();
        match (given.next(), given.next()) {
            (Some(who), None) => Ok(who),
            _ => Err("give exactly one of leader_of, replicas_of, agency, servers, \
                      share_of_servers and share_of_regions"),
        }
    }
}

/// By hand, because an untagged enum would not say which key is wrong.
impl<'de> Deserialize<'de> for Who {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(WhoVisitor)
    }
}

struct WhoVisitor;

impl<'de> de::Visitor<'de> for WhoVisitor {
    type Value = Who;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(r#""all" or a table such as { agency = 3 }"#)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Who, E> {
        match text {
            "all" => Ok(Who::All),
            _ => Err(E::invalid_value(de::Unexpected::Str(text), &self)),
        }
    }

    fn visit_map<M: de::MapAccess<'de>>(self, map: M) -> Result<Who, M::Error> {
        WhoKeys::deserialize(MapAccessDeserializer::new(map))?.choice().map_err(de::Error::custom)
    }
}
