//! A server's seat on the council, which orders every change of the clock and every amendment.
//!
//! The council is one more Tendermint group, with no ticks and no chain: each entry holds the clock's
//! whole state, so a seat that is behind needs only the newest. The `docket` holds its business, and a
//! `sitting` agrees on one entry. Servers that have no seat have a [`Councillor`] too, which idles.

mod ballots;
mod bills;
mod charges;
mod docket;
mod filings;
mod message;
mod overdue;
mod requests;
mod sitting;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_protocol::{
    AgencyId, Bill, CertifiedEntry, ClockEntry, Council, EditionId, Evidence, Frontier, Hash,
    Hashed, Height, Moment, Overruns, Party, ProofError, Seal, ServerId, Sightings, SignedFiling,
    SignedMotion, SignedVote, Standing, Verifier, Vote, World, encoded_len,
};
use borsh::{BorshDeserialize, BorshSerialize};
use docket::Docket;
pub use message::{AbsenceReport, ClockNews, CouncilMessage, Polka, UNLOCKED, Unlock};
use sitting::Sitting;

use crate::{
    Fence,
    tuning::{LAST_MATES_AWAITED, carrying, council::REPEAT_EVERY},
};

/// What the server lends its councillor for one call.
pub struct Chamber<'a> {
    pub world: &'a World,
    pub now: Moment,
    /// The time by the server's groups.
    pub unix_us: i64,
    /// The newest entry that the server has, and the furthest that it knows any region to have got.
    pub entry: &'a Hashed<ClockEntry>,
    pub frontier: Option<&'a Frontier>,
    /// See [`Agenda::unrecorded`](baton_protocol::Agenda::unrecorded).
    pub unrecorded: Option<&'a Frontier>,
    pub overruns: &'a Overruns,
    pub sightings: &'a Sightings,
    /// Checked proofs against servers that the entry has yet to convict.
    pub charges: &'a [Evidence],
    pub verifier: &'a mut Verifier,
    pub effects: &'a mut Vec<CouncilEffect>,
}

impl<'a> Chamber<'a> {
    /// The council that votes on the next entry.
    fn council(&self) -> &'a Council {
        self.entry.council(self.world)
    }

    fn next_rank(&self) -> (EditionId, Height) {
        (self.entry.next_edition, self.entry.height.next())
    }

    fn tell_council(&mut self, message: CouncilMessage) {
        self.effects.push(CouncilEffect::Send(self.council().servers().to_vec(), message));
    }
}

/// What a councillor asks of its server, in order.
#[derive(Debug)]
pub enum CouncilEffect {
    /// To each of these but the server itself.
    Send(Vec<ServerId>, CouncilMessage),
    LogFence(Fence),
    /// They replace those that were logged before.
    LogVotes(CouncilVotes),
    /// Seal this once all that has been logged is on disk, and give it to [`Councillor::on_sealed`].
    Sign(Vote),
    Commit(Arc<CertifiedEntry>),
}

/// All that a seat must remember across a crash: its votes in its newest round, and its lock.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CouncilVotes {
    votes: Vec<Vote>,
    lock: Option<Polka>,
}

impl CouncilVotes {
    /// The rank of the entry that they are about.
    fn rank(&self) -> Option<(EditionId, Height)> {
        self.votes.first().map(|vote| (vote.edition, vote.height))
    }

    /// A restart resumes in the newest round, and so cannot contradict the votes of earlier ones.
    fn add(&mut self, vote: Vote, lock: Option<Polka>) {
        let is_in_order = |ours: &Vote| ours.round <= vote.round && !ours.shares_slot_with(&vote);
        assert!(self.votes.iter().all(is_in_order), "the driver voted twice in one slot");
        self.votes.retain(|ours| ours.round == vote.round);
        self.votes.push(vote);
        self.lock = lock.or(self.lock.take());
    }
}

pub struct Councillor {
    me: ServerId,
    fence: Fence,
    /// Any vote that we have forgotten is older than an entry that lists this.
    nonce: Hash,
    /// Only the council of this edition, or a later one, can let us rejoin.
    rejoins_from: EditionId,
    /// The colleagues that have said that they remember their votes.
    survivors: BTreeSet<ServerId>,
    logged: CouncilVotes,
    docket: Docket,
    /// The rank of the entry that we have followed, and when we got it.
    followed: Option<((EditionId, Height), Moment)>,
    /// When each colleague's first heartbeat came. It shows us if our disk is old.
    greeted: BTreeMap<ServerId, Moment>,
    /// Whether no quorum of the seats had been heard lately, at our last turn.
    is_cut_off: bool,
    sitting: Option<Sitting>,
    next_word: Moment,
}

impl Councillor {
    /// With what the log says. `nonce` must never have been used before.
    pub fn new(me: ServerId, fence: Fence, logged: CouncilVotes, nonce: Hash) -> Self {
        let (docket, followed, greeted, is_cut_off, sitting, next_word) = Default::default();
        Self {
            me,
            fence,
            nonce,
            rejoins_from: EditionId::FIRST,
            survivors: BTreeSet::new(),
            logged,
            docket,
            followed,
            greeted,
            is_cut_off,
            sitting,
            next_word,
        }
    }

    /// The servers that a seat or a newcomer must have links to. They are none for any other server.
    pub fn colleagues(world: &World, entry: &ClockEntry, me: ServerId) -> BTreeSet<ServerId> {
        let councils = [entry.council(world), world.edition().council()];
        let mut all = BTreeSet::from_iter(councils.into_iter().flat_map(Council::servers).copied());
        if all.remove(&me) { all } else { BTreeSet::new() }
    }

    /// The seats from which a server hears of the clock, and the servers that hear of it from a seat.
    pub fn correspondents(world: &World, entry: &ClockEntry, me: ServerId) -> BTreeSet<ServerId> {
        let councils = [entry.council(world), world.edition().council()];
        let links = councils.into_iter().flat_map(|council| council.links(world.edition()));
        let other_end = |(a, b)| [(a, b), (b, a)].into_iter().find(|(end, _)| *end == me);
        links.filter_map(other_end).map(|(_, other)| other).collect()
    }

    /// `None` unless the server has a seat, or is about to. A newcomer is catching up until it sits.
    pub fn standing(&self, world: &World, entry: &ClockEntry) -> Option<Standing> {
        let standing = match self.fence {
            _ if self.votes_above(world, entry).is_none() => Standing::Rejoining,
            Fence::Doubted(_) => Standing::Doubtful,
            _ if self.is_cut_off => Standing::CutOff,
            _ if entry.council(world).seat_of(self.me).is_none() => Standing::CatchingUp,
            _ => Standing::Voting,
        };
        (!Self::colleagues(world, entry, self.me).is_empty()).then_some(standing)
    }

    /// Stops voting and asks to rejoin, because the server's disk has been shown to be old. `nonce`
    /// must be fresh.
    pub fn forget_votes(&mut self, chamber: &mut Chamber, nonce: Hash) {
        let forgetful = Self::new(self.me, Fence::Forgotten, CouncilVotes::default(), nonce);
        *self = Self { rejoins_from: self.rejoins_from, ..forgetful };
        chamber.effects.push(CouncilEffect::LogFence(self.fence));
    }

    /// The operator says that this edition's council has sat. An empty disk cannot know that, and would
    /// take its nonce from the retired keys of an earlier one.
    pub fn hold_to(&mut self, edition: EditionId) {
        self.rejoins_from = edition;
    }

    pub fn on_heartbeat(&mut self, now: Moment, from: ServerId) {
        self.greeted.entry(from).or_insert(now);
        self.docket.hear(now, from);
    }

    /// Takes a motion from a client, or one that a seat has passed on.
    pub fn on_motion(&mut self, chamber: &mut Chamber, signed: Arc<SignedMotion>) {
        if chamber.council().seat_of(self.me).is_some() && self.docket.add_motion(chamber, signed) {
            self.next_word = Moment(0);
        }
    }

    /// The same for one of a bill's parts. An error means that the sender has misbehaved.
    pub fn on_bill(
        &mut self,
        chamber: &mut Chamber,
        from: Party,
        part: Arc<Bill>,
    ) -> Result<(), ProofError> {
        if chamber.council().seat_of(self.me).is_some()
            && self.docket.bills.add(chamber, from, part)?
        {
            self.next_word = Moment(0);
        }
        Ok(())
    }

    /// Takes a client's filing. It is not passed on: the client tells every seat, and they propose in turn.
    pub fn on_filing(&mut self, chamber: &mut Chamber, from: AgencyId, signed: Arc<SignedFiling>) {
        if chamber.council().seat_of(self.me).is_some() {
            self.docket.review(chamber);
            self.docket.filings.add(chamber, from, signed);
        }
    }

    /// A client waits for the entry after the server's.
    pub fn hurry(&mut self, chamber: &Chamber, from: AgencyId) {
        self.docket.requests.add(chamber.now, Party::Agency(from), chamber.entry.rank());
    }

    /// An error means that the sender has misbehaved. Call [`Councillor::advance`] afterwards.
    pub fn on_message(
        &mut self,
        chamber: &mut Chamber,
        from: ServerId,
        message: CouncilMessage,
    ) -> Result<(), ProofError> {
        // It may know of an amendment or an entry that we do not.
        let is_takeover =
            matches!(message, CouncilMessage::Bill(_)) && chamber.world.edition().is_standby(from);
        if !is_takeover && !Self::colleagues(chamber.world, chamber.entry, self.me).contains(&from)
        {
            return Ok(());
        }
        self.follow(chamber);
        let seat = chamber.council().seat_of(from);
        match (message, &mut self.sitting) {
            (CouncilMessage::Vote(signed, agenda), Some(sitting)) if Some(signed.seat) == seat => {
                return sitting.on_vote(chamber, signed, agenda);
            }
            (CouncilMessage::Polka(polka), Some(sitting)) => {
                return sitting.on_polka(chamber, polka);
            }
            (CouncilMessage::Unlock(unlock), Some(sitting)) => {
                return sitting.on_unlock(chamber, unlock);
            }
            (
                CouncilMessage::Vote(..) | CouncilMessage::Polka(_) | CouncilMessage::Unlock(_),
                _,
            ) => {}
            (CouncilMessage::Absent(_), _) => {}
            (CouncilMessage::Motion(signed), _) => self.on_motion(chamber, signed),
            (CouncilMessage::Bill(part), _) => self.on_bill(chamber, Party::Server(from), part)?,
            (CouncilMessage::Rejoin(nonce), _) => {
                self.docket.add_word(chamber, from, Some(nonce));
                if !self.must_rejoin() && self.has_heard_colleagues(chamber) {
                    chamber
                        .effects
                        .push(CouncilEffect::Send(vec![from], CouncilMessage::Remembers));
                }
            }
            (CouncilMessage::Remembers, _) => _ = self.survivors.insert(from),
            (CouncilMessage::Ready, _) => self.docket.add_word(chamber, from, None),
        }
        Ok(())
    }

    /// Answers a [`CouncilEffect::Sign`].
    pub fn on_sealed(&mut self, chamber: &mut Chamber, vote: Vote, seal: Seal) {
        self.follow(chamber);
        let seat = chamber.council().seat_of(self.me);
        if let Some((sitting, seat)) = self.sitting.as_mut().zip(seat)
            && (vote.edition, vote.height) == chamber.next_rank()
        {
            sitting.on_sealed(chamber, SignedVote { vote, seat, seal });
        }
    }

    /// Does all that can be done now, and returns when to call again if nothing arrives.
    pub fn advance(&mut self, chamber: &mut Chamber) -> Moment {
        let followed_at = self.follow(chamber);
        self.docket.review(chamber);
        self.docket.hear(chamber.now, self.me);
        self.is_cut_off = !self.docket.hears_quorum(chamber);
        let alarm = self.send_word(chamber);
        let Some(sitting) = &mut self.sitting else { return alarm };
        // By the entry's own time, the seats expect the next together, whenever each has started.
        let period = chamber.entry.renewal_period(chamber.world);
        let age_us = chamber.unix_us.saturating_sub(chamber.entry.time_us).max(0) as u64;
        let left = period.saturating_sub(Duration::from_micros(age_us));
        let wait = self.docket.urgency(chamber).unwrap_or(period);
        let due = (followed_at + wait).min(chamber.now + left);
        let guides = matches!(self.fence, Fence::Trusted(_)).then_some(&self.survivors);
        sitting.advance(chamber, (&self.docket, due), guides, &mut self.logged).min(alarm)
    }

    /// Sits at the height after the server's entry if we may, and returns when we got that entry.
    fn follow(&mut self, chamber: &mut Chamber) -> Moment {
        let entry = chamber.entry;
        if self.followed.take_if(|(rank, _)| *rank != entry.rank()).is_some() {
            self.sitting = None;
        }
        if self.must_rejoin()
            && entry.edition >= self.rejoins_from
            && entry.rejoins.contains(&(self.me, self.nonce))
        {
            self.fence = Fence::Above(entry.height);
            chamber.effects.push(CouncilEffect::LogFence(self.fence));
            self.next_word = Moment(0);
        }
        if self.logged.rank() < Some(chamber.next_rank()) {
            self.logged = CouncilVotes::default();
        }
        if self.sitting.is_none() {
            let seat = chamber.council().seat_of(self.me).filter(|_| self.may_vote(chamber));
            self.sitting = seat.map(|seat| Sitting::begin(chamber, seat, &self.logged));
        }
        self.followed.get_or_insert((entry.rank(), chamber.now)).1
    }

    fn may_vote(&self, chamber: &Chamber) -> bool {
        let (entry, next) = (chamber.entry, chamber.next_rank());
        let is_founded = entry.height > Height(0) || !chamber.world.is_older_than_its_council();
        is_founded
            && self.votes_above(chamber.world, entry).is_some_and(|fence| next.1 > fence)
            && self.logged.rank() <= Some(next)
            && self.has_heard_colleagues(chamber)
    }

    fn votes_above(&self, world: &World, entry: &ClockEntry) -> Option<Height> {
        let council = entry.council(world);
        let survivors = council.servers().iter().filter(|it| self.survivors.contains(it));
        self.fence.votes_above(survivors.count() >= council.witnesses())
    }

    /// A vote of ours would hide the stamp by which a colleague can show that our disk is old. So we first
    /// hear a quorum, and give the rest a moment.
    fn has_heard_colleagues(&self, chamber: &Chamber) -> bool {
        let council = chamber.council();
        let mut heard =
            Vec::from_iter(council.servers().iter().filter_map(|it| self.greeted.get(it)));
        heard.sort();
        heard.len() + 1 == council.servers().len()
            || heard
                .get(council.quorum() - 2)
                .is_some_and(|at| chamber.now - **at >= LAST_MATES_AWAITED)
    }

    fn must_rejoin(&self) -> bool {
        !matches!(self.fence, Fence::Above(_))
    }

    /// Keeps telling the seats of the business that we have for them. Returns when to do so again.
    fn send_word(&mut self, chamber: &mut Chamber) -> Moment {
        let sits = chamber.council().seat_of(self.me).is_some();
        let will_sit = chamber.world.edition().council().seat_of(self.me).is_some();
        let word = match self.must_rejoin() {
            true => (sits || will_sit).then_some(CouncilMessage::Rejoin(self.nonce)),
            false => (!sits && will_sit).then_some(CouncilMessage::Ready),
        };
        let motion = self.docket.motion().cloned().map(CouncilMessage::Motion);
        let bill = self.docket.bills.first.iter().flat_map(|(_, parts)| parts.clone());
        let business =
            Vec::from_iter(word.into_iter().chain(motion).chain(bill.map(CouncilMessage::Bill)));
        if business.is_empty() {
            return Moment::NEVER;
        }
        if chamber.now >= self.next_word {
            let bytes = encoded_len(&business) * chamber.council().servers().len();
            self.next_word = chamber.now + REPEAT_EVERY.max(carrying(bytes));
            if sits && self.must_rejoin() {
                self.docket.add_word(chamber, self.me, Some(self.nonce));
            }
            business.into_iter().for_each(|message| chamber.tell_council(message));
        }
        self.next_word
    }
}
