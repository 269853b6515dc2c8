//! Checks what the neighbouring chains send, and gives each inbox the batches that have a certificate.

use std::collections::BTreeMap;

use baton_protocol::{
    Commit, CrewSlice, Hash, Moment, ProofError, RegionId, Seal, ServerId, StreamSlice, Stretch,
    Vote, VoteKind,
};

use super::{
    Arrivals, Collector,
    collector::{Sealed, Sender},
    record::Record,
};
use crate::{
    message::Message,
    patch::Patch,
    tuning::{CREW_SLICE_BYTES_MAX, EARLY_BYTES_KEPT, EARLY_BYTES_MAX, NOTICES_WITHIN},
    turn::Turn,
};

#[derive(Default)]
pub(crate) struct Receiver {
    /// By anchor.
    chains: BTreeMap<RegionId, Collector>,
    records: BTreeMap<RegionId, Record>,
    pub arrivals: Arrivals,
    /// No stretch that is held expires before this.
    next_expiry: Option<Moment>,
}

impl Receiver {
    /// Drops the stretches that have waited for a certificate in vain.
    pub fn advance(&mut self, turn: &mut Turn) {
        if self.next_expiry.is_some_and(|at| at <= turn.now) {
            let next = self.chains.values_mut().map(|it| it.expire(turn.now)).min();
            self.next_expiry = next.filter(|at| *at != Moment::NEVER);
        }
        self.next_expiry.into_iter().for_each(|at| turn.timer.wake_at(at));
    }

    /// Takes a notice, a seal or a certificate, with any stretches. A notice of no block stands for a quiet one.
    pub fn on_crew_slice(
        &mut self,
        turn: &mut Turn,
        patch: &mut Patch,
        from: ServerId,
        mut slice: CrewSlice,
    ) -> Result<(), ProofError> {
        let CrewSlice { precommit, seals, stretches } = &slice;
        if precommit.value.is_none() && seals.is_empty() && stretches.is_empty() {
            if let Some((seat, _)) = self.sender(turn, patch, precommit.region, from) {
                self.arrivals.note_quiet(turn, seat, *precommit);
            }
            return Ok(());
        }
        let (anchor, block) = (precommit.region, precommit.value.ok_or(ProofError::WrongContent)?);
        if precommit.kind != VoteKind::Precommit
            || !stretches.iter().all(|it| it.is_possible(&turn.me.world))
            || stretches.iter().map(Stretch::size).sum::<usize>() > CREW_SLICE_BYTES_MAX
            || seals.len() > turn.me.world.group_size()
            || seals.iter().any(|(_, seal)| seal.path.len() > Seal::PATH_MAX)
            || (slice.is_early() && !stretches.iter().all(|it| it.block() == Some(block)))
        {
            return Err(ProofError::WrongContent);
        }
        // While seats change hands, an honest sender may go by another edition than ours.
        let is_own = |(seat, _): &Sender| !matches!(seals[..], [(other, _)] if other != *seat);
        let sender = self.sender(turn, patch, anchor, from).filter(is_own);
        if let Some(sender) = sender {
            self.count(turn, sender, block, &slice)?;
        }
        if slice.is_early() {
            if let Some(sender) = sender {
                let stretches = slice.stretches.into_iter();
                stretches.for_each(|it| self.hold(turn, patch, (anchor, sender), block, it));
                self.review(turn, patch, slice.precommit);
            }
            return Ok(());
        }
        self.review(turn, patch, slice.precommit);
        // Most come a second time, from our other partner. A mate's copy says more than its batches.
        slice.stretches.retain(|it| turn.me.mates.contains(&from) || !is_received(patch, it));
        slice.into_slices().try_for_each(|it| give(turn, patch, from, it))?;
        self.release(turn, patch, anchor);
        // A later block's notices may have overtaken these batches.
        for block in self.chains.get(&anchor).map(Collector::blocks).unwrap_or_default() {
            self.announce(turn, patch, anchor, block);
        }
        Ok(())
    }

    /// Takes a long stretch that has left before its block was committed.
    pub fn on_stretch(
        &mut self,
        turn: &mut Turn,
        patch: &mut Patch,
        from: ServerId,
        stretch: Stretch,
    ) -> Result<(), ProofError> {
        let is_possible = stretch.is_possible(&turn.me.world) && stretch.size() <= EARLY_BYTES_MAX;
        let block =
            is_possible.then(|| stretch.block()).flatten().ok_or(ProofError::WrongContent)?;
        let edition = turn.me.world.edition_named(stretch.header.edition);
        if let Some(&anchor) = edition.and_then(|it| it.siblings(stretch.header.region).first())
            && let Some(sender) = self.sender(turn, patch, anchor, from)
        {
            self.hold(turn, patch, (anchor, sender), block, stretch);
            self.release(turn, patch, anchor);
            self.announce(turn, patch, anchor, block);
        }
        Ok(())
    }

    /// Takes the certificate of a stream slice, from anybody, if it proves something that is held.
    pub fn on_commit(
        &mut self,
        turn: &mut Turn,
        patch: &mut Patch,
        commit: &Commit,
    ) -> Result<(), ProofError> {
        let (anchor, _) = commit.certificate.place(&commit.header);
        if let Some(collector) = self.chains.get_mut(&anchor)
            && let precommit @ Vote { value: Some(block), .. } = commit.vote()
            && collector.stretches(block).next().is_some()
        {
            turn.verifier.certificate(commit)?;
            let certificate = Sealed { precommit, seals: commit.certificate.seals.clone() };
            hand_out(turn, patch, collector, block, &certificate);
        }
        Ok(())
    }

    /// Gives the inboxes all that is held of this chain, has a certificate, and is next in its stream.
    pub fn release(&mut self, turn: &mut Turn, patch: &mut Patch, anchor: RegionId) {
        let Some(collector) = self.chains.get_mut(&anchor) else { return };
        let certified = |block| Some((block, collector.certificate(block, turn.me.world.f())?));
        let mut blocks = Vec::from_iter(collector.blocks().into_iter().filter_map(certified));
        blocks.sort_by_key(|(_, certificate)| certificate.precommit.height);
        for (block, certificate) in blocks {
            hand_out(turn, patch, collector, block, &certificate);
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.chains.values().map(Collector::held_bytes).sum()
    }

    /// The server's seat, if it has one on this chain, and that is a neighbour's. A chain has only the one
    /// name, or a seat would have a room for each of its regions.
    fn sender(
        &self,
        turn: &Turn,
        patch: &Patch,
        anchor: RegionId,
        from: ServerId,
    ) -> Option<Sender> {
        let world = &turn.me.world;
        let seat = world.edition().seat_of(anchor, from)?;
        let borders_on_us = |theirs: &RegionId| {
            world.neighbours(*theirs).iter().any(|neighbour| patch.siblings.contains(neighbour))
        };
        let chain = world.edition().siblings(anchor);
        let is_neighbour = self.chains.contains_key(&anchor) || chain.iter().any(borders_on_us);
        (is_neighbour && chain.first() == Some(&anchor)).then_some((seat, from))
    }

    /// Enters a slice's notice or seals. They are checked as they come, at their sender's cost.
    fn count(
        &mut self,
        turn: &mut Turn,
        sender: Sender,
        block: Hash,
        CrewSlice { precommit, seals, .. }: &CrewSlice,
    ) -> Result<(), ProofError> {
        let collector = self.chains.entry(precommit.region).or_default();
        match seals.len() {
            0 => {
                collector.add_notice(sender, block, (*precommit, turn.now));
                return Ok(());
            }
            // A seal beyond the quorum is not worth a signature check.
            _ if collector.certificate(block, turn.me.world.f()).is_some() => return Ok(()),
            1 => turn.verifier.seals(precommit, seals, 1)?,
            _ => turn.verifier.quorum(precommit, seals)?,
        }
        collector.add_seals(sender, block, Sealed { precommit: *precommit, seals: seals.clone() });
        Ok(())
    }

    fn hold(
        &mut self,
        turn: &mut Turn,
        patch: &mut Patch,
        (anchor, sender): (RegionId, Sender),
        block: Hash,
        stretch: Stretch,
    ) {
        if let Some(index) = patch.index_of(stretch.to) {
            patch.replicas[index].if_running(turn, |it, _| it.on_early(sender.1, &stretch));
        }
        self.chains.entry(anchor).or_default().add_stretch(turn.now, sender, block, stretch);
        self.next_expiry.get_or_insert(turn.now + EARLY_BYTES_KEPT);
    }

    /// Acts on all that has been sent of this precommit's block.
    fn review(&mut self, turn: &mut Turn, patch: &mut Patch, precommit: Vote) {
        let (anchor, Some(block)) = (precommit.region, precommit.value) else { return };
        let Some(collector) = self.chains.get(&anchor) else { return };
        if let Some(Sealed { precommit, .. }) = collector.certificate(block, turn.me.world.f()) {
            self.records.entry(anchor).or_default().on_certificate(turn, block);
            self.arrivals.note(turn, precommit, collector.last_tick(block));
            return self.release(turn, patch, anchor);
        }
        let notices = collector.notices(precommit, turn.me.world.group_size());
        // A seat whose notice is much older may have given up on the round since.
        if notices.is_some_and(|(first, last)| last - first <= NOTICES_WITHIN && last == turn.now)
            && precommit.edition == turn.me.world.edition().id()
            && patch.may_bet(turn.me)
        {
            let last_tick = collector.last_tick(block);
            if self.records.entry(anchor).or_default().on_notices(turn, block, last_tick).is_some()
            {
                self.arrivals.note(turn, precommit, last_tick);
                self.announce(turn, patch, anchor, block);
            }
        }
    }

    /// Lets a proposer bet on what is held of this block, if its certificate can be counted on.
    fn announce(&self, turn: &Turn, patch: &mut Patch, anchor: RegionId, block: Hash) {
        let expected = self.records.get(&anchor).and_then(|it| it.expected(turn, block));
        let (Some(expected), Some(collector)) = (expected, self.chains.get(&anchor)) else {
            return;
        };
        for stretch in collector.stretches(block) {
            let running =
                patch.index_of(stretch.to).and_then(|it| patch.replicas[it].state.running.as_mut());
            running.into_iter().for_each(|it| it.mempool.announce(stretch, expected));
        }
    }
}

fn is_received(patch: &Patch, stretch: &Stretch) -> bool {
    let (source, to) = stretch.border();
    let received = patch.index_of(to).and_then(|index| patch.replicas[index].received(source));
    received >= Some(stretch.start.count.saturating_add(stretch.batches.len() as u64))
}

/// A stretch that follows a gap stays, since what it lacks may be a long one that is on its way.
fn hand_out(
    turn: &mut Turn,
    patch: &mut Patch,
    collector: &mut Collector,
    block: Hash,
    Sealed { precommit, seals }: &Sealed,
) {
    collector.hand_out(block, |sender, stretch| {
        let (source, to) = stretch.border();
        let replica = patch.index_of(to).map(|index| &mut patch.replicas[index]);
        if let Some((received, replica)) = replica.and_then(|it| Some((it.received(source)?, it))) {
            if received < stretch.start.count {
                replica.if_running(turn, |it, turn| it.on_gap(turn, source, sender));
                return Some(stretch);
            }
            if received - stretch.start.count >= stretch.batches.len() as u64 {
                return None;
            }
        }
        let slice = stretch.into_slice(precommit, seals.clone());
        // An inbox believes our own server, but these seals are not that one's.
        if sender != turn.me.server || turn.verifier.certificate(&slice.commit).is_ok() {
            // Only colluders can certify a false one, and whoever has brought the last seal may be honest.
            give(turn, patch, sender, slice).ok();
        }
        None
    });
}

fn give(
    turn: &mut Turn,
    patch: &mut Patch,
    from: ServerId,
    slice: StreamSlice,
) -> Result<(), ProofError> {
    let Some(index) = patch.index_of(slice.to) else { return redirect(turn, slice) };
    let replica = &mut patch.replicas[index];
    replica.if_running(turn, |it, turn| it.on_slice(turn, (from, false), slice)).unwrap_or(Ok(()))
}

/// Hands a slice to our server's replica on another chain. A sender goes by the newest edition, in which
/// regions may be siblings that have yet to merge here.
fn redirect(turn: &mut Turn, slice: StreamSlice) -> Result<(), ProofError> {
    let (me, to) = (turn.me, slice.to);
    if me.world.edition().siblings(me.region).contains(&to) {
        // A replica believes what comes from its own server.
        let slice = match turn.verifier.slice(slice) {
            Err(ProofError::Retired) => return Ok(()),
            verified => verified?.into_inner(),
        };
        turn.outbox.send([me.server].into_iter().collect(), to, Message::StreamSlice(slice));
    }
    Ok(())
}
