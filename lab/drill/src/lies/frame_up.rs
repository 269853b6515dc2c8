//! Evidence against servers that have done nothing, made from their true seals.

use std::sync::Arc;

use baton_protocol::*;
use rand::seq::IndexedRandom;

use super::{
    forgery::{Check, Defect, Forgery},
    trick::Scene,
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
pub(super) fn honest_votes(scene: &Scene, commit: &Commit) -> Vec<SignedClaim> {
    let claim = commit.claim();
    let seals = commit.certificate.seals.iter();
    let honest = seals.filter(|(seat, _)| !scene.is_accomplice(claim.region, *seat));
    honest.map(|(seat, seal)| SignedClaim { claim, seat: *seat, seal: seal.clone() }).collect()
}

/// A header that no chain with the model in it could hold.
pub(super) fn rival_of(scene: &mut Scene, model: &Commit) -> (Defect, Arc<Commit>) {
    let defect = scene.choose(Defect::OF_A_LIE);
    let rival = Header { inputs: Hash::ZERO, ..(*model.header).clone() };
    (defect, scene.pen.certify(rival, model, defect))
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
    let vote = honest_votes(scene, model).choose(scene.rng)?.clone();
    let nil = Claim { value: None, ..vote.claim };
    let older = scene.memory.oldest(region).map(|it| &it.commit).filter(|it| *it != model);
    let second = match check {
        Check::EquivocationSignature => SignedClaim { claim: nil, ..vote.clone() },
        Check::EquivocationSeats => scene.pen.sign(nil),
        Check::EquivocationDiffers => vote.clone(),
        Check::EquivocationSlots => {
            honest_votes(scene, older?).into_iter().find(|other| other.seat == vote.seat)?
        }
        Check::FalseBlockAccusers => {
            let proposal = scene.memory.proposal(region)?.clone();
            let accusation = Claim { kind: ClaimKind::Accusation, ..proposal.claim };
            let defect = scene.choose(Defect::OF_A_LIE);
            let accusers = scene.pen.certificate(accusation, &model.certificate, defect).seals;
            let evidence = Evidence::FalseBlock { proposal: proposal.into(), accusers };
            return (!scene.is_accomplice(region, scene.memory.proposal(region)?.seat))
                .then_some((check.with(defect), evidence));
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
    Some((check.into(), Evidence::Equivocation(either_way(scene, [vote, second]).into())))
}
