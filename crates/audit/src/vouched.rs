//! How much of a recording holds even if retired keys have leaked.
//!
//! Whoever hands over a recording may have those keys, and end it before any later roster has a say.
//! So the blocks of a changed roster count only as far as an unbroken chain leads on from them to a
//! block that an honest replica must have precommitted. See [`RosterAge`]. They also count as far as
//! the reader's own recorder has signed them: see [`Attestation`].

use std::{collections::BTreeMap, path::Path, sync::Arc};

use baton_protocol::*;

use crate::{Attestation, Entry, Recording, RecordingError};

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "region {0}'s seats have changed, and retired keys could have forged the blocks that the recording \
     ends with. No recorder of ours has signed them. If you trust it all the same, give --its-own-world"
)]
pub struct Unvouched(pub RegionId);

/// A recording's folder, and whose signatures in it the reader believes. A bare path believes none.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub dir: &'a Path,
    pub believed: &'a [AgencyId],
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for Source<'a> {
    fn from(dir: &'a P) -> Self {
        Self { dir: dir.as_ref(), believed: &[] }
    }
}

/// For each region whose seats have changed, the last tick that is vouched for, if any is.
pub struct Vouched {
    until: BTreeMap<RegionId, Option<Tick>>,
    /// A region whose blocks go on, in an outlived roster, beyond that tick.
    outrun: Option<RegionId>,
}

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
    /// The last tick that a recorder which is believed has signed.
    attested: Option<Tick>,
}

impl Vouched {
    /// Goes by the amendments that the reader knows already, since a forger would leave them out. It
    /// reads the whole recording if there are any.
    pub fn of(world: &World, Source { dir, believed }: Source) -> Result<Self, RecordingError> {
        let known = world.edition();
        let is_changed = |region: &RegionId| !known.former_group(*region).is_empty();
        if !world.region_ids().any(|region| is_changed(&region)) {
            return Ok(Self { until: BTreeMap::new(), outrun: None });
        }
        let age = |header: &Header| known.roster_age(header.region, header.edition);
        let (mut verifier, mut lineages) = (Verifier::new(world.detached()), Lineages::default());
        for entry in Recording::open(world, dir)? {
            match entry? {
                Entry::Amendment(enacted) => _ = verifier.learn(enacted),
                Entry::Attestation(it) if believed.contains(&it.agency) => {
                    if it.verify(&mut verifier).is_ok() {
                        lineages.0.values_mut().for_each(|lineage| lineage.believe(&it));
                    }
                }
                entry => _ = lineages.take(&entry),
            }
        }
        let is_outrun = |Lineage { last, attested, .. }: &Lineage| {
            let mut last = last.iter().map(|commit| &commit.header);
            last.any(|it| age(it) == RosterAge::Outlived && Some(it.last_tick) > *attested)
        };
        let outrun = lineages.0.iter().find(|(_, it)| is_outrun(it)).map(|(region, _)| *region);
        let mut vouched = |Lineage { unnamed, last, attested, .. }| {
            if unnamed.is_some_and(|proof| age(&proof.header) == RosterAge::Outlived) {
                return None;
            }
            let last = last.filter(|it| verifier.certificate(it).is_ok());
            let proven = last.and_then(|last| match age(&last.header) {
                RosterAge::Present => Some(last.header.last_tick),
                RosterAge::Changed => Some(last.header.first_tick.minus(1)),
                RosterAge::Outlived => None,
            });
            proven.max(attested)
        };
        let changed = lineages.0.into_iter().filter(|(region, _)| is_changed(region));
        Ok(Self { until: changed.map(|(region, it)| (region, vouched(it))).collect(), outrun })
    }

    /// The last tick of a region that may be believed, if the recording has it.
    pub fn until(&self, region: RegionId) -> Result<Tick, Unvouched> {
        self.until.get(&region).map_or(Ok(Tick::NEVER), |until| until.ok_or(Unvouched(region)))
    }

    /// The same for all regions together.
    pub fn until_all(&self) -> Result<Tick, Unvouched> {
        self.until.keys().try_fold(Tick::NEVER, |least, region| Ok(least.min(self.until(*region)?)))
    }

    /// For the audit, which reads on to the end of every region.
    pub fn require_whole(&self) -> Result<(), Unvouched> {
        self.until_all().and(self.outrun.map_or(Ok(()), |region| Err(Unvouched(region))))
    }
}

/// The blocks of a recording that retired keys cannot have forged, each region's in order. Their
/// signatures are still to be checked. They end where the recording is damaged.
pub fn vouched_blocks(
    world: &World,
    source: Source,
) -> Result<impl Iterator<Item = CertifiedBlock> + use<>, RecordingError> {
    let (vouched, mut lineages) = (Vouched::of(world, source)?, Lineages::default());
    let entries = Recording::open(world, source.dir)?.map_while(Result::ok);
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
    fn believe(&mut self, attestation: &Attestation) {
        let is_signed = |commit: &Arc<Commit>| attestation.headers.contains(&commit.header.hash());
        self.unnamed.take_if(|proof| is_signed(proof));
        if let Some(last) = self.last.as_ref().filter(|last| is_signed(last)) {
            self.attested = Some(last.header.last_tick);
        }
    }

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
