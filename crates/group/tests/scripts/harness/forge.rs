//! Votes to be signed, and ways to spoil one thing about a true proof.

use std::sync::Arc;

use super::*;

pub fn vote(kind: VoteKind, round: u32, block: &Block) -> Vote {
    let Header { region, height, .. } = *block.header;
    Vote {
        edition: EditionId::FIRST,
        region,
        height,
        round: Round(round),
        kind,
        value: Some(block.header.hash()),
    }
}

pub fn proposal(round: u32, block: &Block) -> Vote {
    vote(VoteKind::Proposal { polka: None }, round, block)
}

/// Proposes a block that a quorum is said to have prevoted in the round `polka`.
pub fn reproposal(round: u32, polka: u32, block: &Block) -> Vote {
    vote(VoteKind::Proposal { polka: Some(Round(polka)) }, round, block)
}

pub fn prevote(round: u32, block: &Block) -> Vote {
    vote(VoteKind::Prevote, round, block)
}

pub fn precommit(round: u32, block: &Block) -> Vote {
    vote(VoteKind::Precommit, round, block)
}

pub fn accusation(round: u32, block: &Block) -> Vote {
    vote(VoteKind::Accusation, round, block)
}

/// The vote for no block in the same slot.
pub fn nil(vote: Vote) -> Vote {
    Vote { value: None, ..vote }
}

pub fn polka(block: &Block, certificate: Certificate) -> Message {
    Message::Polka {
        height: block.header.height,
        value: block.header.hash(),
        certificate,
        edition: block.header.edition,
    }
}

/// A mate's word on where it is, which answers a question.
pub fn head(commit: Option<Arc<Commit>>) -> Message {
    Message::Head { commit, ask: false }
}

pub fn with_header(block: &Block, change: impl FnOnce(&mut Header)) -> Arc<Block> {
    let mut header = Header::clone(&block.header);
    change(&mut header);
    Arc::new(Block { header: Hashed::new(header), inputs: block.inputs.clone() })
}

pub fn spoil(seal: &mut Seal) {
    seal.signature.0[3] ^= 1;
}

/// Every way in which a quorum's seals can be wrong, one at a time.
pub fn false_certificates(certificate: &Certificate) -> Vec<Certificate> {
    let changes: [fn(&mut Certificate); 5] = [
        |it| spoil(&mut it.seals[0].1),
        |it| spoil(&mut it.seals.last_mut().unwrap().1),
        |it| _ = it.seals.pop(),
        |it| it.seals[1] = it.seals[0].clone(),
        |it| it.round = it.round.next(),
    ];
    let changed = |change: fn(&mut Certificate)| {
        let mut certificate = certificate.clone();
        change(&mut certificate);
        certificate
    };
    changes.map(changed).into()
}

/// The true header under each false certificate.
pub fn false_commits(commit: &Commit) -> Vec<Arc<Commit>> {
    let with = |certificate| Arc::new(Commit { header: commit.header.clone(), certificate });
    false_certificates(&commit.certificate).into_iter().map(with).collect()
}

/// One command of agency 0 for `HOME`.
pub fn commands(number: u64, tick: u32) -> Commands {
    let (order, tick) = (Order::Entity(EntityId(0), Action::Alight), Tick(tick));
    let command = Command { number, after: None, valid_from: tick, valid_until: tick, order };
    Commands { region: HOME, agency: AgencyId(0), client: ClientId(0), tick, list: vec![command] }
}
