//! Halting a group through its mempools: two scripts that once did, and the lie `wedge`.

use std::sync::Arc;

use baton_drill::scenario::Lie;
use baton_group::{BlockOutline, CrewOutline, Message};
use baton_protocol::*;

use crate::field::{Field, HOSTILE, LIAR, REGION};

/// It is due at 1,050 ms, and its commands are taken into mempools from 930 ms.
const TICK: Tick = Tick(21);

/// Signs lists of the hostile agency's commands for [`TICK`], each different from the last.
struct Author {
    world: Arc<World>,
    key: SecretKey,
    clients: u64,
}

impl Author {
    fn of(field: &Field) -> Self {
        let key = field.fixture.agency_keys[HOSTILE.index()].clone();
        Self { world: field.fixture.world.clone(), key, clients: 0 }
    }

    /// So many lists of so many commands, each padded with so many bytes, under one signature.
    fn sign(&mut self, lists: usize, commands: usize, padding: usize) -> Vec<SignedCommands> {
        let order = Order::Entity(EntityId(0), Action::Set(vec![0; padding][..].into()));
        let command =
            Command { number: 1, after: None, valid_from: TICK, valid_until: TICK, order };
        let mut list = |_| {
            self.clients += 1;
            let (client, list) = (ClientId(self.clients), vec![command.clone(); commands]);
            Hashed::new(Commands { region: REGION, agency: HOSTILE, client, tick: TICK, list })
        };
        let lists = Vec::from_iter((0..lists).map(&mut list));
        let leaves = Vec::from_iter(lists.iter().map(Hashed::hash));
        let seals = Seal::all(&self.key, self.world.id(), 1, &leaves);
        lists
            .into_iter()
            .zip(seals)
            .map(|(commands, seal)| SignedCommands { commands, seal })
            .collect()
    }
}

/// The mempools really were full, and the group is on time all the same, long after the liar left.
fn goes_on(mut field: Field) {
    let room = field.fixture.world.limits().mempool_bytes as usize;
    assert!(field.least_held_bytes() >= room * 3 / 4, "the attack filled nothing");
    field.liar_leaves();
    field.run_ms(1_000);
    field.assert_on_time();
    field.run_ms(6_000);
    field.assert_on_time();
    assert_eq!(field.least_held_bytes(), 0, "all that the liar left has expired by now");
}

/// The liar gives each mate a private list and sixteen long ones, and proposes all the long ones.
#[test]
fn a_proposal_that_names_more_than_any_mempool_holds_halts_nothing() {
    for f in 1..=3 {
        let mut field = Field::new(f, 1);
        let mut author = Author::of(&field);
        field.run_ms(1_002);
        // Nobody is ever given the first, so the bait is never executed and nobody is accused.
        let mut bait = author.sign(1, 1, 0);
        for mate in field.honest() {
            let long = author.sign(16, 1, 261_700);
            for list in author.sign(1, 1, 1).iter().chain(&long[..8]) {
                field.send_as_client(mate, std::slice::from_ref(list));
            }
            field.send_as_liar(mate, long[8..].iter().cloned().map(Message::Commands));
            bait.extend(long);
        }
        let commands = bait.iter().map(|signed| signed.commands.hash()).collect();
        let ticks = vec![TickOutline { commands, ..TickOutline::default() }];
        let (outline, height) =
            (Outline { ticks, rejoins: Vec::new(), amending: None }, Height(TICK.0));
        let header = Hashed::new(Header { height, inputs: outline.hash(), ..Header::default() });
        let (kind, value) = (VoteKind::Proposal { polka: None }, Some(header.hash()));
        let vote = Vote {
            edition: EditionId::FIRST,
            region: REGION,
            height,
            round: Round(0),
            kind,
            value,
        };
        let proposal = Message::Vote(field.fixture.sign(Seat(0), vote));
        let outline =
            Message::Outline(Arc::new(CrewOutline::new([BlockOutline { header, outline }], 0)));
        field.liar_leaves();
        for mate in field.honest() {
            field.send_as_liar(mate, [proposal.clone(), outline.clone()]);
        }
        field.run_ms(10);
        for mate in field.honest() {
            field.send_as_liar(mate, bait[1..].iter().map(|it| Message::Wanted(it.clone().into())));
        }
        goes_on(field);
    }
}

/// The liar proposes one true block and falls silent. The mates fill each other's mempools by
/// forwarding what it left out.
#[test]
fn mates_that_have_filled_each_others_mempools_still_accept_each_others_proposals() {
    for f in 1..=3 {
        let mut field = Field::new(f, 1);
        let mut author = Author::of(&field);
        let quota = field.fixture.world.edition().agency(HOSTILE).quotas.commands_max as usize;
        field.run_ms(931);
        // It uses up so much of the quota that the private lists do not fit, and are not forwarded.
        let blocker = author.sign(1, 2, 0);
        field.send_as_client(LIAR, &blocker);
        for mate in field.honest() {
            field.send_as_client(mate, &blocker);
            field.send_as_client(mate, &author.sign(1, quota - 1, 0));
            field.send_as_liar(mate, author.sign(1, 1, 200_000).into_iter().map(Message::Commands));
        }
        let short = Vec::from_iter(field.honest().iter().map(|_| author.sign(720, 1, 21)));
        for step in 0..90 {
            for (mate, short) in field.honest().into_iter().zip(&short) {
                field.send_as_client(mate, &short[step * 8..][..8]);
            }
            field.run_ms(1);
        }
        field.run_ms(35);
        goes_on(field);
    }
}

#[test]
fn the_lie_wedge_costs_the_liar_its_lead_and_halts_nothing() {
    for f in 1..=3 {
        let mut field = Field::new(f, 1);
        field.run_ms(500);
        field.order(Some(Lie::Wedge));
        field.run_ms(1_000);
        assert!(field.take_acts() > 0);
        field.assert_on_time();
        assert!(field.replicas().iter().all(|it| it.leader_changes == 1), "it sprang its trap");
        // Now it tries the same on an honest leader.
        field.run_ms(3_000);
        field.order(None);
        field.run_ms(1_000);
        field.assert_on_time();
        assert!(field.replicas().iter().all(|it| it.leader_changes == 1), "f = {f}");
    }
}
