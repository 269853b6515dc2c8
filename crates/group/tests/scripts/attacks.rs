//! One honest replica, and what a lying mate can send it.

use std::{sync::Arc, time::Duration};

use baton_group::*;
use baton_protocol::{testing::Fixture, *};
use baton_region::{Region, StandardRules};

use crate::harness::{Solo, wire};

const REGION: RegionId = RegionId(0);
/// It leads, and is the first mate that we fetch from.
const LIAR: ServerId = ServerId(0);
const MATE: ServerId = ServerId(1);
const ME: ServerId = ServerId(2);

struct NoHistory;

impl History for NoHistory {
    fn decided(&self, _: RegionId, _: Height) -> Option<Decided> {
        None
    }

    fn height_at(&self, _: RegionId, _: Tick) -> Option<Height> {
        None
    }

    fn written_proof(&self, _: RegionId) -> Option<Arc<Commit>> {
        None
    }

    fn chunk(&self, _: ChunkRequest) -> Option<Chunk> {
        None
    }
}

struct Victim {
    fixture: Fixture,
    replica: Solo,
    now: Moment,
    verifier: Verifier,
    peers: Peers,
    forward_limit: ForwardLimit,
    effects: Vec<Effect>,
}

impl Victim {
    /// At genesis, and voting.
    fn new() -> Self {
        let fixture = Fixture::grid(1, 1, 1);
        let (world, genesis) = (fixture.world.clone(), fixture.genesis[0].clone());
        let now = Now { steady: Moment(0), unix_us: world.first_schedule().due_us(Tick(0)) };
        let me = Member::new(world.clone(), Arc::new(StandardRules), REGION, ME, 0).unwrap();
        let mut replica =
            Replica::new(me, Fence::Above(Height(0)), LoggedVotes::default(), Hash::ZERO);
        let (peers, mut verifier) =
            (Peers::new(world.edition().mates_of(ME)), Verifier::new(world));
        let (mut forward_limit, mut effects) = (ForwardLimit::default(), Vec::new());
        let context = Context {
            now: now.steady,
            verifier: &mut verifier,
            peers: &peers,
            forward_limit: &mut forward_limit,
            history: &NoHistory,
            effects: &mut effects,
        };
        replica.restore(now, context, &genesis).unwrap();
        let replica = Solo::new(replica, now);
        let mut victim =
            Self { replica, now: now.steady, peers, forward_limit, verifier, effects, fixture };
        for mate in Vec::from_iter(victim.peers.mates()) {
            let heartbeat = victim.peers.heartbeat(mate, now, None);
            victim.peers.on_heartbeat(mate, now.steady, &heartbeat);
        }
        for mate in [LIAR, MATE] {
            victim.hear(mate, Message::Head { commit: None, ask: false }).unwrap();
        }
        assert_eq!(victim.replica.standing(), Standing::Voting);
        victim
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Solo, Context) -> T) -> T {
        let Self { replica, now, verifier, peers, forward_limit, effects, .. } = self;
        call(
            replica,
            Context { now: *now, verifier, peers, forward_limit, history: &NoHistory, effects },
        )
    }

    fn hear(&mut self, from: ServerId, message: Message) -> Result<(), ProofError> {
        [LIAR, MATE].into_iter().for_each(|mate| self.peers.on_frame(mate, self.now));
        let result = self.call(|replica, context| replica.on_message(context, from, message));
        self.call(Solo::advance);
        result
    }

    fn told(&self, mate: ServerId) -> impl Iterator<Item = &Message> {
        self.effects.iter().filter_map(move |effect| match effect {
            Effect::Send(to, envelope) if to.contains(&mate) => Some(&envelope.message),
            _ => None,
        })
    }

    /// A true first block.
    fn block(&self, leader: Seat) -> Arc<Block> {
        let (world, genesis) = (self.fixture.world.clone(), &self.fixture.genesis[0]);
        let mut region = Region::restore(world, Arc::new(StandardRules), REGION, genesis).unwrap();
        let inputs =
            Inputs { ticks: vec![TickInputs::default()], rejoins: Vec::new(), amending: None };
        Arc::new(Block { header: region.stage(leader, &inputs).unwrap().header, inputs })
    }

    /// What the three other seats say at the first height.
    fn votes(&self, kind: VoteKind, round: u32, value: Option<Hash>) -> [SignedVote; 3] {
        let vote = Vote {
            edition: EditionId::FIRST,
            region: REGION,
            height: Height(1),
            round: Round(round),
            kind,
            value,
        };
        [0, 1, 3].map(|seat| self.fixture.sign(Seat(seat), vote))
    }

    fn hear_all(&mut self, votes: [SignedVote; 3]) {
        votes.into_iter().for_each(|signed| self.hear(LIAR, Message::Vote(signed)).unwrap());
    }

    fn signed(&self) -> impl Iterator<Item = &Vote> {
        self.effects.iter().filter_map(|effect| match effect {
            Effect::Sign(vote) => Some(vote),
            _ => None,
        })
    }

    fn lie(&self, height: u32, kind: VoteKind, value: Hash) -> SignedVote {
        let (height, value) = (Height(height), Some(value));
        self.fixture.sign(
            Seat(0),
            Vote {
                edition: EditionId::FIRST,
                region: REGION,
                height,
                round: Round(0),
                kind,
                value,
            },
        )
    }
}

#[test]
fn empty_answers_cannot_keep_a_replica_from_asking_another_mate() {
    let mut victim = Victim::new();
    let head = victim.fixture.certify(Header { height: Height(5), ..Header::default() });
    victim.hear(MATE, Message::Head { commit: Some(Arc::new(head)), ask: false }).unwrap();
    let is_fetch = |message: &Message| matches!(message, Message::Fetch { .. });
    assert!(victim.told(LIAR).any(is_fetch) && !victim.told(MATE).any(is_fetch));

    for _ in 0..2_000 {
        victim.now = victim.now + Duration::from_millis(1);
        victim.hear(LIAR, Message::Fetched { blocks: Vec::new(), head: None }).unwrap();
    }
    assert!(victim.told(MATE).any(is_fetch));
}

#[test]
fn signatures_for_a_later_height_are_checked_while_their_sender_can_be_charged() {
    let mut victim = Victim::new();
    let signed = victim.lie(2, VoteKind::Prevote, Hash::ZERO);
    victim.hear(LIAR, Message::Vote(signed.clone())).unwrap();
    assert_eq!(victim.verifier.checks(), 1);

    let seals = (0..3).map(|seat| (Seat(seat), signed.seal.clone())).collect();
    let certificate = Certificate::new(Round(0), seals);
    let polka = Message::Polka {
        height: Height(2),
        value: Hash::ZERO,
        certificate,
        edition: EditionId::FIRST,
    };
    assert_eq!(victim.hear(LIAR, polka), Err(ProofError::BadSignature));
    let forged = Message::Vote(SignedVote { seat: Seat(1), ..signed });
    assert_eq!(victim.hear(LIAR, forged), Err(ProofError::BadSignature));
}

#[test]
fn an_invalid_block_is_accused_at_once_and_neither_asked_about_nor_passed_on() {
    let mut victim = Victim::new();
    let batch = Batch::default();
    let batches = (1..2_000).map(|from| (RegionId(from), Hashed::new(batch.clone()))).collect();
    let tick = TickInputs { batches, ..TickInputs::default() };
    let inputs = Inputs { ticks: vec![tick], rejoins: Vec::new(), amending: None };
    let header = Header { height: Height(1), inputs: inputs.hash(), ..Header::default() };
    let (value, header) = (header.hash(), Hashed::new(header));
    let proposal = victim.lie(1, VoteKind::Proposal { polka: None }, value);
    victim.hear(LIAR, Message::Vote(proposal)).unwrap();
    victim.hear(LIAR, wire::proposed_block(&Block { header, inputs })).unwrap();

    victim.now = victim.now + Duration::from_millis(5);
    for want in [Want::Outline(value), Want::Block(value)] {
        victim.hear(MATE, Message::Want(want)).unwrap();
    }
    let spreads =
        |told| matches!(told, &(Message::Want(_) | Message::Outline(_) | Message::Block { .. }));
    assert!(!victim.told(MATE).chain(victim.told(LIAR)).any(spreads));
    let accuses =
        |effect: &Effect| matches!(effect, Effect::Sign(Vote { kind: VoteKind::Accusation, .. }));
    assert!(victim.effects.iter().any(accuses));
}

#[test]
fn a_want_gets_what_it_names_once_and_in_order_unless_it_is_too_long() {
    let mut victim = Victim::new();
    let sign = |number| {
        let order = Order::Entity(EntityId(0), Action::Alight);
        let (valid_from, valid_until) = (Tick(2), Tick(9));
        let list = vec![Command { number, after: None, valid_from, valid_until, order }];
        let (agency, client) = (AgencyId(0), ClientId(0));
        let commands = Commands { region: REGION, agency, client, tick: valid_from, list };
        let Fixture { world, agency_keys, .. } = &victim.fixture;
        let seal = Seal::all(&agency_keys[0], world.id(), 1, &[commands.hash()]).remove(0);
        SignedCommands { commands: Hashed::new(commands), seal }
    };
    let all = [1, 2, 3].map(sign);
    for signed in &all {
        victim.call(|replica, context| replica.on_commands(context, signed.clone())).unwrap();
    }
    let want = |commands| Message::Want(Want::Inputs(Lacking { commands, ..Lacking::default() }));
    let [first, _, last] = all.each_ref().map(|signed| signed.commands.hash());
    victim.hear(MATE, want(vec![last, Hash::ZERO, first, last])).unwrap();
    let answers = victim.told(MATE).filter(|told| matches!(told, Message::Wanted(_)));
    assert!(answers.cloned().eq([0, 2].map(|n| Message::Wanted(all[n].clone().into()))));

    assert_eq!(
        victim.hear(LIAR, want(vec![first; BLOCK_INPUTS_MAX + 1])),
        Err(ProofError::WrongContent)
    );
}

#[test]
fn a_new_leader_is_shown_the_commit_whose_last_precommit_a_liar_kept_from_it() {
    let mut victim = Victim::new();
    let block = victim.block(Seat(1));
    let header = block.header.clone();
    victim.hear_all(victim.votes(VoteKind::Precommit, 1, Some(header.hash())));
    victim.hear(MATE, Message::whole(&block)).unwrap();
    assert!(victim.told(MATE).any(
        |told| matches!(told, Message::Head { commit: Some(head), .. } if head.header == header)
    ));
}

#[test]
fn a_block_that_a_mate_may_be_locked_on_is_proposed_again_though_its_polka_came_late() {
    let mut victim = Victim::new();
    let block = victim.block(Seat(0));
    let value = Some(block.header.hash());
    victim.hear_all(victim.votes(VoteKind::Precommit, 0, None));
    victim.hear_all(victim.votes(VoteKind::Prevote, 0, value));
    victim.hear(MATE, Message::whole(&block)).unwrap();
    victim.hear_all(victim.votes(VoteKind::Precommit, 1, None));
    let proposal = victim.signed().find(|vote| matches!(vote.kind, VoteKind::Proposal { .. }));
    let again = VoteKind::Proposal { polka: Some(Round(0)) };
    assert_eq!(proposal.map(|it| (it.round, it.kind, it.value)), Some((Round(2), again, value)));
}

#[test]
fn a_proposer_that_has_asked_to_rejoin_is_not_waited_for() {
    let mut victim = Victim::new();
    victim.hear(MATE, Message::Rejoin(Rejoin { seat: Seat(1), nonce: Hash::ZERO })).unwrap();
    victim.hear_all(victim.votes(VoteKind::Precommit, 0, None));
    assert!(victim.signed().any(|it| (it.round, it.kind) == (Round(1), VoteKind::Prevote)));
}

#[test]
fn more_than_f_liars_cannot_make_a_replica_count_through_billions_of_rounds() {
    let mut victim = Victim::new();
    for round in [2_000_000_000, u32::MAX] {
        victim.hear_all(victim.votes(VoteKind::Prevote, round, None));
        victim.hear_all(victim.votes(VoteKind::Precommit, round, None));
    }
    // One wait ends the round, and the next its successor's proposer.
    for _ in 0..2 {
        victim.now = victim.now + Duration::from_secs(400 * 24 * 3_600);
        victim.call(Solo::advance);
    }
    let last = victim.signed().map(|vote| vote.round).max().unwrap();
    assert!((2_000_000_000..2_000_000_003).contains(&last.0), "it voted in round {}", last.0);
}
