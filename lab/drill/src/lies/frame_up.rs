//! Evidence against servers that have done nothing, made from their true seals.

use std::sync::Arc;

use baton_protocol::*;
use rand::seq::IndexedRandom;

use super::{
    forgery::{Check, Defect, Forgery},
    strategy::Scene,
};

pub(super) const CHECKS: [Check; 7] = [
    Check::EquivocationSignature,
    Check::EquivocationSeats,
    Check::EquivocationSlots,
    Check::EquivocationDiffers,
    Check::FalseBlockAccusers,
    Check::ForkCertificate,
    Check::ForkRivals,
];

/// The precommits in a certificate that are not our accomplices'.
pub(super) fn honest_votes(scene: &Scene, commit: &Commit) -> Vec<SignedVote> {
    let vote = commit.vote();
    let seals = commit.certificate.seals.iter();
    let honest = seals.filter(|(seat, _)| !scene.is_accomplice(vote.region, *seat));
    honest.map(|(seat, seal)| SignedVote { vote, seat: *seat, seal: seal.clone() }).collect()
}

/// A header that no chain with the model in it could hold.
pub(super) fn rival_of(scene: &mut Scene, model: &Commit) -> (Defect, Arc<Commit>) {
    let defect = scene.choose(Defect::OF_A_LIE);
    let rival = Header { inputs: Hash::ZERO, ..(*model.header).clone() };
    (defect, scene.signer.certify(rival, model, defect))
}

/// A verifier might look at only one half of a pair, so the false one comes first half the time.
fn either_way<T>(scene: &mut Scene, mut pair: [T; 2]) -> [T; 2] {
    pair.rotate_left(scene.roll(2) as usize);
    pair
}

/// `check` is one of [`CHECKS`]. It is `None` if the liar has not heard what that takes.
pub(super) fn frame_up(
    scene: &mut Scene,
    check: Check,
    model: &Arc<Commit>,
) -> Option<(Forgery, Evidence)> {
    let region = model.header.region;
    let signed = honest_votes(scene, model).choose(scene.rng)?.clone();
    let nil = Vote { value: None, ..signed.vote };
    let older = scene.memory.oldest(region).map(|it| &it.commit).filter(|it| *it != model);
    let second = match check {
        Check::EquivocationSignature => SignedVote { vote: nil, ..signed.clone() },
        Check::EquivocationSeats => scene.signer.sign(nil),
        Check::EquivocationDiffers => signed.clone(),
        Check::EquivocationSlots => {
            honest_votes(scene, older?).into_iter().find(|other| other.seat == signed.seat)?
        }
        Check::FalseBlockAccusers => {
            let proposal = scene.memory.proposal(signed.vote.region)?.clone();
            let is_honest = !scene.is_accomplice(region, proposal.seat);
            let accusation = Vote { kind: VoteKind::Accusation, ..proposal.vote };
            let defect = scene.choose(Defect::OF_A_LIE);
            let accusers = scene.signer.certificate(accusation, &model.certificate, defect).seals;
            let evidence = Evidence::FalseBlock { proposal: proposal.into(), accusers };
            return is_honest.then_some((check.with(defect), evidence));
        }
        Check::ForkCertificate => {
            let (defect, rival) = rival_of(scene, model);
            return Some((
                check.with(defect),
                Evidence::Fork(either_way(scene, [model.clone(), rival])),
            ));
        }
        _ => return Some((check.into(), Evidence::Fork([older?.clone(), model.clone()]))),
    };
    Some((check.into(), Evidence::Equivocation(either_way(scene, [signed, second]).into())))
}
