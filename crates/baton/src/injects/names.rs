//! What the names in an event list stand for.
//!
//! They are settled when the list is read, from files alone. So a misspelt name is found before
//! anything is sent, and a row means the same entity after every restart.

use std::collections::HashMap;

use anyhow::{Result, bail};
use baton_client::folded;
use baton_protocol::{AgencyId, Checkpoint, Name, World, decode};
use baton_setup::WorldFolder;

use crate::order::Subject;

pub struct Names<'a> {
    world: &'a World,
    agency: AgencyId,
    /// Its genesis is read when the first name is asked for, since most lists have none.
    unread: Option<&'a WorldFolder>,
    /// By their folded names.
    bearers: HashMap<String, Vec<Subject>>,
}

impl<'a> Names<'a> {
    pub fn new(world: &'a World, folder: &'a WorldFolder, agency: AgencyId) -> Self {
        Self { world, agency, unread: Some(folder), bearers: HashMap::new() }
    }

    pub fn add(&mut self, name: &Name, bearer: Subject) {
        self.bearers.entry(folded(name)).or_default().push(bearer);
    }

    /// A row above that spawns it, or else the id of one of the agency's entities at the world's start.
    /// Rows come first, since a branch starts with what they have spawned in its parent.
    pub fn bearer_of(&mut self, name: &str) -> Result<Subject> {
        self.read_genesis()?;
        let all = self.bearers.get(&folded(name)).into_iter().flatten();
        let (rows, ids): (Vec<_>, _) = all.partition(|it| matches!(it, Subject::Row(_)));
        match (&rows[..], &ids[..]) {
            ([only], _) | ([], [only]) => Ok((*only).clone()),
            ([], []) => {
                bail!("no row above spawns {name:?}, and we had none of that name at the start")
            }
            ([], _) => bail!("{} of our entities are named {name:?}: give an id", ids.len()),
            _ => bail!("{} rows above spawn {name:?}: give a row, such as @1", rows.len()),
        }
    }

    fn read_genesis(&mut self) -> Result<()> {
        let Some(folder) = self.unread else { return Ok(()) };
        let mut named = Vec::new();
        for region in self.world.region_ids() {
            let genesis: Checkpoint = decode(&folder.read_genesis(self.world, region)?)?;
            let entities = genesis.residents.iter().map(|resident| &resident.entity);
            let ours = entities.filter(|entity| entity.agency == self.agency);
            named.extend(ours.filter_map(|it| Some((it.name()?.into_owned(), it.id))));
        }
        self.unread = None;
        named.into_iter().for_each(|(name, id)| self.add(&name, Subject::Id(id)));
        Ok(())
    }
}
