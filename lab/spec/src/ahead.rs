//! Two heights in flight, with a leader that may restart between any two of its steps.
//!
//! The group has an honest leader, two honest followers and a liar. As in [`rejoin`](crate::rejoin),
//! the liar has signed every vote, so two honest votes make a quorum, and what was sent may be seen
//! at any later time or never. Whoever built a height's committed block proposes in round 0 of the
//! next. In a later round anything may be proposed, and the new block may be the leader's or the
//! liar's.

mod leader;

use leader::Leader;
use stateright::{Model, Property};

use crate::vote::{Block, Kind, ROUNDS_MAX, Vote, Votes};

pub const ONE_CHAIN: &str = "the committed blocks make one chain";
pub const ONE_PROPOSAL: &str = "the leader never proposes two blocks for one round";
pub const ONE_VOTE: &str = "the leader never votes for two blocks in one slot";
/// The liar may fall silent, and then the group needs every honest vote.
pub const MAY_VOTE: &str = "the leader's log has not moved past a height that is undecided";
/// A replica takes a polka as proof that a block is valid.
pub const SOUND_POLKAS: &str = "only a child of the committed block has a polka";

pub const AHEAD_COMMITTED: &str = "a block that was proposed ahead is committed";
pub const PARENT_LOST: &str = "the leader still leads after the parent of its proposal has lost";
pub const RESTARTED_AHEAD: &str = "the leader restarts with a proposal that its log lacks";
pub const ORPHAN_PREVOTED: &str = "the leader has prevoted a block whose parent has lost";
pub const REJOINED_AHEAD: &str = "a wiped leader had prevoted above the block with its nonce";

const HEIGHTS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The proposal is logged when it is made.
    LoggedAtOnce,
    /// The leader proposes ahead before it has a record of the present height on disk.
    NotReserved,
    /// It proposes again when another parent is committed.
    AgainOnAnotherParent,
    /// A restart leaves it in no doubt of what it has proposed.
    AgainAfterRestart,
    /// A restart doubts only the height after the last record, and not that record's own.
    DoubtsOneHeight,
    /// A replica votes for a block without checking that its parent is the committed one.
    ParentUnchecked,
    /// A replica prevotes ahead without being locked on the parent.
    PrevotesUnlocked,
    /// A prevote that is cast ahead is logged like any other, which ends the present height.
    PrevoteEndsHeight,
    /// A restart forgets a prevote that was cast ahead.
    PrevoteForgotten,
    /// A restart does not doubt the height after such a prevote.
    DoubtIgnoresPrevote,
    /// A restart doubts fewer heights than were reserved.
    DoubtsTooFew,
    /// A wiped leader votes again straight above the block that holds its nonce.
    FenceAtNonce,
}

#[derive(Clone, Copy, Debug)]
pub struct Ahead {
    /// How many rounds each height has: at most three heights of three.
    pub rounds: &'static [u8],
    /// Whether the leader's disk may be wiped, once. Restarts are not limited.
    pub wipe: bool,
    /// At how many later heights a record on disk lets the leader propose without a sync.
    pub reserves: u8,
    pub flaw: Option<Flaw>,
}

/// What a block says, which is fixed when it is first proposed or voted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Content {
    /// Block A at the first height.
    parent: Block,
    by_leader: bool,
    holds_nonce: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    leader: Leader,
    /// What each has sent. They sync before they send, so a restart changes nothing for them.
    followers: [Votes; 2],
    blocks: [[Option<Content>; 2]; HEIGHTS_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Somebody makes a block for a round in which the honest leader does not propose.
    Make(u8, Block, Content),
    Follow(usize, Vote),
    /// The leader proposes at a height that has begun, or ahead of it on this parent.
    Propose(u8, Block),
    ProposeAhead(u8, Block, Block),
    /// It logs the proposal that it made ahead.
    TakeUp,
    LogVote(Vote),
    LogPrevoteAhead(Vote),
    /// It logs something that is no vote for a block, such as the votes that took it to a later round.
    LogOther(u8),
    /// Its log reaches the disk, and what waited for that is sent. The server's other regions may
    /// cause this at any time, so a crash can leave any beginning of the log.
    Sync,
    Restart,
    Wipe,
    /// It sees that the block committed at this height holds its nonce.
    SeeNonce(u8),
}

impl State {
    /// The followers are interchangeable, so one order of them stands for both.
    pub fn sorted(&self) -> Self {
        let mut sorted = self.clone();
        sorted.followers.sort_unstable();
        sorted
    }

    fn content(&self, height: u8, block: Block) -> Option<Content> {
        self.blocks[usize::from(height)][block as usize]
    }

    fn has_quorum(&self, height: u8, round: u8, kind: Kind, block: Block) -> bool {
        let honest = self.followers.into_iter().chain([self.leader.sent]);
        honest.filter(|sent| sent.contains(Vote { height, round, kind, block })).count() >= 2
    }

    fn committed(&self, height: u8) -> impl Iterator<Item = Block> {
        let in_round = move |block, round| self.has_quorum(height, round, Kind::Precommit, block);
        Block::BOTH.into_iter().filter(move |&it| (0..ROUNDS_MAX).any(|round| in_round(it, round)))
    }

    /// The blocks that have a polka in round 0.
    fn polkas(&self, height: u8) -> impl Iterator<Item = Block> {
        Block::BOTH.into_iter().filter(move |it| self.has_quorum(height, 0, Kind::Prevote, *it))
    }

    /// The block on which this height has begun, if it has.
    fn tip_below(&self, height: u8) -> Option<Block> {
        height.checked_sub(1).map_or(Some(Block::A), |below| self.committed(below).next())
    }

    fn is_led_honestly(&self, height: u8, parent: Block) -> bool {
        height == 0 || self.content(height - 1, parent).is_some_and(|it| it.by_leader)
    }

    /// The next block that can be made at this height. The first is called A.
    fn unmade(&self, height: u8) -> Option<Block> {
        Block::BOTH.into_iter().find(|block| self.content(height, *block).is_none())
    }

    fn make(&mut self, height: u8, block: Block, content: Content) {
        self.blocks[usize::from(height)][block as usize] = Some(content);
    }

    fn has_proposed_ahead(&self, height: u8) -> bool {
        height > 0 && self.leader.has_proposed(height) && self.tip_below(height).is_none()
    }
}

impl Ahead {
    fn heights(&self) -> std::ops::Range<u8> {
        0..self.rounds.len() as u8
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether a replica that remembers these votes of its own may cast this one once the height
    /// has begun.
    fn may_vote(&self, state: &State, own: Votes, vote: Vote) -> bool {
        let (Some(tip), Some(Content { parent, .. })) =
            (state.tip_below(vote.height), state.content(vote.height, vote.block))
        else {
            return false;
        };
        (tip == parent || self.has(Flaw::ParentUnchecked)) && self.allows(state, own, vote, parent)
    }

    /// The same before it has seen the height begin. The one below may have been decided meanwhile.
    fn may_vote_ahead(&self, state: &State, own: Votes, vote: Vote) -> bool {
        let (Some(below), Some(Content { parent, .. })) =
            (vote.height.checked_sub(1), state.content(vote.height, vote.block))
        else {
            return false;
        };
        let kind = if self.has(Flaw::PrevotesUnlocked) { Kind::Prevote } else { Kind::Precommit };
        own.contains(Vote { height: below, round: 0, kind, block: parent })
            && (own.highest_round(below), vote.round) == (Some(0), 0)
            && vote.kind == Kind::Prevote
            && self.allows(state, own, vote, parent)
    }

    /// Tendermint's rules, which are the same ahead of a height as in it.
    fn allows(&self, state: &State, own: Votes, vote: Vote, parent: Block) -> bool {
        let Vote { height, round, kind, block } = vote;
        let is_proposed = round > 0
            || !state.is_led_honestly(height, parent)
            || state.leader.has_sent_proposal(height, block);
        let polka = |round| state.has_quorum(height, round, Kind::Prevote, block);
        let is_justified = match (kind, own.lock(height)) {
            (Kind::Precommit, _) => polka(round),
            (Kind::Prevote, None) => true,
            (Kind::Prevote, Some(lock)) => lock.block == block || (lock.round..round).any(polka),
        };
        let has_left = own.highest_round(height) > Some(round)
            || self.heights().any(|above| above > height && own.lock(above).is_some());
        is_proposed && is_justified && !has_left && !own.fills_slot_of(vote)
    }

    fn makings(&self, state: &State, height: u8, steps: &mut Vec<Step>) {
        let (Some(parent), Some(block)) = (state.tip_below(height), state.unmade(height)) else {
            return;
        };
        let has_later_rounds = self.rounds[usize::from(height)] > 1;
        let may_be_leaders = state.leader.may_act_at(height);
        let holds_nonce = state.leader.is_rejoining();
        let mut make = |by_leader| {
            steps.push(Step::Make(height, block, Content { parent, by_leader, holds_nonce }));
        };
        if has_later_rounds || !state.is_led_honestly(height, parent) {
            make(false);
        }
        if has_later_rounds && may_be_leaders {
            make(true);
        }
    }

    fn proposals(&self, state: &State, height: u8, steps: &mut Vec<Step>) {
        let (leader, tip) = (&state.leader, state.tip_below(height));
        if leader.ahead.is_some_and(|(at, block)| {
            at == height && tip == state.content(height, block).map(|it| it.parent)
        }) {
            return steps.push(Step::TakeUp);
        }
        let Some(block) = state.unmade(height).filter(|_| leader.may_propose(height, self.flaw))
        else {
            return;
        };
        if tip.is_some_and(|tip| state.is_led_honestly(height, tip)) {
            steps.push(Step::Propose(height, block));
        }
        // The leader need not know that the height below has been decided meanwhile.
        let Some(below) = height.checked_sub(1) else { return };
        let may_go_ahead = leader.may_act_at(below)
            && state.tip_below(below).is_some()
            && leader.ahead.is_none_or(|(at, _)| at < height)
            && (leader.has_reserved(height) || self.has(Flaw::NotReserved));
        for parent in Block::BOTH.into_iter().filter(|_| may_go_ahead) {
            if leader.has_sent_proposal(below, parent) {
                steps.push(Step::ProposeAhead(height, block, parent));
            }
        }
    }
}

impl Model for Ahead {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { leader: Leader::reserving(self.reserves), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let leader = &state.leader;
        steps.extend([Step::Sync, Step::Restart]);
        steps.extend((self.wipe && !leader.was_wiped).then_some(Step::Wipe));
        for height in self.heights() {
            self.makings(state, height, steps);
            self.proposals(state, height, steps);
            let acts = leader.may_act_at(height);
            for vote in Vote::all(height, self.rounds[usize::from(height)]) {
                let may_follow =
                    |own| self.may_vote(state, own, vote) || self.may_vote_ahead(state, own, vote);
                let followers = (0..2).filter(|n| may_follow(state.followers[*n]));
                steps.extend(followers.map(|n| Step::Follow(n, vote)));
                if acts && self.may_vote(state, leader.logged_votes(), vote) {
                    steps.push(Step::LogVote(vote));
                }
                if acts && self.may_vote_ahead(state, leader.logged_votes(), vote) {
                    steps.push(Step::LogPrevoteAhead(vote));
                }
            }
            if acts && state.tip_below(height).is_some() {
                steps.push(Step::LogOther(height));
            }
            let holds_nonce = |block| state.content(height, block).is_some_and(|it| it.holds_nonce);
            if leader.is_rejoining() && state.committed(height).any(holds_nonce) {
                steps.push(Step::SeeNonce(height));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let own = |parent| Content { parent, by_leader: true, holds_nonce: false };
        match step {
            Step::Make(height, block, content) => state.make(height, block, content),
            Step::Follow(n, vote) => state.followers[n].insert(vote),
            Step::Propose(height, block) => {
                state.make(height, block, own(before.tip_below(height)?));
                state.leader.propose(height, block);
            }
            Step::ProposeAhead(height, block, parent) => {
                state.make(height, block, own(parent));
                state.leader.propose_ahead(height, block, self.flaw);
            }
            Step::TakeUp => state.leader.take_up(),
            Step::LogVote(vote) => state.leader.log_vote(vote),
            Step::LogPrevoteAhead(vote) if self.has(Flaw::PrevoteEndsHeight) => {
                state.leader.log_vote(vote)
            }
            Step::LogPrevoteAhead(vote) => state.leader.log_prevote_ahead(vote),
            Step::LogOther(height) => state.leader.log_other(height),
            Step::Sync => state.leader.sync(),
            Step::Restart => state.leader.restart(self.flaw),
            Step::Wipe => state.leader.wipe(),
            Step::SeeNonce(height) => {
                state.leader.rejoin(height + u8::from(!self.has(Flaw::FenceAtNonce)))
            }
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        type P = Property<Ahead>;
        vec![
            P::always(ONE_CHAIN, |model, state| {
                model.heights().all(|height| {
                    let mut parents = state.committed(height).map(|it| state.content(height, it));
                    let first = parents.next().flatten().map(|content| content.parent);
                    let tip = state.tip_below(height);
                    parents.next().is_none() && (first.is_none() || tip.is_none() || first == tip)
                })
            }),
            P::always(ONE_PROPOSAL, |model, state| {
                let both =
                    |at| Block::BOTH.iter().all(|it| state.leader.has_sent_proposal(at, *it));
                !model.heights().any(both)
            }),
            P::always(ONE_VOTE, |_, state| !state.leader.sent.equivocates()),
            P::always(MAY_VOTE, |_, state| {
                state.leader.height_on_disk().is_none_or(|height| state.tip_below(height).is_some())
            }),
            P::always(SOUND_POLKAS, |model, state| {
                model.heights().all(|height| {
                    let tip = state.tip_below(height);
                    let mut parents =
                        state.polkas(height).filter_map(|it| state.content(height, it));
                    parents.all(|it| tip.is_none_or(|tip| tip == it.parent))
                })
            }),
            P::sometimes(ORPHAN_PREVOTED, |_, state| {
                let lost = |it: Content| state.tip_below(1).is_some_and(|tip| tip != it.parent);
                let mut prevoted =
                    Block::BOTH.into_iter().filter(|it| state.leader.sent.mentions(1, *it));
                prevoted.any(|block| state.content(1, block).is_some_and(lost))
            }),
            P::sometimes(AHEAD_COMMITTED, |_, state| {
                let is_committed = |(at, block)| state.committed(at).any(|it| it == block);
                state.leader.ahead.is_some_and(is_committed)
            }),
            P::sometimes(PARENT_LOST, |_, state| {
                state.leader.ahead.is_some_and(|(at, block)| {
                    let parent = state.content(at, block).map(|it| it.parent);
                    let tip = state.tip_below(at);
                    tip.is_some_and(|tip| Some(tip) != parent && state.is_led_honestly(at, tip))
                })
            }),
            P::sometimes(RESTARTED_AHEAD, |model, state| {
                state.leader.ahead.is_none()
                    && model.heights().any(|at| state.has_proposed_ahead(at))
            }),
            P::sometimes(REJOINED_AHEAD, |model, state| {
                let leader = &state.leader;
                let is_back =
                    |at| leader.is_fenced_at(at) && leader.sent.highest_round(at).is_some();
                model.heights().any(is_back)
            }),
        ]
    }
}
