//! What the names in an event list stand for.
//!
//! They are settled when the list is read, from files alone. So a misspelt name is found before
//! anything is sent, and a row means the same entity after every restart.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use baton_client::folded;
use baton_protocol::{AgencyId, Checkpoint, EntityId, World, decode};
use baton_setup::WorldFolder;

use crate::order::Subject;

/// The names that a list has looked up at the start of a world, folded. Its journal keeps them, so that
/// none changes its meaning in a branch.
pub type Settled = BTreeMap<String, EntityId>;

/// Everything is by its folded name.
pub struct Names<'a> {
    world: &'a World,
    agency: AgencyId,
    /// Its genesis is read when it is first needed, since most lists name only their own rows.
    unread: Option<&'a WorldFolder>,
    spawning_rows: HashMap<String, Vec<String>>,
    settled: Settled,
    at_start: HashMap<String, BTreeSet<EntityId>>,
    /// What each stood for in the rows that have been sent, here or in a parent world.
    when_sent: HashMap<String, BTreeSet<EntityId>>,
    /// Those that a row gives to an entity that exists.
    given: HashSet<String>,
}

impl<'a> Names<'a> {
    pub fn new(
        world: &'a World,
        folder: &'a WorldFolder,
        agency: AgencyId,
        settled: Settled,
    ) -> Self {
        // An agency that was admitted later had nothing at the start, and has no genesis to read.
        let unread =
            (usize::from(agency.0) < world.first_edition().agencies().len()).then_some(folder);
        let (spawning_rows, at_start, when_sent, given) = Default::default();
        Self { world, agency, unread, spawning_rows, settled, at_start, when_sent, given }
    }

    pub fn into_settled(self) -> Settled {
        self.settled
    }

    pub fn add_spawned(&mut self, name: &str, row: &str) {
        self.spawning_rows.entry(folded(name)).or_default().push(row.into());
    }

    pub fn add_given(&mut self, name: &str) {
        self.given.insert(folded(name));
    }

    pub fn add_sent(&mut self, name: &str, id: EntityId) {
        self.when_sent.entry(folded(name)).or_default().insert(id);
    }

    /// A row above that spawns it, or else the id of one of the agency's entities at the world's start.
    /// Rows come first, since a branch starts with what they have spawned in its parent. A name that
    /// was gone by the start of a branch stands for what it did in the parent's rows.
    pub fn bearer_of(&mut self, name: &str) -> Result<Subject> {
        let key = folded(name);
        match self.spawning_rows.get(&key).map(Vec::as_slice) {
            Some([only]) => return Ok(Subject::Row(only.clone())),
            Some(rows) => bail!("{} rows above spawn {name:?}: give a row, such as @1", rows.len()),
            None => self.read_genesis()?,
        }
        if let Some(kept) = self.settled.get(&key) {
            if let Some(other) =
                self.at_start.get(&key).into_iter().flatten().find(|it| *it != kept)
            {
                bail!(
                    "{name:?} was entity {kept} in the parent world, and {other} when this branch began: write id={kept} or id={other}"
                );
            }
            return Ok(Subject::Id(*kept));
        }
        let Some(ids) = self.at_start.get(&key).or(self.when_sent.get(&key)) else {
            bail!("no row above spawns {name:?}, and we had none of that name at the start")
        };
        match Vec::from_iter(ids)[..] {
            [only] => Ok(Subject::Id(*self.settled.entry(key).or_insert(*only))),
            _ => bail!("{} of our entities are named {name:?}: give an id", ids.len()),
        }
    }

    /// Refuses a bare number that is also the name of another of the agency's entities.
    pub fn check_number(&mut self, id: EntityId, text: &str) -> Result<()> {
        self.read_genesis()
            .with_context(|| format!("{text} may be a name. If not, write id={id}"))?;
        let key = folded(text);
        let is_name = self.spawning_rows.contains_key(&key)
            || self.settled.get(&key).is_some_and(|it| *it != id)
            || self.given.contains(&key)
            || [&self.at_start, &self.when_sent]
                .iter()
                .filter_map(|it| it.get(&key))
                .flatten()
                .any(|it| *it != id);
        ensure!(!is_name, "{text} is an id, and also a name of ours: write name={text} or id={id}");
        Ok(())
    }

    fn read_genesis(&mut self) -> Result<()> {
        let Some(folder) = self.unread else { return Ok(()) };
        for region in self.world.region_ids() {
            let genesis: Checkpoint = decode(&folder.read_genesis(self.world, region)?)?;
            let entities = genesis.residents.iter().map(|resident| &resident.entity);
            let ours = entities.filter(|entity| entity.agency == self.agency);
            for (name, id) in ours.filter_map(|it| Some((folded(&it.name()?), it.id))) {
                self.at_start.entry(name).or_default().insert(id);
            }
        }
        self.unread = None;
        Ok(())
    }
}
