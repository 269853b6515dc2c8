//! Forged proofs: one forgery for each check that a server makes of what it is sent unasked. The
//! forged answers to a replica that is catching up are in `mislead`.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{BlockOutline, CrewOutline, Envelope, Heartbeat, Lacking, Message, Want};
use baton_protocol::*;
use baton_server::PeerFrame;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{
    false_slice::{self, Slices},
    forgery::{Check, Defect, Forgery},
    frame_up::{self, frame_up, honest_votes, rival_of},
    junk::outline_at,
    signer::{command, successor},
    strategy::{Scene, Strategy},
    theft::Theft,
    wire::frame_of,
};

/// This many heights ahead, a message is early at every replica, and still near enough to be kept.
const EARLY: u32 = 8;

pub(super) const FOR_MATES: [Check; 16] = [
    Check::VoteSignature,
    Check::EarlyVoteSignature,
    Check::SecondVoteSignature,
    Check::VoteRegion,
    Check::PolkaCertificate,
    Check::EarlyPolkaCertificate,
    Check::EarlyOutlineHash,
    Check::OutlineLength,
    Check::OutlineOrder,
    Check::ForwardedCommandsSignature,
    Check::CommandsAgency,
    Check::RejoinSeat,
    Check::WantLength,
    Check::HeadCertificate,
    Check::RivalHeadCertificate,
    Check::OldDiskStamp,
];
const FOR_NEIGHBOURS: [Check; 11] = [
    Check::SliceCertificate,
    Check::SliceHeads,
    Check::SliceBatches,
    Check::SliceDestination,
    Check::CrewSliceCertificate,
    Check::CrewSliceLength,
    Check::EarlySliceSeal,
    Check::EarlySliceBatches,
    Check::EarlySliceBlock,
    Check::NeighbourHeadCertificate,
    Check::SenderIsMate,
];

#[derive(Default)]
pub(super) struct Forge {
    /// What we have put in each region's newest block, for those who ask for its proof.
    proposed: BTreeMap<RegionId, SignedCommands>,
    slices: Slices,
}

/// Retires an entity in the name of an agency that is not ours.
fn in_anothers_name(scene: &Scene, region: RegionId, tick: Tick) -> SignedCommands {
    let victim = AgencyId(
        (scene.signer.agency.0 + 1) % scene.signer.world.edition().agencies().len() as u16,
    );
    scene.signer.sign_commands(command(region, victim, tick, 1, Action::Retire))
}

/// A vote or a polka, given the region's newest commit.
fn false_vote(scene: &mut Scene, check: Check, model: &Commit) -> Option<(Forgery, Message)> {
    let signer = scene.signer;
    let is_early = matches!(check, Check::EarlyVoteSignature | Check::EarlyPolkaCertificate);
    let height = model.vote().height.plus(if is_early { EARLY } else { 1 });
    // No honest seat has spoken in this round yet.
    let prevote = Vote { height, round: Round(1), kind: VoteKind::Prevote, ..model.vote() };
    let honest = honest_votes(scene, model).choose(scene.rng)?.clone();
    let vote = match check {
        Check::PolkaCertificate | Check::EarlyPolkaCertificate => {
            let defect = scene.choose(Defect::OF_A_LIE);
            let certificate = signer.certificate(prevote, &model.certificate, defect);
            let polka = Message::Polka {
                height,
                value: prevote.value?,
                certificate,
                edition: model.header.edition,
            };
            return Some((check.with(defect), polka));
        }
        Check::SecondVoteSignature => {
            SignedVote { vote: Vote { value: None, ..honest.vote }, ..honest }
        }
        Check::VoteRegion => {
            let region = signer
                .world
                .edition()
                .hosted_by(signer.me)
                .find(|other| *other != prevote.region)?;
            signer.sign(Vote { region, ..prevote })
        }
        _ => SignedVote { seat: honest.seat, ..signer.sign(prevote) },
    };
    Some((check.into(), Message::Vote(vote)))
}

/// Would make a server forget its votes, by showing it a stamp of its own that its disk lacks.
fn false_stamp(scene: &Scene, model: &Commit) -> Vec<u8> {
    let own = scene.signer.sign(model.vote());
    let stamp = Stamp { sequence: u64::MAX / 2, ..own.seal.stamp(own.vote.hash()) };
    let heartbeat = Heartbeat {
        steady_us: 0,
        unix_us: scene.unix_us,
        echo_us: None,
        held_up_ms: 0,
        highest: Some(stamp),
    };
    encode(&PeerFrame { heartbeat: Some(heartbeat), envelopes: Vec::new() })
}

/// A whole frame for a mate, or `None` if the liar has not heard what the forgery takes.
fn for_mate(scene: &mut Scene, check: Check, model: &Arc<Commit>) -> Option<(Forgery, Vec<u8>)> {
    let (anchor, height) = model.certificate.place(&model.header);
    let region = if check.is_of_voting() { anchor } else { model.header.region };
    let (signer, early) = (scene.signer, height.plus(EARLY));
    let plain = |message| (check.into(), message);
    let ticks = |count| Outline {
        ticks: vec![TickOutline::default(); count],
        rejoins: Vec::new(),
        amending: None,
    };
    let sound_part = |region| {
        let (outline, header) = (ticks(1), successor(&model.header, EARLY));
        let header = Header { region, height: early, inputs: outline.hash(), ..header };
        BlockOutline { header: Hashed::new(header), outline }
    };
    let (forgery, message) = match check {
        Check::OldDiskStamp => return Some((check.into(), false_stamp(scene, model))),
        // A replica that believed this would stop voting, to catch up with blocks that do not
        // exist.
        Check::HeadCertificate => {
            let defect = scene.choose(Defect::OF_A_LIE);
            let far = signer.certify(successor(&model.header, 1_000_000), model, defect);
            (check.with(defect), Message::Head { commit: Some(far), ask: true })
        }
        Check::RivalHeadCertificate => {
            let (defect, rival) = rival_of(scene, &scene.memory.oldest(region)?.commit);
            (check.with(defect), Message::Head { commit: Some(rival), ask: false })
        }
        Check::EarlyOutlineHash => {
            let unsound = BlockOutline { outline: ticks(3), ..sound_part(model.header.region) };
            let before = (anchor != model.header.region).then(|| sound_part(anchor));
            let parts = before.into_iter().chain([unsound]);
            plain(Message::Outline(Arc::new(CrewOutline::new(parts, 0))))
        }
        Check::OutlineOrder => {
            let parts = [model.header.region, anchor].map(sound_part);
            plain(Message::Outline(Arc::new(CrewOutline::new(parts, 0))))
        }
        Check::OutlineLength => {
            plain(outline_at(region, early, &Hashed::new(ticks(BLOCK_TICKS_MAX as usize + 1))))
        }
        Check::ForwardedCommandsSignature => {
            plain(Message::Commands(in_anothers_name(scene, region, scene.tick)))
        }
        Check::CommandsAgency => {
            let nobody = AgencyId(signer.world.edition().agencies().len() as u16);
            let commands = command(region, nobody, scene.tick, 1, Action::Retire);
            plain(Message::Commands(signer.sign_commands(commands)))
        }
        Check::RejoinSeat => {
            let seat = Seat(signer.world.group_size() as u8);
            plain(Message::Rejoin(Rejoin { seat, nonce: model.header.hash() }))
        }
        Check::WantLength => {
            let borders = vec![(region, 0); signer.world.neighbours(region).len() + 1];
            plain(Message::Want(Want::Inputs(Lacking { borders, ..Lacking::default() })))
        }
        _ if frame_up::CHECKS.contains(&check) => {
            let (forgery, evidence) = frame_up(scene, check, model)?;
            (forgery, Message::Evidence(evidence))
        }
        _ => false_vote(scene, check, model)?,
    };
    Some((forgery, frame_of(region, [message])))
}

impl Forge {
    /// Sends one forgery to the replicas of a region that borders the model's.
    fn trouble_neighbour(
        &self,
        scene: &mut Scene,
        check: Check,
        model: &Arc<Commit>,
    ) -> Option<()> {
        let signer = scene.signer;
        let neighbours = signer.world.neighbours(model.header.region).iter().copied();
        let head = |commit| Message::Head { commit: Some(commit), ask: false };
        let (to, forgery, messages) = match check {
            Check::SliceCertificate => {
                Theft::Seize.send_slice(scene, model);
                return Some(());
            }
            _ if (Check::CrewSliceCertificate..=Check::EarlySliceBlock).contains(&check) => {
                let siblings = scene.siblings(model.header.region);
                let to = neighbours.filter(|to| !siblings.contains(to)).choose(scene.rng)?;
                let (forgery, message) = false_slice::of_crew(scene, check, model, to);
                (to, forgery, vec![message])
            }
            Check::NeighbourHeadCertificate => {
                let (defect, rival) = rival_of(scene, model);
                let heads = vec![head(model.clone()), head(rival)];
                (neighbours.choose(scene.rng)?, check.with(defect), heads)
            }
            Check::SenderIsMate => {
                let to = neighbours.filter(|to| signer.seat_in(*to).is_none()).choose(scene.rng)?;
                (to, check.into(), vec![Message::Fetch { from: Height(1) }])
            }
            _ => {
                let slice = self.slices.forge(scene, check)?;
                (slice.to, check.into(), vec![Message::StreamSlice(slice)])
            }
        };
        let frame = frame_of(to, messages);
        signer.others(to).for_each(|server| scene.send_forgery(server, forgery, frame.clone()));
        Some(())
    }
}

impl Strategy for Forge {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, inputs: &mut Inputs) {
        if scene.spares(region) {
            return;
        }
        let forged = in_anothers_name(scene, region, first);
        inputs.ticks[0].commands.push(scene.act(forged.commands.clone()));
        self.proposed.insert(region, forged);
    }

    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        if let (Message::Want(Want::Inputs(lacking)), Some(forged)) =
            (message, self.proposed.get(region))
            && lacking.commands.contains(&forged.commands.hash())
        {
            let frame = frame_of(*region, [Message::Wanted(forged.clone().into())]);
            for to in scene.signer.others(*region) {
                scene.send_forgery(to, Check::WantedCommandsSignature.into(), frame.clone());
            }
        }
    }

    fn tell(&mut self, scene: &mut Scene, to: ServerId, envelope: Envelope) -> Option<Envelope> {
        match &envelope.message {
            Message::StreamSlice(slice) => self.slices.note(slice),
            Message::CrewSlice(slice) if !slice.is_early() => {
                slice.clone().into_slices().for_each(|slice| self.slices.note(&slice))
            }
            // Our own proposal's header, with inputs that it does not name.
            Message::Outline(proposed) if scene.roll(4) == 0 => {
                let mut parts = Vec::from_iter(proposed.parts().iter().map(|it| (**it).clone()));
                parts
                    .iter_mut()
                    .rev()
                    .find_map(|part| part.outline.ticks.first_mut()?.commands.pop())?;
                let proposed = CrewOutline::new(parts, proposed.bytes);
                let frame = frame_of(envelope.region, [Message::Outline(Arc::new(proposed))]);
                scene.send_forgery(to, Check::OutlineHash.into(), frame);
                return None;
            }
            _ => {}
        }
        Some(envelope)
    }

    /// True blocks under certificates that are not quite theirs.
    fn answer(&mut self, scene: &mut Scene, mut response: Response) -> Option<Response> {
        let (Response::Block(CertifiedBlock { commit, .. })
        | Response::Summary(Summary { commit, .. })) = &mut response
        else {
            return Some(response);
        };
        let defect = scene.choose(Defect::OF_A_TRUTH);
        *commit = scene.signer.spoil(commit, defect);
        Some(scene.forged(Check::ClientBlockCertificate.with(defect), response))
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let Some(block) = scene.dares(beat, 55).then(|| scene.some_block()).flatten() else {
            return;
        };
        // There is seldom a stream slice that fits another border, so one is looked for more often.
        let check =
            if scene.roll(3) == 0 { Check::SliceDestination } else { scene.choose(FOR_NEIGHBOURS) };
        if scene.roll(2) == 0 && self.trouble_neighbour(scene, check, &block.commit).is_some() {
            return;
        }
        // A server ignores a sender after its first forgery, so each mate is sent just one.
        for to in scene.signer.others(block.header().region) {
            let check = FOR_MATES.into_iter().chain(frame_up::CHECKS).choose(scene.rng);
            if let Some((forgery, frame)) = check.and_then(|it| for_mate(scene, it, &block.commit))
            {
                scene.send_forgery(to, forgery, frame);
            }
        }
    }
}
