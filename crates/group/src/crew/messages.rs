//! Where each message goes. An error means that its sender has misbehaved.

use std::sync::Arc;

use baton_protocol::{Commit, Height, ProofError, ServerId, StreamSlice, encoded_len};

use super::state::{Session, State};
use crate::{
    effect::Path,
    member::Role,
    message::{Decided, Message, PackedDecided},
    turn::Turn,
};

impl State {
    /// Takes a message for the replica at `index`. It handles the kinds that may come from outside the
    /// group: evidence, a neighbour's head and the borders' traffic. Any other kind must come from a mate.
    pub fn on_message(
        &mut self,
        turn: &mut Turn,
        index: usize,
        from: ServerId,
        message: Message,
    ) -> Result<(), ProofError> {
        self.convene(turn);
        let replica = &mut self.patch.replicas[index];
        match message {
            Message::Evidence(evidence) => self.on_evidence(turn, index, Some(evidence)),
            Message::Head { commit: Some(head), .. } if head.header.region != replica.region() => {
                let fork =
                    replica.with(turn, |it, turn| it.forks.compare_neighbour(turn, from, head))?;
                self.on_evidence(turn, index, fork)
            }
            Message::StreamSlice(slice) => self.on_slice(turn, index, from, slice),
            Message::Late => {
                self.courier.dispatcher.haste.spare(turn, from);
                Ok(())
            }
            Message::CrewSlice(slice) => {
                if slice.is_early() {
                    self.courier.dispatcher.haste.on_hurried(turn, from, slice.precommit.region);
                }
                self.courier.receiver.on_crew_slice(turn, &mut self.patch, from, slice)
            }
            Message::Stretch(stretch) => {
                self.courier.receiver.on_stretch(turn, &mut self.patch, from, stretch)
            }
            Message::RetransmitRequest(request) => {
                replica.if_running(turn, |it, turn| it.on_retransmit_request(turn, from, request));
                Ok(())
            }
            message => match replica.me.role_of(from).ok_or(ProofError::Stranger)? {
                // Our head shows it that it may go. One that has no state yet only fetches.
                Role::Leaver => {
                    if matches!(message, Message::Head { ask: true, .. } | Message::Fetch { .. }) {
                        let head = Message::Head { commit: replica.state.head(), ask: false };
                        replica.with(turn, |_, turn| turn.outbox.tell(from, head));
                    }
                    Ok(())
                }
                role => {
                    match replica.with(turn, |it, turn| it.on_mate(turn, (from, role), message))? {
                        Some(message) => self.on_mate(turn, index, (from, role), message),
                        None => Ok(()),
                    }
                }
            },
        }
    }

    fn on_slice(
        &mut self,
        turn: &mut Turn,
        index: usize,
        from: ServerId,
        slice: StreamSlice,
    ) -> Result<(), ProofError> {
        let (receiver, commit) = (&mut self.courier.receiver, slice.commit.clone());
        receiver.on_commit(turn, &mut self.patch, &commit)?;
        let is_proposer =
            self.session.as_ref().is_some_and(|it| it.consensus.awaits_inputs_from(turn, from));
        let taken = self.patch.replicas[index]
            .if_running(turn, |it, turn| it.on_slice(turn, (from, is_proposer), slice));
        // It may have filled a gap.
        receiver.release(turn, &mut self.patch, commit.certificate.place(&commit.header).0);
        taken.unwrap_or(Ok(()))
    }

    fn on_mate(
        &mut self,
        turn: &mut Turn,
        index: usize,
        (from, role): (ServerId, Role),
        message: Message,
    ) -> Result<(), ProofError> {
        let replica = &mut self.patch.replicas[index];
        let mate = if let Role::Mate(seat) = role { Some(seat) } else { None };
        match (message, &mut self.session) {
            (Message::Head { commit, ask }, session) => {
                if let (true, Some(seat), Some(session)) = (ask, mate, session) {
                    session.consensus.on_mate_overdue(seat);
                }
                let fork =
                    replica.with(turn, |it, turn| it.on_head(turn, (from, role), commit, ask))?;
                return self.on_evidence(turn, index, fork);
            }
            (Message::Fetched { blocks, head }, _) if replica.state.catch_up.awaits(from) => {
                return self.on_fetched(turn, index, from, blocks, head);
            }
            (Message::Chunk(chunk), _) => {
                if replica.with(turn, |it, turn| it.on_chunk(turn, from, &chunk)) {
                    self.adjourn();
                    self.patch.find_heights();
                    self.has_new_edition = true;
                }
            }
            (Message::Probe(number), session) => {
                if let (0, Some(seat), Some(session)) = (index, mate, session) {
                    session.consensus.on_probe(turn, seat);
                }
                replica.with(turn, |_, turn| turn.outbox.tell(from, Message::Echo(number)));
            }
            (Message::Echo(number), Some(Session { pacemaker, .. })) => {
                let lane = mate.map(|seat| (seat, replica.region()));
                lane.into_iter().for_each(|lane| pacemaker.on_echo(turn, lane, number));
            }
            (Message::RoundTrip { micros }, Some(Session { pacemaker, .. })) if mate.is_some() => {
                pacemaker.on_round_trip(turn.now, from, micros)
            }
            (Message::Complaint(complaint), Some(Session { pacemaker, .. })) => {
                if let (0, Some(seat)) = (index, mate) {
                    pacemaker.on_complaint(turn.now, seat, complaint);
                }
            }
            (Message::Idle(height), Some(Session { consensus, .. })) => {
                if let (0, Some(seat)) = (index, mate) {
                    consensus.on_idle(seat, height);
                }
            }
            (Message::Want(want), Some(Session { consensus, .. })) => {
                return consensus.answer_want(turn, (&mut self.patch, index), from, &want);
            }
            (Message::Wanted(packed), Some(Session { consensus, .. })) => {
                return consensus.on_wanted(turn, packed);
            }
            (Message::Block { header, inputs }, Some(Session { consensus, .. })) => {
                return consensus.on_part(turn, header, &inputs);
            }
            (message, _) => return self.on_voting(turn, index, from, message),
        }
        Ok(())
    }

    /// Takes a vote, an outline or a polka.
    fn on_voting(
        &mut self,
        turn: &mut Turn,
        index: usize,
        from: ServerId,
        message: Message,
    ) -> Result<(), ProofError> {
        let Some(committed) = message.implied_commit() else { return Ok(()) };
        let replica = &mut self.patch.replicas[index];
        // The sender is in an edition in which this region is an anchor, and we are not.
        if replica.region() != self.patch.siblings[0] {
            replica.on_rumour(turn.now, from, committed);
            return Ok(());
        }
        self.patch.on_rumour(turn, from, committed);
        let Some(session) = &mut self.session else { return Ok(()) };
        let evidence = session.consensus.hear(turn, from, message)?;
        self.on_evidence(turn, index, evidence)
    }

    fn on_fetched(
        &mut self,
        turn: &mut Turn,
        index: usize,
        from: ServerId,
        blocks: Vec<PackedDecided>,
        head: Option<Arc<Commit>>,
    ) -> Result<(), ProofError> {
        let first = blocks.first().map_or(Height(0), |block| block.commit.header.height);
        let (mut given, mut bytes) = (first..first, 0);
        for PackedDecided { commit, inputs } in blocks {
            let header = &commit.header;
            let Some(tip) = self.patch.replicas[index].tip() else {
                break;
            };
            if header.height != given.end {
                break;
            }
            if header.height <= tip.height {
                given.end = given.end.next();
                continue;
            }
            if !self.patch.replicas[index].is_followed_by(header) {
                break;
            }
            turn.verifier.commit(&commit)?;
            let decided = Decided { inputs: inputs.unpack(header)?, commit };
            bytes += encoded_len(&inputs);
            turn.outbox.took(Path::BlocksFetched);
            given.end = given.end.plus(self.commit_missed(turn, index, decided).into());
        }
        self.patch.replicas[index]
            .with(turn, |it, turn| it.on_fetched(turn, from, (given, bytes), head))
    }
}
