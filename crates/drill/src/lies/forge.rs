//! Proofs that are not: flawed certificates on all that carries one, votes and commands in others'
//! names, and evidence against the honest.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{Envelope, Message, Want};
use baton_protocol::*;

use super::{
    pen::{Defect, command, successor},
    theft::Theft,
    trick::{Scene, Trick},
    wire::Letter,
};

#[derive(Default)]
pub(super) struct Forge {
    /// What we have put in each region's newest block, for those who ask for its proof.
    proposed: BTreeMap<RegionId, SignedCommands>,
}

/// Retires an entity in the name of an agency that is not ours.
fn in_anothers_name(scene: &Scene, region: RegionId, tick: Tick) -> SignedCommands {
    let victim = AgencyId((scene.pen.agency.0 + 1) % scene.pen.world.agencies.len() as u16);
    scene.pen.sign_commands(command(region, victim, tick, 1, Action::Retire))
}

/// Evidence against servers that have done nothing, made from their true seals.
pub(super) fn frame_up(scene: &mut Scene, model: &Arc<Commit>) -> Evidence {
    let (claim, defect) = (model.claim(), Defect::any(scene.rng));
    let seals = &model.certificate.seals;
    let honest = seals.iter().find(|(seat, _)| !scene.is_accomplice(claim.region, *seat));
    let (seat, seal) = honest.unwrap_or(&seals[0]).clone();
    let signed = |claim| SignedClaim { claim, seat, seal: seal.clone() };
    match scene.roll(3) {
        0 => Evidence::Equivocation([claim, Claim { value: None, ..claim }].map(signed).into()),
        1 => {
            let accusation = Claim { kind: ClaimKind::Accusation, ..claim };
            Evidence::FalseBlock {
                proposal: signed(Claim { kind: ClaimKind::Proposal { polka: None }, ..claim })
                    .into(),
                accusers: scene.pen.certificate(accusation, &model.certificate, defect).seals,
            }
        }
        _ => {
            let rival = Header { inputs: Hash::ZERO, ..(*model.header).clone() };
            Evidence::Fork([model.clone(), scene.pen.certify(rival, model, defect)])
        }
    }
}

fn forgery(scene: &mut Scene, model: &Arc<Commit>) -> Message {
    let (pen, defect) = (scene.pen, Defect::any(scene.rng));
    let next = Claim { height: model.header.height.next(), ..model.claim() };
    match scene.roll(5) {
        // Believed, this would keep a replica from voting until it had caught up with nothing.
        0 => {
            let far = pen.certify(successor(&model.header, 1_000_000), model, defect);
            Message::Head { commit: Some(far), ask: true }
        }
        1 => {
            let prevote = Claim { kind: ClaimKind::Prevote, round: Round(7), ..next };
            let certificate = pen.certificate(prevote, &model.certificate, defect);
            Message::Polka { height: next.height, value: model.header.hash(), certificate }
        }
        2 => {
            let mut vote = pen.sign(Claim { value: None, ..next });
            vote.seat = Seat((vote.seat.0 + 1) % pen.world.group_size() as u8);
            Message::Claim(vote)
        }
        3 => Message::Commands(in_anothers_name(scene, next.region, scene.tick)),
        _ => Message::Evidence(frame_up(scene, model)),
    }
}

impl Trick for Forge {
    fn edit(&mut self, scene: &mut Scene, region: RegionId, first: Tick, inputs: &mut Inputs) {
        let forged = in_anothers_name(scene, region, first);
        inputs.ticks[0].commands.push(scene.act(forged.commands.clone()));
        self.proposed.insert(region, forged);
    }

    fn hear(&mut self, scene: &mut Scene, Envelope { region, message }: &Envelope) {
        if let (Message::Want(Want::Inputs(lacking)), Some(forged)) =
            (message, self.proposed.get(region))
            && lacking.commands.contains(&forged.commands.hash())
        {
            scene.tell_group(*region, &Message::Wanted(forged.clone().into()));
        }
    }

    /// True blocks under certificates that are not theirs.
    fn answer(&mut self, scene: &mut Scene, response: Response) -> Option<Response> {
        let Response::Block(mut block) = response else { return Some(response) };
        let mut commit = (*block.commit).clone();
        match scene.roll(4) {
            0 => commit.certificate.seals.truncate(scene.pen.world.quorum() - 1),
            // Another lie may have been at the certificate already, and left fewer.
            1 => {
                if let [first, second, ..] = &mut commit.certificate.seals[..] {
                    *second = first.clone();
                }
            }
            2 => commit.certificate.round = commit.certificate.round.next(),
            _ => {
                let region = commit.header.region;
                let mut others = scene.memory.all_newest().filter(|b| b.header().region != region);
                let elsewhere = others.next().map(|other| other.commit.certificate.seals.clone());
                commit.certificate.seals = elsewhere.unwrap_or_default();
            }
        }
        block.commit = Arc::new(commit);
        Some(scene.act(Response::Block(block)))
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let Some(block) = scene.dares(beat, 55).then(|| scene.some_block()).flatten() else {
            return;
        };
        if scene.roll(4) == 0 {
            return Theft::Seize.send_parcel(scene, &block.commit);
        }
        // Nobody reads past the first, so each mate gets its own.
        let region = block.header().region;
        for to in scene.pen.others(region) {
            let message = forgery(scene, &block.commit);
            scene.post(Letter::Peer(to, Envelope { region, message }));
        }
    }
}
