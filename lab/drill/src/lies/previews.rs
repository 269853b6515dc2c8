//! Lies about the blocks that go to clients ahead of their certificates.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;

use super::{mislead::altered, strategy::Scene, wire::Letter};

/// Withholds previews and precommits, and sends each block whole once it is committed. So the lies about
/// whole blocks have some to work on, however distant the sites are.
#[derive(Default)]
pub(super) struct Withheld(BTreeMap<Link, Vec<Delivery>>);

impl Withheld {
    /// What is sent in place of a letter. What was withheld before is still made up for when it `withholds` no more.
    pub fn replace(&mut self, letter: Letter, withholds: bool) -> Vec<Letter> {
        match letter {
            Letter::Client(_, Response::Precommit(_)) if withholds => Vec::new(),
            Letter::Client(to, Response::Preview(preview)) if withholds => {
                let (kept, new) = (self.0.entry(to).or_default(), preview.header());
                kept.retain(|it| {
                    it.header().region != new.region || it.header().height.next() == new.height
                });
                kept.push(preview);
                Vec::new()
            }
            Letter::Client(to, Response::Certificate { precommit, ref seals }) => {
                let is_due = |it: &mut Delivery| it.commit().vote().value == precommit.value;
                let due = self.0.get_mut(&to).into_iter().flat_map(|it| it.extract_if(.., is_due));
                let whole = due.map(|it| it.sealed(precommit.round, seals.clone()).into());
                let mut letters = Vec::from_iter(whole.map(|it| Letter::Client(to, it)));
                letters.push(letter);
                letters
            }
            _ => vec![letter],
        }
    }
}

/// Leaves out or falsifies half of the previews, precommits and certificates.
pub(super) fn falsify(scene: &mut Scene, response: Response) -> Option<Response> {
    let lie = match (scene.roll(8), response) {
        (0, _) => None,
        (1 | 2, Response::Preview(Delivery::Block(block))) => {
            Some(Response::Preview(Delivery::Block(altered(scene, block))))
        }
        (1 | 2, Response::Preview(Delivery::Summary(mut summary))) => {
            summary.notices[0].push(Notice::Here(EntityId(0)));
            Some(Response::Preview(Delivery::Summary(summary)))
        }
        // It is true to its own header, which nobody will certify.
        (3, Response::Preview(Delivery::Block(block))) => {
            let CertifiedBlock { mut commit, changes } = altered(scene, block);
            let header =
                Header { changes: hash_changes(&changes), ..Header::clone(&commit.header) };
            Arc::make_mut(&mut commit).header = Hashed::new(header);
            Some(Response::Preview(Delivery::Block(CertifiedBlock { commit, changes })))
        }
        (1, Response::Precommit(mut signed)) => {
            signed.seal.signature.0[7] ^= 1;
            Some(Response::Precommit(signed))
        }
        (2, Response::Precommit(signed)) => {
            let seat = Seat((signed.seat.0 + 1) % scene.signer.world.group_size() as u8);
            Some(Response::Precommit(SignedVote { seat, ..signed }))
        }
        (3, Response::Precommit(SignedVote { vote, .. })) => {
            Some(Response::Precommit(scene.signer.sign(Vote { round: vote.round.next(), ..vote })))
        }
        (1, Response::Certificate { precommit, mut seals }) => {
            seals.pop();
            Some(Response::Certificate { precommit, seals })
        }
        (2 | 3, Response::Certificate { precommit, mut seals }) => {
            seals[0].1.signature.0[7] ^= 1;
            Some(Response::Certificate { precommit, seals })
        }
        (_, truth) => return Some(truth),
    };
    scene.act(lie)
}
