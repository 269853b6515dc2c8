//! Signs in the liar's own name, and makes the best certificates that one key can.

use std::sync::Arc;

use baton_group::{Envelope, Message};
use baton_protocol::*;
use bytes::Bytes;

use super::{Kit, forgery::Defect};

pub(super) struct LiarSigner {
    pub world: Arc<World>,
    pub me: ServerId,
    pub agency: AgencyId,
    /// [`Kit::junk_bytes`].
    pub junk_bytes: usize,
    server_key: SecretKey,
    agency_key: SecretKey,
    /// The node's newest sequence number. If the liar signed with a higher one, peers would show
    /// that to the node, which would take its own disk for old and stop voting.
    sequence: u64,
}

impl LiarSigner {
    pub fn new(Kit { world, server_key, agency_key, junk_bytes, .. }: Kit) -> Self {
        let Some(Party::Server(me)) = world.edition().party_with(&server_key.public()) else {
            panic!("a liar holds the key of the node that it wraps")
        };
        let agency = world.edition().agency_of(me);
        Self { world, me, agency, junk_bytes, server_key, agency_key, sequence: 0 }
    }

    pub fn seat_in(&self, region: RegionId) -> Option<Seat> {
        self.world.edition().seat_of(region, self.me)
    }

    /// A region's servers, without this one.
    pub fn others(&self, region: RegionId) -> impl Iterator<Item = ServerId> {
        self.world.edition().group(region).iter().copied().filter(|server| *server != self.me)
    }

    /// A vote from our seat in an earlier edition may be that of the server whose seat we took.
    pub fn is_ours(&self, SignedVote { vote, seat, .. }: &SignedVote) -> bool {
        let seats_us = |edition: &Edition| edition.seat_of(vote.region, self.me) == Some(*seat);
        seats_us(self.world.edition())
            && self.world.edition_named(vote.edition).is_some_and(seats_us)
    }

    pub fn note_sequence(&mut self, sent: &Envelope) {
        if let Message::Vote(signed) = &sent.message
            && self.is_ours(signed)
        {
            self.sequence = self.sequence.max(signed.seal.sequence);
        }
    }

    fn seal(&self, key: &SecretKey, leaf: Hash) -> Seal {
        Seal::all(key, self.world.id(), self.sequence, &[leaf]).remove(0)
    }

    /// Where we have no seat, it is signed as the first seat's.
    pub fn sign(&self, vote: Vote) -> SignedVote {
        self.sign_at(self.seat_in(vote.region).unwrap_or_default(), vote)
    }

    pub fn sign_at(&self, seat: Seat, vote: Vote) -> SignedVote {
        SignedVote { vote, seat, seal: self.seal(&self.server_key, vote.hash()) }
    }

    /// By our own agency alone, or by none if that has lost its seats.
    pub fn sign_motion(&self, motion: ClockMotion) -> Arc<SignedMotion> {
        let mut signed = SignedMotion::unsigned(motion);
        signed.sign(&self.world, &self.agency_key).ok();
        Arc::new(signed)
    }

    /// With our own agency's key, whichever agency they name.
    pub fn sign_commands(&self, commands: Commands) -> SignedCommands {
        let commands = Hashed::new(commands);
        SignedCommands { seal: self.seal(&self.agency_key, commands.hash()), commands }
    }

    /// A certificate for `vote`, given a true one: for that vote if the defect is one of
    /// [`Defect::OF_A_TRUTH`], and otherwise for something else.
    pub fn certificate(&self, vote: Vote, model: &Certificate, defect: Defect) -> Certificate {
        let (SignedVote { seat, seal, .. }, quorum) = (self.sign(vote), self.world.quorum());
        let (mut round, mut seals) = (vote.round, model.seals.clone());
        let victim = vote.height.0 as usize % seals.len();
        match defect {
            Defect::Alone => seals = vec![(seat, seal)],
            Defect::RepeatedSigner => {
                let beside = |n| [vote.hash(), Hash([n; 32])];
                let seal =
                    |n| Seal::all(&self.server_key, self.world.id(), self.sequence, &beside(n));
                seals = (0..quorum as u8).map(|n| (seat, seal(n).remove(0))).collect();
                seals.sort();
            }
            Defect::Impersonated => {
                seals = (0..quorum as u8).map(|n| (Seat(n), seal.clone())).collect();
            }
            Defect::Borrowed | Defect::WrongHeight | Defect::FalsePath | Defect::FalseAnchor => {}
            Defect::OneShort => seals.truncate(quorum - 1),
            Defect::OneFalseSeal => seals[victim].1.signature.0[0] ^= 1,
            Defect::NoSuchSeat => {
                seals.truncate(quorum - 1);
                seals.push((Seat(self.world.group_size() as u8), seal));
            }
            Defect::WrongRound => round = round.next(),
        }
        Certificate::new(round, seals)
    }

    /// A true header, under a certificate with one of [`Defect::OF_A_TRUTH`].
    pub fn spoil(&self, commit: &Commit, defect: Defect) -> Arc<Commit> {
        self.certify(Header::clone(&commit.header), commit, defect)
    }

    pub fn certify(&self, header: Header, model: &Commit, defect: Defect) -> Arc<Commit> {
        let mut commit = Commit { header: Hashed::new(header), ..model.clone() };
        let certificate = self.certificate(commit.vote(), &model.certificate, defect);
        commit.certificate = Certificate { crew: crew_path(&commit, defect), ..certificate };
        Arc::new(commit)
    }

    /// A block that says that it did something else.
    pub fn block(
        &self,
        model: &CertifiedBlock,
        changes: &Changes,
        defect: Defect,
    ) -> CertifiedBlock {
        let (header, changes) = claiming(model.header(), changes);
        CertifiedBlock { commit: self.certify(header, &model.commit, defect), changes }
    }
}

/// The commit's way to its crew's vote, with this defect if it is one of that.
fn crew_path(Commit { header, certificate }: &Commit, defect: Defect) -> Option<CrewPath> {
    let alone = || CrewPath { anchor: header.region, height: header.height, path: Vec::new() };
    let mut crew = certificate.crew.clone().unwrap_or_else(alone);
    match defect {
        Defect::WrongHeight => crew.height = crew.height.next(),
        Defect::FalseAnchor => crew.anchor.0 ^= 1,
        Defect::FalsePath => {
            crew.path.pop();
            crew.path.push(header.parent);
        }
        _ => return certificate.crew.clone(),
    }
    Some(crew)
}

/// The header, made to commit to these changes, and their encoding.
pub(super) fn claiming(header: &Header, changes: &Changes) -> (Header, Bytes) {
    let bytes = encode(changes);
    (Header { changes: hash_changes(&bytes), ..header.clone() }, bytes.into())
}

/// A header that could come `heights` after this one.
pub(super) fn successor(header: &Hashed<Header>, heights: u32) -> Header {
    let tick = header.last_tick.plus(heights);
    let (height, parent) = (header.height.plus(heights), header.hash());
    Header { height, parent, first_tick: tick, last_tick: tick, ..(**header).clone() }
}

/// One command, for an entity born in the region.
pub(super) fn command(
    region: RegionId,
    agency: AgencyId,
    tick: Tick,
    number: u64,
    action: Action,
) -> Commands {
    let order = Order::Entity(EntityId::new(region, 0), action);
    let command =
        Command { number, after: None, valid_from: tick, valid_until: tick.plus(20), order };
    Commands { region, agency, client: ClientId(u64::MAX), tick, list: vec![command] }
}

#[cfg(test)]
mod tests {
    use baton_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_lying_newcomer_does_not_sign_with_the_sequence_numbers_of_the_seats_last_holder() {
        let (mut fixture, region, seat) = (Fixture::grid(1, 1, 1), RegionId(0), Seat(3));
        let amendment = fixture.replacement(fixture.world.edition().group(region)[3], 99);
        let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2, 3]));
        Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
        let mut signer = LiarSigner::new(Kit {
            world: fixture.world,
            server_key: fixture.server_keys.pop().unwrap(),
            agency_key: fixture.agency_keys.pop().unwrap(),
            flood_per_s: 0,
            junk_bytes: 0,
        });
        let [relayed, own] =
            [0, 1].map(|it| Hashed::new(Fixture::header(EditionId(it), region, 1)));
        for (header, sequence) in [(relayed, 900), (own, 7)] {
            let mut signed = signer.sign_at(seat, header.vote(Round(0), VoteKind::Prevote));
            signed.seal.sequence = sequence;
            signer.note_sequence(&Envelope { region, message: Message::Vote(signed) });
        }
        assert_eq!(signer.sequence, 7);
    }
}
