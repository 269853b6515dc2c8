//! Blocks without ticks differ only in their heights and inputs, so a liar can foresee them. What a server
//! has made of one at another height must not count against it at its own.

use std::{iter, sync::Arc};

use baton_group::{BlockOutline, CrewOutline, Message, Path};
use baton_protocol::*;

use super::town::{ANCHOR, REGIONS, Town};
use crate::crews::Crews;

fn paused() -> Town {
    let mut town = Town::new();
    town.change(ClockChange::Pause);
    town.run(2_000);
    town
}

/// The leader of a paused chain, whose own server is off.
pub struct LyingLeader {
    pub mates: Vec<u16>,
    server: u16,
    seat: Seat,
    /// The parts of the group's last block, which has no ticks.
    last: Vec<Header>,
}

impl LyingLeader {
    pub fn of(crews: &mut Crews, anchor: RegionId) -> Self {
        let group =
            Vec::from_iter(crews.fixture.world.edition().group(anchor).iter().map(|it| it.0));
        let seat = crews.replica(group[0], anchor).leader;
        let server = group[seat.index()];
        let mates = Vec::from_iter(group.into_iter().filter(|it| *it != server));
        crews.switch_off(server);
        let mut liar = Self { mates, server, seat, last: Vec::new() };
        liar.say(crews, anchor, Message::Doubt(liar.request(0)));
        crews.run_screening(3_000, |_, _, message| {
            if let Message::Outline(it) = message {
                liar.last = it.parts().iter().map(|part| Header::clone(&part.header)).collect();
            }
            true
        });
        assert_eq!(crews.replica(liar.mates[0], anchor).height, liar.last[0].height);
        liar
    }

    fn request(&self, nonce: u8) -> Rejoin {
        Rejoin { seat: self.seat, nonce: Hash([nonce; 32]) }
    }

    fn say(&self, crews: &mut Crews, region: RegionId, message: Message) {
        self.mates.iter().for_each(|to| crews.tell(self.server, *to, region, message.clone()));
    }

    /// The true block so many heights after the last, if it holds only these requests.
    pub fn foresee(&self, heights: u32, rejoins: &[Rejoin]) -> Vec<BlockOutline> {
        let inputs = Inputs { rejoins: rejoins.to_vec(), ..Inputs::default() };
        let part = |last: &Header| {
            let header =
                Header { height: last.height.plus(heights), inputs: inputs.hash(), ..*last };
            BlockOutline { header: Hashed::new(header), outline: inputs.outline() }
        };
        self.last.iter().map(part).collect()
    }

    fn vote(&self, crews: &Crews, kind: VoteKind, parts: &[BlockOutline]) -> Message {
        let Header { edition, region, height, .. } = *parts[0].header;
        let value = Some(CrewOutline::new(parts.to_vec(), 0).header().hash());
        let vote = Vote { edition, region, height, round: Round(0), kind, value };
        Message::Vote(crews.fixture.sign(self.seat, vote))
    }

    pub fn propose(&self, crews: &mut Crews, to: &[u16], parts: &[BlockOutline]) {
        let proposal = self.vote(crews, VoteKind::Proposal { polka: None }, parts);
        let outline = Message::Outline(Arc::new(CrewOutline::new(parts.to_vec(), 0)));
        for (to, message) in to.iter().flat_map(|to| [(*to, &proposal), (*to, &outline)]) {
            crews.tell(self.server, to, parts[0].header.region, message.clone());
        }
    }

    fn ask_for_a_block(&self, town: &mut Town, nonce: u8) {
        REGIONS.into_iter().for_each(|it| self.say(town, it, Message::Doubt(self.request(nonce))));
        town.run(3_000);
    }

    /// Shows the victims a block with a true part of the height after it, and has the group decide another.
    /// Its third part has an unknown parent, so that nobody accuses us. Returns the later block.
    fn plant(&self, town: &mut Town, victims: &[u16]) -> Vec<BlockOutline> {
        let (mut planted, later) =
            (self.foresee(1, &[self.request(1)]), self.foresee(2, &[self.request(2)]));
        planted[1] = later[1].clone();
        planted[2].header = Hashed::new(Header { parent: Hash([9; 32]), ..*planted[2].header });
        self.propose(town, victims, &planted);
        self.ask_for_a_block(town, 1);
        assert!(victims.iter().all(|it| town.took(*it, Path::WrongParent) == 1), "it was refused");
        assert_eq!(town.heights(self.mates[0]), [self.last[0].height.0 + 1; 4]);
        later
    }
}

#[test]
fn a_part_that_a_liar_has_shown_a_height_early_is_committed_at_its_own() {
    let mut town = paused();
    let liar = LyingLeader::of(&mut town, ANCHOR);
    let later = liar.plant(&mut town, &liar.mates[2..]);
    liar.propose(&mut town, &liar.mates, &later);
    for kind in [VoteKind::Prevote, VoteKind::Precommit] {
        let vote = liar.vote(&town, kind, &later);
        liar.say(&mut town, ANCHOR, vote);
    }
    liar.ask_for_a_block(&mut town, 2);
    for mate in &liar.mates {
        assert_eq!(town.heights(*mate), [later[0].header.height.0; 4], "server {mate}");
    }
}

#[test]
fn nobody_is_accused_of_a_part_that_a_liar_has_shown_a_height_early() {
    let mut town = paused();
    let liar = LyingLeader::of(&mut town, ANCHOR);
    let later = liar.plant(&mut town, &liar.mates);
    liar.ask_for_a_block(&mut town, 2);
    assert!(liar.mates.iter().all(|it| town.took(*it, Path::FalseBlock) == 0), "one is accused");
    for mate in &liar.mates {
        assert_eq!(town.heights(*mate), [later[0].header.height.0; 4], "server {mate}");
    }
}

/// Some of its regions lose a block, and keep their locks on the next, which has the same parent.
#[test]
fn a_server_rejoins_in_a_pause_whichever_of_its_blocks_without_ticks_has_rotted() {
    const PLACES: usize = 24;
    for place in 0..PLACES {
        let mut town = paused();
        let before = town.disk(0).files().clone();
        town.wipe(3);
        town.run(4_000);
        town.switch_off(0);
        let mut files = town.disk(0).files().clone();
        let is_log = |name: &str| name.starts_with("log-");
        let added = files.iter_mut().filter(|(name, _)| is_log(name)).flat_map(|(name, log)| {
            let old = before.get(name).into_iter().flatten().copied().chain(iter::repeat(0));
            log.iter_mut().zip(old).filter(|(new, old)| **new != *old).map(|(new, _)| new)
        });
        let mut added = Vec::from_iter(added);
        let rotten = added.len() * place / PLACES;
        *added[rotten] ^= 1;
        town.restart_on(0, files);
        town.run(6_000);
        let standings = town.node(0).status().replicas.into_iter().map(|it| it.standing);
        assert_eq!(Vec::from_iter(standings), [Standing::Voting; 4], "place {place}");
        assert_eq!(town.heights(0), town.heights(1), "place {place}");
    }
}
