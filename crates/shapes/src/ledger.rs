//! What the pieces of one tick mean.
//!
//! - **S1** An entry counts if all its parts are there, and its agency has committed its attempt in time.
//! - **S2** Of the entries that count for one shape, that with the latest commit is in force.
//! - **S3** A piece is retired only if that can change no shape, however late it happens.

use std::{collections::BTreeMap, sync::Arc};

use baton_client::folded;
use baton_protocol::{AgencyId, Entity, EntityId, Tick, World};
use borsh::BorshDeserialize;

use crate::{
    Shape,
    piece::{Attempt, Header},
    revision::{Heading, may_erase},
};

/// A shape's agency, and its folded name.
pub(crate) type Key = (AgencyId, String);

/// An entry that counts.
pub(crate) struct Entry {
    pub heading: Heading,
    pub commit: Arc<Entity>,
    /// In order.
    pub parts: Vec<Arc<Entity>>,
}

impl Entry {
    /// S1, for a commit that came in time.
    fn new(commit: &Arc<Entity>, mut parts: Vec<(u16, u16, &Arc<Entity>)>) -> Option<Self> {
        parts.sort_by_key(|(index, ..)| *index);
        let is_in_place = |(place, (index, count, _)): (usize, &(u16, u16, _))| {
            (usize::from(*index), usize::from(*count)) == (place, parts.len())
        };
        parts.iter().enumerate().all(is_in_place).then_some(())?;
        let parts = Vec::from_iter(parts.into_iter().map(|(.., part)| part.clone()));
        let heading = Heading::deserialize(&mut bytes_of(parts.first()?)).ok()?;
        Some(Self { heading, commit: commit.clone(), parts })
    }

    fn key(&self, world: &World) -> Option<Key> {
        let owner = match self.heading {
            Heading::Draw(_) => self.commit.agency,
            Heading::Erase(_, owner) => owner,
        };
        may_erase(world, self.commit.agency, owner).then(|| (owner, folded(self.heading.name())))
    }

    /// `None` for an erasure, and for bytes that are no shape, which any agency may have written.
    pub fn shape(&self) -> Option<Shape> {
        let bytes = Vec::from_iter(self.parts.iter().map(|part| bytes_of(part))).concat();
        let mut rest = &bytes[..];
        let Heading::Draw(name) = Heading::deserialize(&mut rest).ok()? else { return None };
        Shape::from_body(name, rest).ok()
    }

    fn ids(&self) -> impl Iterator<Item = EntityId> {
        self.parts.iter().chain([&self.commit]).map(|piece| piece.id)
    }
}

fn bytes_of(part: &Entity) -> &[u8] {
    Header::read(&part.attributes).map_or(&[], |(_, bytes)| bytes)
}

/// The first commit of each attempt that has had one in time.
fn commits(pieces: &[Arc<Entity>]) -> BTreeMap<(AgencyId, Attempt), &Arc<Entity>> {
    let mut commits = BTreeMap::new();
    for piece in pieces {
        if let Some((Header::Commit(attempt), _)) = Header::read(&piece.attributes)
            && piece.born <= attempt.deadline
        {
            let first = commits.entry((piece.agency, attempt)).or_insert(piece);
            *first = if piece.id < first.id { piece } else { first };
        }
    }
    commits
}

/// S2. A region's ids rise, so they put its commits in order.
pub(crate) fn in_force(world: &World, pieces: &[Arc<Entity>]) -> BTreeMap<Key, Entry> {
    let (commits, mut entries) = (commits(pieces), BTreeMap::new());
    for piece in pieces {
        if let Some((Header::Part { attempt, entry, index, count }, _)) =
            Header::read(&piece.attributes)
            && let Some(commit) = commits.get(&(piece.agency, attempt))
        {
            let (_, parts) = entries.entry((commit.id, entry)).or_insert((*commit, Vec::new()));
            parts.push((index, count, piece));
        }
    }
    let mut newest = BTreeMap::new();
    for entry in entries.into_values().filter_map(|(commit, parts)| Entry::new(commit, parts)) {
        newest.extend(entry.key(world).map(|key| (key, entry)));
    }
    newest
}

/// S3: the pieces that one agency may retire.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Litter {
    /// What has been replaced or erased, or can no longer be committed.
    pub(crate) dead: Vec<EntityId>,
    /// These hide some of the dead, and so may go only when all of those have gone.
    pub(crate) erasures: Vec<EntityId>,
}

impl Litter {
    /// `pieces` are all that the home region has at `tick`.
    pub fn of(world: &World, agency: AgencyId, pieces: &[Arc<Entity>], tick: Tick) -> Self {
        let mut draws_by_id = BTreeMap::<EntityId, bool>::new();
        for entry in in_force(world, pieces).values() {
            let draws = matches!(entry.heading, Heading::Draw(_));
            entry.ids().for_each(|id| *draws_by_id.entry(id).or_default() |= draws);
        }
        let commits = commits(pieces);
        let awaits_commit = |piece: &Entity| match Header::read(&piece.attributes) {
            Some((Header::Part { attempt, .. }, _)) => {
                tick <= attempt.deadline && !commits.contains_key(&(piece.agency, attempt))
            }
            _ => false,
        };
        let mut litter = Self::default();
        for piece in pieces.iter().filter(|it| world.edition().commander_of(it.agency) == agency) {
            match draws_by_id.get(&piece.id) {
                None if !awaits_commit(piece) => litter.dead.push(piece.id),
                Some(false) => litter.erasures.push(piece.id),
                None | Some(true) => {}
            }
        }
        litter
    }
}
