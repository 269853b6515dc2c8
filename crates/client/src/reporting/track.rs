//! One key's way to its entity. Each step rests on a reply that a region has certified.
//!
//! ```text
//! Unknown ─► Free ─► Reserved ─► Unborn ─► At ─► Gone ─► Free
//!    └──────────────────┴─────────────────►┘  (the home names another id)
//! ```

use baton_protocol::{
    AgencyId, CommandId, Course, Creation, EntityId, EntityKey, Guard, KeyDigest, KeyStep,
    PositionReport, REPORT_AHEAD_SECONDS, RegionId, Rejection, Renewal, RowReply, Tick, World,
    WriterId,
};

use super::{
    batches::{Batches, Ending, RowId},
    errand::Errand,
    parking::Parking,
    rebounds::Rebounds,
    retirements::{Retirement, Retirements},
    statement::{KeyHolder, Rank, RowFailure, Statement},
    sweeps::Sweeps,
    tolerance::foretells,
    tuning::{ARRIVAL_TRIES, JOURNEY_TICKS},
    wishes::{Wish, Wishes},
};
use crate::{
    Heard, Receipt,
    commands::{Commander, Deed, Effect, Sort},
    guards::Knowledge,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Unknown,
    /// Its home has stalled, so the region in which it is reported is asked for its entity.
    Sought(RegionId),
    /// Its home has just said that it has no entity.
    Free,
    /// This id is ours, and is offered to the home for this key alone.
    Reserved(EntityId),
    /// U2: the home has bound it to this id, whose entity may be still to create.
    Unborn(EntityId),
    /// The home has bound it to this id, which is thought to be in this region.
    At(EntityId, RegionId),
    /// U3: this id is certified to be gone for good.
    Gone(EntityId),
}

/// What a track is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    Idle,
    Queued(RegionId),
    /// The answer to the bulletin with this number.
    Sent(u64),
    /// A search for its entity, or a census.
    Seeking,
    /// The next review.
    Resting,
}

/// What to do after a reply.
pub(super) enum Next {
    GoOn,
    /// The same, though the reply has not brought it on.
    TryAgain,
    Seek,
    /// It rests, since its agency's budget is used up or an earlier command has yet to apply.
    WaitItsTurn,
    Rest,
}

impl Next {
    pub fn gets_on(&self) -> bool {
        matches!(self, Self::GoOn | Self::WaitItsTurn)
    }

    fn behind(retirement: &Retirement) -> Self {
        if retirement.gets_on { Self::WaitItsTurn } else { Self::Rest }
    }
}

pub(super) enum Outgoing {
    Step(KeyStep),
    Report(EntityId, PositionReport),
}

/// How things stood when a track's last row left.
#[derive(Clone, Copy, Default)]
struct Sent {
    bulletin: u64,
    /// The row that led its turn, and what that said.
    lead: Option<RowId>,
    rank: Option<Rank>,
    report: Option<PositionReport>,
    /// The last row that had come.
    last: Option<RowId>,
}

/// Where and when a reply was certified, and what it bears on.
pub(super) struct Occasion<'a> {
    pub tick: Tick,
    /// Whether the world is so large that releases may go unread, and a search is dear.
    pub is_wide: bool,
    pub block: &'a Receipt,
    pub world: &'a World,
    pub retirements: &'a Retirements,
    pub commander: &'a Commander,
    pub batches: &'a mut Batches,
    pub sweeps: &'a mut Sweeps,
}

pub(super) struct Track {
    pub agency: AgencyId,
    pub digest: KeyDigest,
    /// A *suspect* has none: it is known only from a [sweep](super::sweeps), and has no wishes.
    pub key: Option<EntityKey>,
    pub standing: Standing,
    pub activity: Activity,
    pub wishes: Wishes,
    pub parking: Parking,
    pub idle_reviews: u16,
    /// Whether the last search has brought only a rumour.
    pub heard_rumour: bool,
    /// Whether replies have brought it on since the last review, if it has had any.
    pub has_got_on: Option<bool>,
    /// By when its entity should be there, if it was reported beyond a border.
    pub arrives_by: Tick,
    /// The `revives_from` that this client's own removals account for.
    pub removed_until: Tick,
    /// The tick of the newest word on where its entity is.
    seen: Tick,
    /// How many more times that region may lack it.
    tries: u8,
    /// The last report that was applied, until the entity has been looked for where that leads.
    followed: Option<PositionReport>,
    rebounds: Rebounds,
    /// The next step takes effect after this tick, so that no tick has two of the key's entities,
    /// even if their regions are not level.
    after: Tick,
    /// The newest statement that the world is known to have.
    reached: Option<Rank>,
    sent: Sent,
    /// The row that has removed its last entity, until the home has been told.
    remover: Option<RowId>,
    /// When its id was learnt to be unborn, and the writer whose guard has bound it, if we know.
    binding: (Option<EntityId>, Heard, Option<WriterId>),
    /// The last report that left, and the tick that applied it, if one has.
    applied: Option<(PositionReport, Tick)>,
}

impl Track {
    pub fn new(agency: AgencyId, digest: KeyDigest) -> Self {
        Self {
            agency,
            digest,
            key: None,
            standing: Standing::Unknown,
            activity: Activity::Idle,
            wishes: Wishes::default(),
            parking: Parking::default(),
            idle_reviews: 0,
            heard_rumour: false,
            has_got_on: None,
            arrives_by: Tick(0),
            removed_until: Tick(0),
            seen: Tick(0),
            tries: 0,
            followed: None,
            rebounds: Rebounds::default(),
            after: Tick(0),
            reached: None,
            sent: Sent::default(),
            remover: None,
            binding: Default::default(),
            applied: None,
        }
    }

    /// The id of the entity that it follows.
    pub fn id(&self) -> Option<EntityId> {
        if let Standing::At(id, _) = self.standing { Some(id) } else { None }
    }

    /// The entity that its rows are for, which may be still to create.
    fn bound_to(&self) -> Option<EntityId> {
        if let Standing::At(id, _) | Standing::Unborn(id) = self.standing { Some(id) } else { None }
    }

    /// See [`Parking::take`].
    pub fn unpark(&mut self, batches: &mut Batches, takes_all: bool) {
        self.parking.take(batches, takes_all).into_iter().for_each(|it| self.hear(it, batches));
    }

    pub fn hear(&mut self, wish: Wish, batches: &mut Batches) {
        self.idle_reviews = 0;
        let Some(mut wish) = self.parking.admit(wish) else { return };
        if let Statement::Removal(tick) = wish.statement {
            self.removed_until = self.removed_until.max(tick.next());
        }
        if let Some(reached) = self.reached {
            wish.pass_removal(reached, self.after);
            wish.slip_past(reached, None);
        }
        if self.reached.is_some_and(|it| wish.is_answered_by(it)) {
            return batches.end(wish.row, Ending::Superseded);
        }
        self.wishes.add(wish);
    }

    /// Forgets what was dated in ticks that will come round again.
    pub fn give_up(
        &mut self,
        is_meant: impl Fn(Tick) -> bool + Copy,
        now: Tick,
        batches: &mut Batches,
    ) {
        self.unpark(batches, true);
        self.wishes.give_up(is_meant, batches);
        if is_meant(self.removed_until.minus(1)) {
            let applied = self.reached.filter(|it| it.is_removal).map(|it| it.tick);
            let kept = self.wishes.last_removal().max(applied).map_or(Tick(0), Tick::next);
            self.removed_until = self.removed_until.min(now).max(kept);
        }
    }

    pub fn home(&self, world: &World) -> RegionId {
        self.digest.home(world.regions().len())
    }

    /// Whether its next row may be for a region other than its home.
    pub fn is_afield(&self) -> bool {
        match self.standing {
            Standing::Unknown | Standing::Reserved(_) | Standing::Gone(_) => false,
            Standing::Free => self.wishes.first().is_some_and(|it| it.birthplace().is_some()),
            Standing::Sought(_) | Standing::Unborn(_) | Standing::At(..) => true,
        }
    }

    /// The region that its next row is for, if it has one.
    pub fn destination(&self, world: &World) -> Option<RegionId> {
        let home = || self.home(world);
        match (self.standing, self.wishes.first()) {
            (Standing::Gone(_), _) => Some(home()),
            (Standing::At(_, region), _) if self.key.is_none() => Some(region),
            (_, None) => None,
            (Standing::At(_, region) | Standing::Sought(region), _) => Some(region),
            (Standing::Unborn(id), _) => Some(birth_region(id, world)),
            (Standing::Free, Some(wish)) => {
                wish.birthplace().map_or(Some(home()), |at| world.region_at(at))
            }
            (Standing::Unknown | Standing::Reserved(_), _) => Some(home()),
        }
    }

    /// The row for its [destination](Self::destination), and the first tick that may take it.
    pub fn take_row(&mut self, now: Tick, world: &World) -> (Outgoing, Tick) {
        let (first, tick_hz) = (self.wishes.first(), world.tick_hz());
        let ahead = REPORT_AHEAD_SECONDS * tick_hz;
        let timely = first.and_then(Statement::rank).map_or(Tick(0), |it| it.tick.minus(ahead));
        let (Some(id), Some(report)) = (self.id(), first.and_then(Statement::report)) else {
            return (Outgoing::Step(self.step(now)), timely.max(self.after.next()));
        };
        let is_foretold = |wish: &Wish| {
            let both = self.applied.zip(wish.statement.report());
            both.is_some_and(|((last, _), new)| {
                foretells(&last, &new, wish.tolerance, (now, world))
            })
        };
        if let Some((last, applied)) = self.applied
            && self.wishes.turn().iter().all(is_foretold)
        {
            let course = Course::of(&last.motion_from(applied, world), last.fix);
            let renewal = Renewal { id, tick: report.fix.tick, course };
            return (Outgoing::Step(KeyStep::Renew(renewal)), timely);
        }
        self.applied = None;
        (Outgoing::Report(id, report), timely)
    }

    /// For the row that it takes next, which goes to this region.
    pub fn guard(
        &self,
        region: RegionId,
        batches: &Batches,
        knowledge: &Knowledge,
    ) -> Option<Guard> {
        let caller = batches.caller(self.wishes.lead()?.row)?;
        knowledge.guard(caller, self.wishes.refusal(self.bound_to()), region)
    }

    /// The row that was just taken has left in this bulletin.
    pub fn on_sent(&mut self, id: CommandId, can_act: bool) {
        let (bulletin, first) = (id.number, self.wishes.first());
        self.sent = Sent {
            bulletin,
            lead: self.wishes.lead().map(|it| it.row),
            rank: first.and_then(Statement::rank),
            report: first.and_then(Statement::report),
            last: self.wishes.rows().next_back(),
        };
        self.activity = Activity::Sent(bulletin);
        self.wishes.on_sent(bulletin, can_act);
    }

    /// What its next row would do, if its entity is known.
    pub fn deed(&self) -> Option<Deed> {
        let entity = self.bound_to()?;
        let (sort, effect) = match self.wishes.first()? {
            Statement::Position { report, .. } => (Sort::Row(report.fix.tick), Effect::Moves),
            Statement::Removal(tick) => (Sort::Row(*tick), Effect::Ends),
            Statement::Spawn(_) => (Sort::Use, Effect::Neither),
        };
        Some(Deed { entity, sort, effect })
    }

    pub fn last_left_for(&self, row: RowId) -> bool {
        self.sent.lead == Some(row)
    }

    fn step(&self, now: Tick) -> KeyStep {
        let key = self.digest;
        let removed = self.reached.filter(|it| it.is_removal);
        let revives_from = removed.map_or(Tick(0), |it| it.tick.next());
        match (self.standing, self.wishes.first()) {
            (Standing::Gone(id), _) => KeyStep::Unbind { key, id: Some(id), revives_from },
            (Standing::At(id, _) | Standing::Unborn(id), Some(&Statement::Removal(tick))) => {
                let is_overtaken = Some(Rank { tick, is_removal: true }) < self.reached;
                if is_overtaken && !self.wishes.turn().iter().any(Wish::is_current) {
                    KeyStep::RemoveIfBorn { id, tick }
                } else {
                    KeyStep::Remove { id, tick }
                }
            }
            (Standing::Sought(_), _) => {
                KeyStep::Seek(self.key.clone().expect("a wish names its key"))
            }
            // The home must note the removal even of a free key, in case an older report is on its way.
            (_, Some(Statement::Removal(tick))) => {
                KeyStep::Unbind { key, id: None, revives_from: tick.next() }
            }
            (Standing::Unknown, _) => KeyStep::LookUp(key),
            (Standing::Free, _) => KeyStep::Reserve,
            (Standing::Reserved(id), wish) => KeyStep::Bind {
                key,
                id,
                tick: wish.and_then(Statement::rank).map_or(now.max(revives_from), |it| it.tick),
            },
            (Standing::Unborn(id), _) => {
                let (spawn, report) = self.wishes.birth().expect("it has a destination");
                let key = self.key.clone().expect("a wish names its key");
                KeyStep::Create(Box::new(Creation { id, key, spawn, report }))
            }
            (Standing::At(id, _), _) => KeyStep::Find(id),
        }
    }

    /// Its report has got no reply, and so was applied.
    pub fn on_applied(&mut self, on: &mut Occasion) -> Next {
        let (Sent { bulletin, lead, rank, report, .. }, tick) = (self.sent, on.tick);
        let bounds = on.world.region(on.block.region()).bounds;
        if report.is_some_and(|it| !bounds.contains(it.motion_from(tick, on.world).from)) {
            self.arrives_by = tick.plus(JOURNEY_TICKS);
        }
        (self.seen, self.tries, self.heard_rumour) = (self.seen.max(tick), 0, false);
        (self.applied, self.followed) = (report.map(|it| (it, tick)), report);
        self.reach(rank, (lead, Some(bulletin)), on.batches);
        Next::GoOn
    }

    /// Takes the reply to a row that it had stopped waiting for, since the entity seemed to be elsewhere.
    /// One that keeps moving may give no other. Says whether it has got on, if the row was for its entity.
    pub fn on_unawaited(
        &mut self,
        (bulletin, lead): (u64, Option<RowId>),
        errand: Errand,
        reply: Option<RowReply>,
        on: &mut Occasion,
    ) -> Option<bool> {
        let (id, rank) = match errand {
            Errand::Report(id, tick) => (id, Some(Rank { tick, is_removal: false })),
            Errand::Removal(Some((id, tick))) => (id, Some(Rank { tick, is_removal: true })),
            Errand::Find(id) => (id, None),
            _ => return None,
        };
        self.id().filter(|it| *it == id)?;
        let next = match (reply, rank) {
            (None, _) => {
                self.applied = None;
                self.reach(rank, (lead, None), on.batches);
                Next::GoOn
            }
            (Some(RowReply::Superseded), Some(rank)) => {
                self.wishes.reach(rank, (None, Some(bulletin)), on.batches);
                Next::GoOn
            }
            (Some(RowReply::Live), None) => self.grant_spawns(id, false, (bulletin, lead), on),
            (Some(RowReply::Overtaken), _) => {
                self.on_overtaken(lead, on);
                Next::GoOn
            }
            (Some(RowReply::Busy | RowReply::Removed(_)), _) => Next::GoOn,
            _ => Next::TryAgain,
        };
        Some(next.gets_on())
    }

    /// Its renewal has got no reply, so the entity is on the course that foretells its reports.
    pub fn on_renewed(&mut self, batches: &mut Batches) -> Next {
        self.wishes.leave_out(self.sent.bulletin, batches);
        self.reach(self.sent.rank, (None, None), batches);
        Next::GoOn
    }

    /// Its bulletin was not sent, since the clock stands still.
    pub fn on_refused(&mut self, why: &RowFailure, batches: &mut Batches) {
        self.wishes.refuse(self.sent.last, why, batches);
    }

    pub fn on_reply(&mut self, reply: RowReply, on: &mut Occasion) -> Next {
        tracing::trace!(key = ?self.key, standing = ?self.standing, ?reply, tick = %on.tick);
        self.after = self.after.max(on.tick);
        for (after, ticks) in on.retirements.abandoned(self.agency, self.digest) {
            let ticks = self.removed_until.max(ticks.start)..ticks.end;
            self.wishes.pass_retirement(after, ticks, on.world);
        }
        if let RowReply::Bound { revives_from, .. } | RowReply::Free { revives_from } = reply
            && let Some(wait) = self.yield_to_retirements(revives_from, on)
        {
            return wait;
        }
        // Another client may have removed the key since its home called it free. The row that has bound it
        // is newer than that, but may yet be given up, and an older one must not make the entity then.
        if let (RowReply::Bound { revives_from, .. }, Standing::Reserved(_)) =
            (reply, self.standing)
        {
            self.reach(removal_before(revives_from), (None, None), on.batches);
        }
        match (reply, self.standing) {
            (RowReply::Busy, _) => return Next::WaitItsTurn,
            (RowReply::Rejected(Rejection::OverQuota), Standing::Reserved(_))
                if on.sweeps.on_full((self.agency, on.block.region())) =>
            {
                return Next::WaitItsTurn;
            }
            // A suspect is cleared.
            (
                RowReply::Live
                | RowReply::Unborn
                | RowReply::Crossing(_)
                | RowReply::Bound { .. }
                | RowReply::Overtaken
                | RowReply::Rejected(_),
                _,
            ) if self.key.is_none() => self.standing = Standing::Unknown,
            (RowReply::Rejected(why), _) => return self.on_rejection(why, on.batches),
            (RowReply::Overtaken, _) => self.on_overtaken(self.sent.lead, on),
            (RowReply::Holds(id), Standing::Sought(region)) => {
                (self.standing, self.seen) = (Standing::At(id, region), on.tick)
            }
            (_, Standing::Sought(_)) => {
                self.standing = Standing::Unknown;
                return Next::TryAgain;
            }
            (RowReply::Reserved(id), _) => self.standing = Standing::Reserved(id),
            (RowReply::Bound { id, .. }, Standing::Reserved(ours)) if id == ours => {
                let binder = self.sent.lead.and_then(|row| self.wishes.writer_of(row));
                self.binding = (Some(id), on.commander.knowledge().now(), binder);
                self.standing = Standing::Unborn(id)
            }
            (RowReply::Bound { id, revives_from }, _) => {
                let remover = self.remover.take();
                self.reach(removal_before(revives_from), (remover, None), on.batches);
                self.follow(id, on.world);
            }
            (RowReply::Free { revives_from }, _) => {
                let (sent, removal) = (self.sent, removal_before(revives_from));
                let applied = self.remover.take().or(sent.lead.filter(|_| sent.rank == removal));
                self.standing = Standing::Free;
                self.reach(removal, (applied, Some(sent.bulletin)), on.batches);
                // A branch does not know whether its parent removed the key.
                self.wishes.refuse_reports_before(on.world.first_tick(), on.batches);
            }
            (_, Standing::At(id, _) | Standing::Unborn(id)) => {
                self.standing = Standing::At(id, on.block.region());
                return self.on_word_of_entity(id, reply, on);
            }
            // No honest region answers so.
            _ => return Next::Rest,
        }
        Next::GoOn
    }

    /// The row that led a step goes again once its caller has been heard from.
    fn on_overtaken(&mut self, lead: Option<RowId>, on: &mut Occasion) {
        let Some(row) = lead else { return };
        let first = self.wishes.refusal(self.bound_to()).map(|it| it.first);
        let refusal = on.commander.knowledge().refusal(on.tick, first);
        self.wishes.on_overtaken(row, (self.bound_to(), refusal));
        self.park_unless_heard(row, refusal.known, on.batches);
    }

    /// No region checks a creation, so it is not for a caller that may have died before another bound the key.
    pub fn park_unchecked_founders(&mut self, batches: &mut Batches) {
        let (_, learnt, binder) = self.binding;
        while let (Standing::Unborn(_), Some(lead)) = (self.standing, self.wishes.lead())
            && lead.writer() != binder
            && self.park_unless_heard(lead.row, learnt, batches)
        {}
    }

    /// Says whether its writer's wishes have been set aside, until its caller is heard from after this moment.
    fn park_unless_heard(&mut self, row: RowId, moment: Heard, batches: &mut Batches) -> bool {
        let is_unheard = batches.caller(row).is_some_and(|it| !it.is_heard_since(moment));
        let Some(key) = self.key.clone().filter(|_| is_unheard) else { return false };
        let Some(writer) = self.wishes.writer_of(row) else { return false };
        self.parking.add((row, moment), self.wishes.take(Some(writer)));
        batches.park(row.batch, ((self.agency, key), moment));
        true
    }

    /// Answers the spawns whose entity a later retirement has taken. The others wait, if one that is
    /// still open may be why the home has this `revives_from`.
    fn yield_to_retirements(&mut self, revives_from: Tick, on: &mut Occasion) -> Option<Next> {
        let mut explained = self.removed_until;
        for (after, holder) in on.retirements.of_key(self.agency, self.digest) {
            self.wishes.grant_spawns_until(after, holder, on.batches);
            explained = explained.max(holder.tick.next());
        }
        let spawn = self
            .wishes
            .lead()
            .filter(|it| it.statement.rank().is_none() && explained < revives_from)?;
        on.retirements
            .open_since((self.agency, spawn.row.batch), revives_from, on.commander)
            .map(Next::behind)
    }

    fn on_word_of_entity(&mut self, id: EntityId, reply: RowReply, on: &mut Occasion) -> Next {
        let Sent { bulletin, lead, rank, .. } = self.sent;
        match reply {
            RowReply::Created if rank.is_some() => return self.on_applied(on),
            // A renewal has found it on another course.
            RowReply::Live if rank.is_some() => self.applied = None,
            RowReply::Created | RowReply::Live => {
                return self.grant_spawns(id, reply == RowReply::Created, (bulletin, lead), on);
            }
            RowReply::Superseded => {
                let proof = (None, Some(bulletin));
                rank.into_iter().for_each(|rank| self.wishes.reach(rank, proof, on.batches));
            }
            RowReply::Unborn => {
                // It asks again after each wait for a caller, which must not begin the next.
                if self.binding.0 != Some(id) {
                    self.binding = (Some(id), on.commander.knowledge().now(), None);
                }
                self.standing = Standing::Unborn(id);
            }
            RowReply::Removed(_) => return self.on_end_of_entity(id, rank, on),
            RowReply::Gone { revives_from } => {
                return self.on_end_of_entity(id, removal_before(revives_from), on);
            }
            RowReply::Crossing(to) if on.world.has_region(to) => {
                let region = self.rebounds.on_miss((on.block.region(), to));
                self.expect_in(region);
                return Next::TryAgain;
            }
            _ if self.tries == 0 && on.is_wide && self.guess_from_report(id, on) => {
                return Next::TryAgain;
            }
            _ if self.tries == 0 => return Next::Seek,
            _ => {
                self.tries -= 1;
                return Next::TryAgain;
            }
        }
        Next::GoOn
    }

    /// An entity that has left unseen is probably where its last report has taken it. Says whether its row
    /// goes there, which it does once before a search.
    fn guess_from_report(&mut self, id: EntityId, on: &Occasion) -> bool {
        let at = self.followed.take().map(|it| it.motion_from(on.tick, on.world).from);
        let guess = at.and_then(|at| on.world.region_at(at)).filter(|it| *it != on.block.region());
        guess.inspect(|region| self.standing = Standing::At(id, *region)).is_some()
    }

    /// The reply to this bulletin shows the key's entity live.
    fn grant_spawns(
        &mut self,
        id: EntityId,
        is_new: bool,
        (bulletin, lead): (u64, Option<RowId>),
        on: &mut Occasion,
    ) -> Next {
        let holder = KeyHolder { id, is_new, tick: on.tick, block: on.block.clone() };
        let retirement = on.retirements.first_from(id, on.tick);
        let last = retirement.map(|it| it.after);
        self.wishes.grant_spawns(&holder, (bulletin, lead, last), on.batches);
        match (retirement, self.wishes.first()) {
            (Some(earlier), Some(Statement::Spawn(_))) => Next::behind(earlier),
            _ => Next::GoOn,
        }
    }

    fn on_end_of_entity(&mut self, id: EntityId, removal: Option<Rank>, on: &mut Occasion) -> Next {
        if removal.is_some() && removal == self.sent.rank {
            self.remover = self.sent.lead;
            self.wishes.on_removed(self.sent.bulletin);
        }
        self.on_gone(id, removal, on.tick);
        Next::GoOn
    }

    pub fn on_rejection(&mut self, why: Rejection, batches: &mut Batches) -> Next {
        let Sent { bulletin, lead, rank, .. } = self.sent;
        if let Some(row) = lead {
            self.wishes.reject((bulletin, row), &RowFailure::Rejected(why), batches);
        }
        match self.standing {
            // A creation that fails cancels its reservation.
            Standing::Unborn(id)
                if rank.is_none_or(|it| !it.is_removal) && why != Rejection::WrongAgency =>
            {
                self.standing = Standing::Gone(id);
            }
            Standing::Gone(_) => return Next::Rest,
            _ => {}
        }
        let is_in_doubt = self.wishes.rows().any(|row| Some(row) == lead);
        if is_in_doubt { Next::Rest } else { Next::GoOn }
    }

    /// It is certified that the entity did not exist after `tick`, and never will.
    pub fn on_gone(&mut self, id: EntityId, removal: Option<Rank>, tick: Tick) {
        (self.standing, self.applied) = (Standing::Gone(id), None);
        (self.reached, self.after) = (removal, self.after.max(tick));
    }

    /// Takes a region's word that it has the entity from this tick on, or has released it to another.
    /// Returns whether its rows now go elsewhere.
    pub fn on_sighting(&mut self, region: RegionId, to: Option<RegionId>, tick: Tick) -> bool {
        let Standing::At(_, known) = self.standing else { return false };
        if tick < self.seen {
            return false;
        }
        let region = match to {
            Some(to) => self.rebounds.on_release((region, to), tick),
            None => {
                self.rebounds.on_entry(region, tick);
                region
            }
        };
        self.seen = tick;
        self.expect_in(region);
        region != known
    }

    pub fn follow(&mut self, id: EntityId, world: &World) {
        (self.standing, self.seen, self.tries) =
            (Standing::At(id, birth_region(id, world)), Tick(0), 0);
    }

    /// Its destination has stalled.
    pub fn bypass_home(&mut self, world: &World) {
        let report = self.wishes.first().and_then(Statement::report);
        let region =
            report.and_then(|it| world.region_at(it.at)).filter(|it| *it != self.home(world));
        if let (Standing::Unknown, Some(region)) = (self.standing, region) {
            (self.standing, self.activity) = (Standing::Sought(region), Activity::Idle);
        } else if let Standing::Sought(_) = self.standing {
            (self.standing, self.activity) = (Standing::Unknown, Activity::Idle);
        }
    }

    pub fn wake(&mut self) {
        if self.activity == Activity::Resting {
            self.activity = Activity::Idle;
        }
    }

    pub fn expect_in(&mut self, region: RegionId) {
        if let Standing::At(_, known) = &mut self.standing {
            (*known, self.tries, self.applied) = (region, ARRIVAL_TRIES, None);
        }
    }

    fn reach(
        &mut self,
        rank: Option<Rank>,
        by: (Option<RowId>, Option<u64>),
        batches: &mut Batches,
    ) {
        self.reached = self.reached.max(rank);
        if let Some(rank) = rank {
            self.wishes.pass_removal(rank, self.after);
            self.wishes.reach(rank, by, batches);
        }
    }
}

fn removal_before(revives_from: Tick) -> Option<Rank> {
    revives_from.0.checked_sub(1).map(|tick| Rank { tick: Tick(tick), is_removal: true })
}

fn birth_region(id: EntityId, world: &World) -> RegionId {
    id.birth().filter(|region| world.has_region(*region)).unwrap_or_default()
}
