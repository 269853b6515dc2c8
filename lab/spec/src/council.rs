//! A seat on the clock's council passes from a leaver to a newcomer, while disks are lost.
//!
//! Two honest servers stay, and so does a liar, which proposes every entry and has signed every vote.
//! A height has one round, since [`rejoin`](crate::rejoin) and [`reseat`](crate::reseat) cover locks.
//! A server keeps only its newest entry, and may skip any number. The newcomer's disk is empty.
//! In place of the liar there may be a dead server, which signs nothing.

use stateright::{Model, Property};

use crate::vote::Block;

pub const ONE_LOG: &str = "one entry is certified at each height";
pub const ONE_VOTE: &str = "no honest server signs two entries of one height";
pub const RETIRED: &str = "a server that has an entry of the new council never takes a forged one";
pub const QUORUM: &str = "unless a disk is lost, the honest servers can make the next entry";

pub const SEATED: &str = "the newcomer's vote helps to certify an entry";
pub const HANDED_OVER: &str = "the new council certifies an entry";
pub const REJOINED: &str = "a server that lost its disk votes again";

const STAYERS: [usize; 2] = [0, 1];
const LEAVER: usize = 2;
const NEWCOMER: usize = 3;
const SERVERS: usize = 4;
const QUORUM_SEATS: usize = 3;
const HEIGHTS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A server votes on an empty disk.
    NoNonce,
    /// An entry that lists an earlier nonce of the server's will do.
    StaleNonce,
    /// The new council votes on the entry that hands over to it.
    SwitchEarly,
    /// Seats hand over to a council whose newcomer cannot vote yet.
    NewcomerNotAwaited,
    /// Once the newcomer is overdue, a seat that is silent counts towards the new council's quorum.
    SilenceIsReady,
    /// The leaver is destroyed as soon as the amendment is enacted.
    LeaverGoesEarly,
    /// The higher entry is the newer, whichever council has certified it.
    RankByHeight,
    /// A disk that is lost after the handover is not held to the new edition by its operator.
    NotHeldToEdition,
}

#[derive(Clone, Copy, Debug)]
pub struct Council {
    /// At most three.
    pub heights: u8,
    /// Whether the search begins once the newcomer has rejoined, which saves a height.
    pub is_newcomer_ready: bool,
    /// Whether the newcomer's time to start is up.
    pub is_overdue: bool,
    /// Whether the fourth seat is dead, and so no liar.
    pub has_dead_seat: bool,
    pub wipes: u8,
    /// Whether a quorum of the old council's keys leaks once the leaver is gone, as it may when
    /// several seats have changed hands.
    pub leaks: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Edition {
    #[default]
    Old,
    New,
}

impl Edition {
    fn seats(self) -> [usize; 3] {
        [STAYERS[0], STAYERS[1], if self == Self::Old { LEAVER } else { NEWCOMER }]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    height: u8,
    /// The council that votes on it, and the one that votes on the next.
    edition: Edition,
    next_edition: Edition,
    /// The servers whose present nonces it lists.
    rejoins: [bool; SERVERS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Proposal {
    entry: Entry,
    signers: [bool; SERVERS],
    has_liars_vote: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    edition: Edition,
    height: u8,
    next_edition: Edition,
    /// It votes only above this height. `None` if it may have forgotten votes.
    fence: Option<u8>,
    /// The first council that can let it rejoin.
    rejoins_from: Edition,
    was_wiped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    servers: [Server; SERVERS],
    /// Two rivals at each height.
    proposals: [[Option<Proposal>; 2]; HEIGHTS_MAX],
    wipes_left: u8,
    has_leaver: bool,
    was_misled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// For the entry after the server's own. Its first vote decides which council it names.
    Vote(Block, Edition),
    Take(Entry),
    TakeForged(Entry),
    Wipe,
    Destroy,
}

impl Proposal {
    fn is_certified(&self) -> bool {
        let seats = self.entry.edition.seats();
        let honest = seats.iter().filter(|it| self.signers[**it]).count();
        honest + usize::from(self.has_liars_vote) >= QUORUM_SEATS
    }
}

impl State {
    fn certified(&self) -> impl Iterator<Item = Entry> {
        self.proposals.iter().flatten().flatten().filter(|it| it.is_certified()).map(|it| it.entry)
    }

    fn has_signed(&self, server: usize) -> impl Iterator<Item = &Proposal> {
        self.proposals.iter().flatten().flatten().filter(move |it| it.signers[server])
    }
}

impl Council {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn empty_disk(&self) -> Server {
        Server { fence: self.has(Flaw::NoNonce).then_some(0), ..Server::default() }
    }

    /// A stayer may lose its disk just after it was heard, so it always counts.
    fn may_hand_over(&self, state: &State) -> bool {
        let rest_are_heard = !self.has_dead_seat || self.has(Flaw::SilenceIsReady);
        state.servers[NEWCOMER].fence.is_some()
            || self.has(Flaw::NewcomerNotAwaited)
            || (self.is_overdue && rest_are_heard)
    }

    fn vote(&self, state: &mut State, me: usize, block: Block, next: Edition) -> Option<()> {
        let server = state.servers[me];
        let height = server.height + 1;
        let is_ready = self.may_hand_over(state);
        let edition = if self.has(Flaw::SwitchEarly) { next } else { server.next_edition };
        let may_vote = server.fence? < height
            && height <= self.heights
            && edition.seats().contains(&me)
            && (next == server.next_edition || (next == Edition::New && is_ready));
        may_vote.then_some(())?;
        // An entry is made as late as can be, so it lists every nonce that a real one could.
        let rejoins = state.servers.map(|it| it.fence.is_none());
        let entry = Entry { height, edition, next_edition: next, rejoins };
        let rivals = &mut state.proposals[usize::from(server.height)];
        // The two are interchangeable, so A is always made first.
        (block == Block::A || rivals[0].is_some()).then_some(())?;
        let place = &mut rivals[block as usize];
        let (signers, has_liars_vote) = ([false; SERVERS], !self.has_dead_seat);
        let proposal = place.get_or_insert(Proposal { entry, signers, has_liars_vote });
        (proposal.entry.edition == edition && proposal.entry.next_edition == next).then_some(())?;
        proposal.signers[me] = true;
        state.servers[me].fence = Some(height);
        Some(())
    }

    fn take(&self, server: &mut Server, entry: Entry, is_listed: bool) -> Option<()> {
        let Entry { edition, height, next_edition, .. } = entry;
        let is_newer = match self.has(Flaw::RankByHeight) {
            true => height > server.height,
            false => (edition, height) > (server.edition, server.height),
        };
        let fence =
            server.fence.or((is_listed && edition >= server.rejoins_from).then_some(height));
        is_newer.then(|| *server = Server { edition, height, next_edition, fence, ..*server })
    }

    fn has_quorum(&self, state: &State) -> bool {
        let newest = state.certified().max_by_key(|it| it.height).unwrap_or_default();
        let can_vote =
            |it: &usize| state.servers[*it].fence.is_some() && (*it != LEAVER || state.has_leaver);
        state.wipes_left < self.wipes || newest.next_edition.seats().iter().all(can_vote)
    }
}

impl Model for Council {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut servers = [Server { fence: Some(0), ..Server::default() }; SERVERS];
        if !self.is_newcomer_ready {
            servers[NEWCOMER] = self.empty_disk();
        }
        let (proposals, wipes_left) = (Default::default(), self.wipes);
        vec![State { servers, proposals, wipes_left, has_leaver: true, was_misled: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let forged = |height| Entry { height, rejoins: [true; SERVERS], ..Entry::default() };
        let forgeries =
            (1..=self.heights + 1).map(forged).filter(|_| self.leaks && !state.has_leaver);
        let votes = Block::BOTH.map(|it| [Edition::Old, Edition::New].map(|to| Step::Vote(it, to)));
        for server in (0..SERVERS).filter(|it| *it != LEAVER || state.has_leaver) {
            let steps = (votes.into_iter().flatten())
                .chain(state.certified().map(Step::Take))
                .chain(forgeries.clone().map(Step::TakeForged))
                .chain((state.wipes_left > 0).then_some(Step::Wipe));
            actions.extend(steps.map(|step| (server, step)));
        }
        // `baton amend status` says when every seat has an entry of the new council.
        let is_whole =
            Edition::New.seats().iter().all(|it| state.servers[*it].edition == Edition::New);
        if state.has_leaver && (is_whole || self.has(Flaw::LeaverGoesEarly)) {
            actions.push((LEAVER, Step::Destroy));
        }
    }

    fn next_state(&self, before: &State, (me, step): Self::Action) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Vote(block, next) => self.vote(&mut state, me, block, next)?,
            Step::Take(entry) => self.take(&mut state.servers[me], entry, entry.rejoins[me])?,
            Step::TakeForged(entry) => {
                self.take(&mut state.servers[me], entry, true)?;
                state.was_misled |= before.servers[me].edition == Edition::New;
            }
            Step::Wipe => {
                let is_held = !state.has_leaver && !self.has(Flaw::NotHeldToEdition);
                let rejoins_from = if is_held { Edition::New } else { Edition::Old };
                state.servers[me] = Server { was_wiped: true, rejoins_from, ..self.empty_disk() };
                state.wipes_left -= 1;
                for proposal in state.proposals.iter_mut().flatten().flatten() {
                    proposal.entry.rejoins[me] &= self.has(Flaw::StaleNonce);
                }
            }
            Step::Destroy => state.has_leaver = false,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_LOG, |_, state| {
                let is_certified = |it: &Option<Proposal>| it.is_some_and(|it| it.is_certified());
                !state.proposals.iter().any(|rivals| rivals.iter().all(is_certified))
            }),
            Property::<Self>::always(ONE_VOTE, |_, state| {
                let signed_both = |[one, other]: &[Option<Proposal>; 2]| {
                    let both = one.zip(*other);
                    both.is_some_and(|(a, b)| (0..SERVERS).any(|it| a.signers[it] && b.signers[it]))
                };
                !state.proposals.iter().any(signed_both)
            }),
            Property::<Self>::always(RETIRED, |_, state| !state.was_misled),
            Property::always(QUORUM, Self::has_quorum),
            Property::<Self>::sometimes(SEATED, |_, state| {
                state.has_signed(NEWCOMER).any(|it| it.is_certified() && !it.signers[STAYERS[0]])
            }),
            Property::<Self>::sometimes(HANDED_OVER, |_, state| {
                state.certified().any(|it| it.edition == Edition::New)
            }),
            Property::<Self>::sometimes(REJOINED, |_, state| {
                let (server, signed) = (state.servers[STAYERS[0]], state.has_signed(STAYERS[0]));
                server.was_wiped
                    && signed.map(|it| it.entry.height).max() == server.fence.or(Some(0))
            }),
        ]
    }
}
