//! A revision: shapes to draw or to erase, all in one tick.

use std::collections::BTreeSet;

use baton_client::folded;
use baton_protocol::{AgencyId, Name, Order, Rect, Tick, World, encode};
use baton_setup::Projection;
use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Atlas, BadShape, Shape,
    piece::{Attempt, Header, PART_BYTES},
    prepared::Extent,
};

const SHAPES_MAX: usize = 10_000;
/// A quarter of what an agency may hold in a region by default. A point takes 16.
const BYTES_MAX: usize = 16 << 20;

/// What each of a revision's entries begins with.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Heading {
    /// The rest of the shape follows.
    Draw(Name),
    Erase(Name, AgencyId),
}

impl Heading {
    pub fn name(&self) -> &Name {
        let (Self::Draw(name) | Self::Erase(name, _)) = self;
        name
    }
}

pub struct Revision {
    /// Each with all its bytes.
    entries: Vec<(Heading, Vec<u8>)>,
}

impl Revision {
    /// Each takes the place of the agency's shape of that name, if it has one.
    pub fn drawing(world: &World, shapes: &[Shape]) -> Result<Self, BadShape> {
        let entry = |shape: &Shape| {
            let heading = Heading::Draw(shape.name.clone());
            let mut bytes = encode(&heading);
            shape.write_body(&mut bytes).map_err(|why| BadShape::new(why).under(&*shape.name))?;
            Ok((heading, bytes))
        };
        let revision = Self::checked(shapes.iter().map(entry).collect::<Result<_, _>>()?)?;
        // Some of a district's zones may lie beyond the world. If all do, something is amiss.
        if shapes.iter().all(|it| Extent::of(&it.geometry).bounds(world, 0.0).is_none()) {
            let Rect { min, max } = world.bounds();
            let [[west, south], [east, north]] =
                [min, max].map(|corner| Projection::new(world.origin()).lon_lat(corner));
            return Err(BadShape::new(format!(
                "all of it is outside the world, which is from lon {west:.5}, lat {south:.5} to \
                 lon {east:.5}, lat {north:.5}"
            )));
        }
        Ok(revision)
    }

    /// Their `owner` must be the `writer`, or an expelled agency whose heir that is.
    pub fn erasing(
        world: &World,
        (writer, owner): (AgencyId, AgencyId),
        names: Vec<Name>,
    ) -> Result<Self, BadShape> {
        if !may_erase(world, writer, owner) {
            return Err(BadShape::new(
                "only a shape's own agency may erase it, or that one's heir",
            ));
        }
        let headings = names.into_iter().map(|name| Heading::Erase(name, owner));
        Self::checked(headings.map(|heading| (heading.clone(), encode(&heading))).collect())
    }

    fn checked(entries: Vec<(Heading, Vec<u8>)>) -> Result<Self, BadShape> {
        check_count(entries.len())?;
        let bytes: usize = entries.iter().map(|(_, bytes)| bytes.len()).sum();
        if bytes > BYTES_MAX {
            return Err(BadShape::new(format!(
                "these shapes take {bytes} bytes, and the most at a time is {BYTES_MAX}"
            )));
        }
        let (revision, mut seen) = (Self { entries }, BTreeSet::new());
        if let Some(name) = revision.names().find(|name| !seen.insert(folded(name))) {
            return Err(BadShape::new(format!("two shapes are named {:?}", &**name)));
        }
        Ok(revision)
    }

    pub fn names(&self) -> impl Iterator<Item = &Name> {
        self.entries.iter().map(|(heading, _)| heading.name())
    }

    pub fn erases(&self) -> bool {
        self.entries.iter().any(|(heading, _)| matches!(heading, Heading::Erase(..)))
    }

    /// The first shape that it is to erase, and that the atlas lacks.
    pub fn missing_from(&self, atlas: &Atlas) -> Option<&Name> {
        self.entries.iter().find_map(|(heading, _)| match heading {
            Heading::Erase(name, owner) if atlas.get(*owner, name).is_none() => Some(name),
            _ => None,
        })
    }

    /// Its parts and then its commit, for a caller that sends commands in its own way. If the commit
    /// overtakes a part, the shapes do not all change in one tick. The nonce must be new.
    pub fn orders(&self, nonce: u128, deadline: Tick) -> impl Iterator<Item = Order> {
        let attempt = Attempt { nonce, deadline };
        self.parts(attempt).chain([Header::Commit(attempt).spawn(&[])])
    }

    pub(crate) fn parts(&self, attempt: Attempt) -> impl Iterator<Item = Order> {
        self.entries.iter().zip(0..).flat_map(move |((_, bytes), entry)| {
            let count = bytes.len().div_ceil(PART_BYTES).try_into().expect("its bytes are bounded");
            let part =
                move |(bytes, index)| Header::Part { attempt, entry, index, count }.spawn(bytes);
            bytes.chunks(PART_BYTES).zip(0..).map(part)
        })
    }
}

pub(crate) fn may_erase(world: &World, writer: AgencyId, owner: AgencyId) -> bool {
    writer == owner || world.edition().heir_of(owner) == Some(writer)
}

pub(crate) fn check_count(count: usize) -> Result<(), BadShape> {
    let problem = || format!("give 1 to {SHAPES_MAX} shapes at a time, not {count}");
    (1..=SHAPES_MAX).contains(&count).then_some(()).ok_or_else(|| BadShape::new(problem()))
}
