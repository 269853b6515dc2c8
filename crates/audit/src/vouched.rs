//! How much of a recording holds even if retired keys have leaked.
//!
//! Whoever hands over a recording may have those keys, and end it before any later roster has a say.
//! So the blocks of a changed roster count only as far as an unbroken chain leads on from them to a
//! block that an honest replica must have precommitted. See [`RosterAge`]. They also count as far as
//! the reader's own recorder has signed them: see [`Attestation`](crate::Attestation).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_protocol::*;

use crate::{
    Entry, Recording, RecordingError,
    proofs::Input,
    recording::{Reading, Selection},
};

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "region {0}'s servers have changed, and retired keys could have forged the blocks that the recording \
     ends with. No recorder of ours has signed them. If you trust it all the same, give --its-own-world"
)]
pub struct Unvouched(pub RegionId);

/// Reads ahead in the regions whose seats have changed. It goes by the amendments that the reader knew
/// already, since a forger would leave them out.
pub struct Vouched {
    recording: Recording,
    reading: Reading,
    verifier: Verifier,
    lineages: Lineages,
    /// For each of those regions, the last tick that is vouched for so far, if any is.
    until: BTreeMap<RegionId, Option<Tick>>,
}

/// Each region's first state in a selection, and its blocks as far as each follows the one before.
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
    /// Reads until this tick is vouched for, or else to the ends of the selection's runs.
    pub fn up_to(
        recording: &Recording,
        selection: &Selection,
        tick: Tick,
    ) -> Result<Self, RecordingError> {
        let known = recording.known_edition();
        let changed = selection.whole_runs_of(|region| !known.former_group(region).is_empty());
        let mut vouched = Self {
            until: changed.regions().map(|region| (region, None)).collect(),
            reading: recording.read(changed),
            recording: recording.clone(),
            verifier: Verifier::new(recording.world().clone()),
            lineages: Lineages::default(),
        };
        vouched.read_on_to(tick).map(|()| vouched)
    }

    pub fn read_on_to(&mut self, tick: Tick) -> Result<(), RecordingError> {
        while self.until.values().any(|until| *until < Some(tick))
            && let Some(round) = self.reading.next()
        {
            self.take(round?.entries);
        }
        Ok(())
    }

    fn take(&mut self, entries: Vec<Entry>) {
        let (mut inputs, mut signed) = (Vec::new(), BTreeSet::new());
        for entry in entries {
            match Input::of(entry) {
                Ok(input) => inputs.push(input),
                Err(Entry::Attestation(it)) if self.recording.believes(it.agency) => {
                    if it.verify(&mut self.verifier).is_ok() {
                        signed.extend(it.headers);
                    }
                }
                Err(_) => {}
            }
        }
        for input in &inputs {
            self.lineages.take(input);
            self.lineages.0.entry(input.region()).and_modify(|lineage| lineage.believe(&signed));
        }
        let known = self.recording.known_edition();
        for (region, until) in &mut self.until {
            let lineage = self.lineages.0.get(region);
            *until = lineage.and_then(|it| it.vouched(known, &mut self.verifier)).max(*until);
        }
    }

    /// The last tick of a region that may be believed, if the recording has it.
    pub fn until(&self, region: RegionId) -> Result<Tick, Unvouched> {
        self.until.get(&region).map_or(Ok(Tick::NEVER), |until| until.ok_or(Unvouched(region)))
    }

    /// The same for all regions together.
    pub fn until_all(&self) -> Result<Tick, Unvouched> {
        self.until.keys().try_fold(Tick::NEVER, |least, region| Ok(least.min(self.until(*region)?)))
    }

    pub fn covers(&self, header: &Header) -> bool {
        self.until(header.region).is_ok_and(|until| header.last_tick <= until)
    }

    /// For the audit: no region's blocks go on in an outlived roster, beyond what is vouched for and
    /// before this tick.
    pub fn require_whole(&self, tick: Tick) -> Result<(), Unvouched> {
        self.until_all()?;
        let known = self.recording.known_edition();
        let mut last = self.lineages.0.values().flat_map(|it| &it.last).map(|it| &it.header);
        let is_short = |it: &Header| self.until(it.region).ok() < Some(tick.min(it.last_tick));
        let outrun = last.find(|it| age(known, it) == RosterAge::Outlived && is_short(it));
        outrun.map_or(Ok(()), |header| Err(Unvouched(header.region)))
    }
}

fn age(known: &Edition, header: &Header) -> RosterAge {
    known.roster_age(header.region, header.edition)
}

/// The blocks of a recording that retired keys cannot have forged. Each region's are in order, but
/// those beside a gap may come twice. Their signatures are still to be checked.
pub fn vouched_blocks(
    recording: &Recording,
) -> Result<impl Iterator<Item = CertifiedBlock>, RecordingError> {
    recording.learn_amendments();
    // A stretch ends where it is damaged.
    let blocks_of = |pass: Selection| {
        let mut lineages = Lineages::default();
        let mut vouched = Vouched::up_to(recording, &pass, Tick(0)).ok()?;
        let entries = recording.read(pass).map_while(Result::ok).flat_map(|round| round.entries);
        let inputs = entries.flat_map(Input::of).filter(move |input| lineages.take(input));
        Some(inputs.filter_map(move |input| {
            let Input::Block(block) = input else { return None };
            _ = vouched.read_on_to(block.header().last_tick);
            vouched.covers(block.header()).then_some(block)
        }))
    };
    Ok(recording.passes()?.into_iter().filter_map(blocks_of).flatten())
}

impl Lineages {
    /// Returns whether the input begins or extends one of them.
    pub fn take(&mut self, input: &Input) -> bool {
        match input {
            Input::Genesis(region, _) => self.begin(*region, None),
            Input::Checkpoint(proof, _) => self.begin(proof.header.region, Some(proof.clone())),
            Input::Block(block) => {
                self.0.get_mut(&block.header().region).is_some_and(|it| it.extend(&block.commit))
            }
        }
    }

    fn begin(&mut self, region: RegionId, unnamed: Option<Arc<Commit>>) -> bool {
        let is_first = !self.0.contains_key(&region);
        self.0.entry(region).or_insert(Lineage { unnamed, ..Lineage::default() });
        is_first
    }
}

impl Lineage {
    fn believe(&mut self, signed: &BTreeSet<Hash>) {
        let is_signed = |commit: &Arc<Commit>| signed.contains(&commit.header.hash());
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

    /// The last tick that it vouches for.
    fn vouched(&self, known: &Edition, verifier: &mut Verifier) -> Option<Tick> {
        if self.unnamed.iter().any(|proof| age(known, &proof.header) == RosterAge::Outlived) {
            return None;
        }
        let last = self.last.as_ref().filter(|it| verifier.certificate(it).is_ok());
        let proven = last.and_then(|last| match age(known, &last.header) {
            RosterAge::Present => Some(last.header.last_tick),
            RosterAge::Changed => Some(last.header.first_tick.minus(1)),
            RosterAge::Outlived => None,
        });
        proven.max(self.attested)
    }
}
