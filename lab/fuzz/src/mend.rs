//! Makes a mutated message's hashes and signatures good again, with the keys of some seats only.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{BlockOutline, Message, PackedDecided};
use baton_protocol::*;
use baton_server::PeerFrame;

use crate::town::TOWN;

/// Serial 0 is in no life of any server, so it shows none of them an old disk.
fn seal(key: &SecretKey, leaf: Hash) -> Seal {
    Seal::all(key, TOWN.world.id(), 0, &[leaf]).remove(0)
}

/// With the rogue agency's key, whichever agency they name.
pub fn commands(commands: Hashed<Commands>) -> SignedCommands {
    SignedCommands { seal: seal(&TOWN.agency_keys[3], commands.hash()), commands }
}

/// What the attacker can sign. In the town, a seat's number is its server's.
pub struct Keys {
    pub seats: &'static [u8],
    overheard: BTreeMap<(Claim, Seat), Seal>,
}

impl Keys {
    pub const ONE: Self = Self { seats: &[3], overheard: BTreeMap::new() };
    pub const QUORUM: Self = Self { seats: &[1, 2, 3], overheard: BTreeMap::new() };

    pub fn overhear(&mut self, frame: &[u8]) {
        for envelope in decode::<PeerFrame>(frame).unwrap().envelopes {
            if let Message::Claim(SignedClaim { claim, seat, seal }) = envelope.message {
                self.overheard.insert((claim, seat), seal);
            }
        }
    }

    /// Another's seal is good only if it was made in this run: a seed's come from another.
    fn reseal(&self, claim: &Claim, seat: Seat, old: &mut Seal) {
        match self.overheard.get(&(*claim, seat)) {
            _ if self.seats.contains(&seat.0) => *old = self.sign(seat, *claim).seal,
            Some(true_seal) => old.clone_from(true_seal),
            None => old.signature = Signature([0; 64]),
        }
    }

    fn seals(&self, claim: &Claim, seals: &mut Vec<(Seat, Seal)>) {
        if self.seats.len() >= TOWN.world.quorum() {
            *seals = self
                .seats
                .iter()
                .map(|seat| (Seat(*seat), self.sign(Seat(*seat), *claim).seal))
                .collect();
        }
        seals.iter_mut().for_each(|(seat, seal)| self.reseal(claim, *seat, seal));
    }

    pub fn sign(&self, seat: Seat, claim: Claim) -> SignedClaim {
        SignedClaim { claim, seat, seal: seal(&TOWN.server_keys[seat.index()], claim.hash()) }
    }

    fn claim(&self, signed: &mut SignedClaim) {
        self.reseal(&signed.claim, signed.seat, &mut signed.seal);
    }

    pub fn commit(&self, commit: &mut Arc<Commit>, change: impl FnOnce(&mut Header)) {
        let commit = Arc::make_mut(commit);
        let mut header = Header::clone(&commit.header);
        change(&mut header);
        commit.header = Hashed::new(header);
        self.seals(&commit.claim(), &mut commit.certificate.seals);
    }

    pub fn block(&self, block: &mut CertifiedBlock, parent: Option<Hash>) {
        let changes = Hash::of_bytes(Domain::Changes, &block.changes);
        self.commit(&mut block.commit, |header| {
            (header.changes, header.parent) = (changes, parent.unwrap_or(header.parent));
        });
    }

    pub fn evidence(&self, evidence: &mut Evidence) {
        match evidence {
            Evidence::Equivocation(pair) => pair.iter_mut().for_each(|signed| self.claim(signed)),
            Evidence::FalseBlock { proposal, accusers } => {
                self.claim(proposal);
                self.seals(&Claim { kind: ClaimKind::Accusation, ..proposal.claim }, accusers);
            }
            Evidence::Fork(pair) => pair.iter_mut().for_each(|commit| self.commit(commit, |_| {})),
        }
    }

    fn parcel(&self, parcel: &mut Parcel) {
        let hashes = parcel.batches.iter().map(Packed::hash).chain(parcel.rest.iter().copied());
        let head = hashes.fold(parcel.start, Cursor::after);
        parcel.heads = Hashed::new(StreamHeads(vec![(parcel.to, head)]));
        self.commit(&mut parcel.commit, |header| header.streams = parcel.heads.hash());
    }

    pub fn message(&self, region: RegionId, message: &mut Message) {
        match message {
            Message::Claim(signed) => self.claim(signed),
            Message::Outline(block) => {
                let BlockOutline { header, outline } = Arc::make_mut(block);
                *header = Hashed::new(Header { inputs: outline.hash(), ..Header::clone(header) });
            }
            Message::Block { header, inputs } => {
                *header = Hashed::new(Header { inputs: named(inputs), ..Header::clone(header) });
            }
            Message::Polka { height, value, certificate: Certificate { round, seals } } => {
                let (height, round, value) = (*height, *round, Some(*value));
                self.seals(
                    &Claim {
                        edition: EditionId::FIRST,
                        region,
                        height,
                        round,
                        kind: ClaimKind::Prevote,
                        value,
                    },
                    seals,
                );
            }
            Message::Parcel(parcel) => self.parcel(parcel),
            Message::Commands(signed) => *signed = commands(signed.commands.clone()),
            Message::Wanted(packed) => {
                if let Ok(list) = packed.commands.unpack() {
                    *packed = commands(list).into();
                }
            }
            Message::Head { commit: Some(commit), .. } => self.commit(commit, |_| {}),
            Message::Fetched { blocks, head } => {
                for PackedDecided { commit, inputs } in blocks {
                    self.commit(commit, |header| header.inputs = named(inputs));
                }
                head.iter_mut().for_each(|commit| self.commit(commit, |_| {}));
            }
            Message::Evidence(evidence) => self.evidence(evidence),
            _ => {}
        }
    }
}

/// Makes the outline name the inputs that come with it, and returns its hash.
fn named(PackedInputs { outline, batches, commands }: &mut PackedInputs) -> Hash {
    let (mut batches, mut commands) = (batches.iter(), commands.iter());
    for tick in &mut outline.ticks {
        tick.batches.iter_mut().zip(&mut batches).for_each(|((_, name), it)| *name = it.hash());
        tick.commands.iter_mut().zip(&mut commands).for_each(|(name, it)| *name = it.hash());
    }
    outline.hash()
}
