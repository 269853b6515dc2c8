//! Looking out for a fork, which takes more than f colluders and which no protocol can prevent.
//!
//! Two branches differ at every height after they part. So every replica shows the same few
//! heights to its mates and its neighbours, and whoever sees two headers for one has the proof.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use baton_protocol::*;

use crate::{turn::Turn, *};

const SHOWN_EVERY: u32 = 64;

#[derive(Default)]
pub(crate) struct Forks {
    /// The last head from each replica of each neighbour. It is verified only if it conflicts.
    shown: BTreeMap<RegionId, BTreeMap<ServerId, Arc<Commit>>>,
    found: BTreeSet<RegionId>,
}

impl Forks {
    pub fn show(turn: &mut Turn, commit: &Arc<Commit>) {
        // Staggered, so that a server's regions do not all show theirs in one tick.
        if commit.header.height.plus(turn.me.region.0.into()).0.is_multiple_of(SHOWN_EVERY) {
            let head = Message::Head { commit: Some(commit.clone()), ask: false };
            turn.tell_neighbours(&head);
            turn.tell_group(head);
        }
    }

    pub fn compare_neighbour(
        &mut self,
        turn: &mut Turn,
        from: ServerId,
        theirs: Arc<Commit>,
    ) -> Result<Option<Evidence>, ProofError> {
        let (world, region) = (&turn.me.world, theirs.header.region);
        let seals = &theirs.certificate.seals;
        let bounded = seals.len() <= world.group_size()
            && seals.iter().all(|(_, seal)| seal.path.len() <= Seal::PATH_MAX);
        if !bounded
            || !turn.me.neighbours().contains(&region)
            || world.seat_of(region, from).is_none()
        {
            return Err(ProofError::Stranger);
        }
        let shown = self.shown.entry(region).or_default();
        for other in shown.values().filter(|other| {
            other.header.height == theirs.header.height && other.header != theirs.header
        }) {
            turn.verifier.commit(&theirs)?;
            if turn.verifier.commit(other).is_ok() {
                return Ok(Some(Evidence::Fork([other.clone(), theirs])));
            }
        }
        shown.insert(from, theirs);
        Ok(None)
    }

    /// Holds a mate's head against our own chain.
    pub fn compare_own(
        turn: &mut Turn,
        head: Option<&Arc<Commit>>,
        theirs: &Arc<Commit>,
    ) -> Result<Option<Evidence>, ProofError> {
        let height = theirs.header.height;
        let newest = head.filter(|head| head.header.height == height).cloned();
        let ours = newest.or_else(|| Some(turn.history.decided(turn.me.region, height)?.commit));
        let Some(ours) = ours.filter(|ours| ours.header != theirs.header) else { return Ok(None) };
        turn.verifier.commit(theirs)?;
        Ok(Some(Evidence::Fork([ours, theirs.clone()])))
    }

    /// Passes a verified fork to all who need it, once.
    pub fn spread(&mut self, turn: &mut Turn, fork: &Evidence) {
        let (region, ours) = (fork.region(), turn.me.region);
        if (region != ours && !turn.me.neighbours().contains(&region)) || !self.found.insert(region)
        {
            return;
        }
        turn.took(Path::ForkFound);
        let message = Message::Evidence(fork.clone());
        if region == ours {
            turn.tell_neighbours(&message);
        } else {
            turn.send(
                turn.me.world.region(region).servers.iter().copied().collect(),
                region,
                message.clone(),
            );
        }
        turn.tell_group(message);
    }
}
