//! Forks between parts that have the same ticks (P4). Only one of those parts is replayed.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::{BLOCK_TICKS_MAX, Commit, Evidence, ProofError, RegionId, Tick, Verifier};

use crate::{Auditor, Entry, Recording, RecordingError, Span, log::Site, recording::Selection};

/// One region's blocks from all parts, and the first difference between them.
#[derive(Default)]
struct Comparison {
    recent: Vec<Arc<Commit>>,
    fork: Option<Evidence>,
    /// Where there is a rival that retired keys could have forged.
    unproven: Option<Tick>,
}

#[derive(Debug, thiserror::Error)]
pub enum RivalError {
    #[error(transparent)]
    Recording(#[from] RecordingError),
    #[error("the recordings hold two certified histories of region {0}: see `baton audit`")]
    Fork(RegionId),
}

/// Fails if parts disagree about any tick up to the end of these. Chains that have parted never meet
/// again, so before their start it reads only where each overlap ends.
pub fn require_unrivalled(recording: &Recording, ticks: Span) -> Result<(), RivalError> {
    let is_by_then = |fork: &Evidence| matches!(fork, Evidence::Fork(both) if both.iter().all(|it| it.header.first_tick <= ticks.end));
    let forks = compare(recording, ticks)?.into_values().filter_map(|it| it.fork);
    forks.filter(is_by_then).try_for_each(|fork| Err(RivalError::Fork(fork.region())))
}

/// The world must have the recording's amendments. It reads nothing unless parts overlap.
fn compare(
    recording: &Recording,
    ticks: Span,
) -> Result<BTreeMap<RegionId, Comparison>, RecordingError> {
    let mut verifier = Verifier::new(recording.world().clone());
    let mut regions = BTreeMap::<RegionId, Comparison>::new();
    for round in recording.read(Selection::overlaps(ticks)) {
        let round = round?;
        for entry in round.entries {
            let Entry::Block(block) = entry else { continue };
            regions.entry(block.header().region).or_default().add(block.commit, &mut verifier);
        }
        // A block that ends in the next window may begin in this one.
        let oldest = round.tick.minus(BLOCK_TICKS_MAX);
        for Comparison { recent, .. } in regions.values_mut() {
            recent.retain(|it| (oldest..=round.tick).contains(&it.header.last_tick));
        }
    }
    Ok(regions)
}

pub fn compare_overlaps(
    recording: &Recording,
    auditor: &mut Auditor,
) -> Result<(), RecordingError> {
    for (region, Comparison { fork, unproven, .. }) in compare(recording, Span::ALL)? {
        if let Some(fork) = fork {
            auditor.feed(Entry::Evidence(fork));
        } else if let Some(tick) = unproven {
            let message = format_args!(
                "the recordings differ in region {region} from tick {tick}. Its servers have changed \
                 since, so either it forked, or retired keys have forged one of them"
            );
            auditor.doubt(Site::at(region, tick), message);
        }
    }
    Ok(())
}

impl Comparison {
    /// A rival with no true certificate shows nothing, since anybody can make one.
    fn add(&mut self, commit: Arc<Commit>, verifier: &mut Verifier) {
        if self.fork.is_some() {
            return;
        }
        for rival in self.recent.iter().filter(|it| it.header.rivals(&commit.header)) {
            let fork = Evidence::Fork([rival.clone(), commit.clone()]);
            match fork.verify(verifier) {
                Ok(_) => return self.fork = Some(fork),
                Err(ProofError::Retired) => {
                    self.unproven.get_or_insert(commit.header.first_tick);
                }
                Err(_) => {}
            }
        }
        self.recent.push(commit);
    }
}
