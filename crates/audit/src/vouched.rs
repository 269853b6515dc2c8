//! How much of a recording holds even if retired keys have leaked.
//!
//! Whoever hands over a recording may have those keys, and end it before any later roster has a say.
//! So the blocks of a changed roster count only as far as an unbroken chain leads on from them to a
//! block that an honest replica must have precommitted. See [`RosterAge`].

use std::{collections::BTreeMap, path::Path, sync::Arc};

use baton_protocol::*;

use crate::{Entry, Recording, RecordingError};

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "region {0}'s seats have changed, and retired keys could have forged all that the recording has \
     of it. If you made the recording yourself, read it with its own world file"
)]
pub struct Unvouched(pub RegionId);

/// For each region whose seats have changed, the last tick that is vouched for, if any is.
pub struct Vouched(BTreeMap<RegionId, Option<Tick>>);

/// Each region's first state in a recording, and its blocks as far as each follows the one before.
/// Only these are vouched for, so a reader must take no others, even if these turn out to be spoilt.
#[derive(Default)]
pub struct Lineages(BTreeMap<RegionId, Lineage>);

#[derive(Default)]
struct Lineage {
    /// The proof of the checkpoint that it begins with, until one of its own headers has named that.
    unnamed: Option<Arc<Commit>>,
    last: Option<Arc<Commit>>,
    is_broken: bool,
}

impl Vouched {
    /// Goes by the amendments that the reader knows already, since a forger would leave them out. It
    /// reads the whole recording if there are any.
    pub fn of(world: &World, dir: &Path) -> Result<Self, RecordingError> {
        let known = world.edition();
        let is_changed = |region: &RegionId| !known.former_group(*region).is_empty();
        if !world.region_ids().any(|region| is_changed(&region)) {
            return Ok(Self(BTreeMap::new()));
        }
        let age = |header: &Header| known.roster_age(header.region, header.edition);
        let (mut verifier, mut lineages) = (Verifier::new(world.detached()), Lineages::default());
        for entry in Recording::open(world, dir)? {
            match entry? {
                Entry::Amendment(enacted) => _ = verifier.learn(enacted),
                entry => _ = lineages.take(&entry),
            }
        }
        let mut vouched = |Lineage { unnamed, last, .. }| {
            let has_start = unnamed.is_none_or(|proof| age(&proof.header) != RosterAge::Outlived);
            let last = last.filter(|it| has_start && verifier.certificate(it).is_ok())?;
            match age(&last.header) {
                RosterAge::Present => Some(last.header.last_tick),
                RosterAge::Changed => Some(last.header.first_tick.minus(1)),
                RosterAge::Outlived => None,
            }
        };
        let changed = lineages.0.into_iter().filter(|(region, _)| is_changed(region));
        Ok(Self(changed.map(|(region, it)| (region, vouched(it))).collect()))
    }

    /// The last tick of a region that may be believed, if the recording has it.
    pub fn until(&self, region: RegionId) -> Result<Tick, Unvouched> {
        self.0.get(&region).map_or(Ok(Tick::NEVER), |until| until.ok_or(Unvouched(region)))
    }

    /// The same for all regions together.
    pub fn until_all(&self) -> Result<Tick, Unvouched> {
        self.0.keys().try_fold(Tick::NEVER, |least, region| Ok(least.min(self.until(*region)?)))
    }
}

/// The blocks of a recording that retired keys cannot have forged, each region's in order. Their
/// signatures are still to be checked. They end where the recording is damaged.
pub fn vouched_blocks(
    world: &World,
    dir: &Path,
) -> Result<impl Iterator<Item = CertifiedBlock> + use<>, RecordingError> {
    let (vouched, mut lineages) = (Vouched::of(world, dir)?, Lineages::default());
    let entries = Recording::open(world, dir)?.map_while(Result::ok);
    let blocks =
        entries.filter(move |entry| lineages.take(entry)).filter_map(|entry| match entry {
            Entry::Block(block) => Some(block),
            _ => None,
        });
    Ok(blocks.filter(move |block| {
        let Header { region, last_tick, .. } = **block.header();
        vouched.until(region).is_ok_and(|until| last_tick <= until)
    }))
}

impl Lineages {
    /// Returns whether the entry begins or extends one of them.
    pub fn take(&mut self, entry: &Entry) -> bool {
        match entry {
            Entry::Genesis { region, .. } => self.begin(*region, None),
            Entry::Checkpoint { proof, .. } => self.begin(proof.header.region, Some(proof.clone())),
            Entry::Block(block) => {
                self.0.get_mut(&block.header().region).is_some_and(|it| it.extend(&block.commit))
            }
            _ => false,
        }
    }

    fn begin(&mut self, region: RegionId, unnamed: Option<Arc<Commit>>) -> bool {
        let is_first = !self.0.contains_key(&region);
        self.0.entry(region).or_insert(Lineage { unnamed, ..Lineage::default() });
        is_first
    }
}

impl Lineage {
    fn extend(&mut self, commit: &Arc<Commit>) -> bool {
        self.is_broken |=
            self.last.as_ref().is_some_and(|it| it.header.hash() != commit.header.parent);
        if !self.is_broken {
            self.unnamed.take_if(|proof| proof.header.checkpoint == commit.header.checkpoint);
            self.last = Some(commit.clone());
        }
        !self.is_broken
    }
}
