//! One key's way to its entity. Each step rests on a reply that a region has certified.
//!
//! ```text
//! Unknown ─► Free ─► Reserved ─► Unborn ─► At ─► Gone ─► Free
//!    └──────────────────┴─────────────────►┘  (the home names another id)
//! ```

use baton_protocol::{
    AgencyId, Creation, EntityId, EntityKey, KeyStep, PositionReport, REPORT_AHEAD_SECONDS,
    RegionId, Rejection, RowReply, Tick, World,
};

use super::{
    batches::{Batches, Ending, RowId},
    statement::{KeyHolder, Rank, RowFailure, Statement},
    tolerance::foretells,
    tuning::ARRIVAL_TRIES,
    wishes::Wishes,
};
use crate::Receipt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    Unknown,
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
    Seek,
    Rest,
}

pub(super) enum Outgoing {
    Step(KeyStep),
    Report(EntityId, PositionReport),
}

pub(super) struct Track {
    pub agency: AgencyId,
    pub key: EntityKey,
    pub standing: Standing,
    pub activity: Activity,
    pub wishes: Wishes,
    pub idle_reviews: u16,
    /// Whether the last search has brought only a rumour.
    pub heard_rumour: bool,
    /// The tick of the newest word on where its entity is.
    seen: Tick,
    /// How many more times that region may lack it.
    tries: u8,
    /// The next step takes effect after this tick, so that no tick has two of the key's entities,
    /// even if their regions are not level.
    after: Tick,
    /// The newest statement that the world is known to have.
    reached: Option<Rank>,
    /// The rank of the first wish, and the caller's row that made it, when the last row left.
    sent: Option<Rank>,
    pub sent_for: Option<RowId>,
    /// The last report that left, and whether it is the one that the entity follows.
    report: Option<(PositionReport, bool)>,
}

impl Track {
    pub fn new(agency: AgencyId, key: EntityKey) -> Self {
        Self {
            agency,
            key,
            standing: Standing::Unknown,
            activity: Activity::Idle,
            wishes: Wishes::default(),
            idle_reviews: 0,
            heard_rumour: false,
            seen: Tick(0),
            tries: 0,
            after: Tick(0),
            reached: None,
            sent: None,
            sent_for: None,
            report: None,
        }
    }

    /// The id of the entity that it follows.
    pub fn id(&self) -> Option<EntityId> {
        if let Standing::At(id, _) = self.standing { Some(id) } else { None }
    }

    pub fn hear(
        &mut self,
        (statement, row): (Statement, RowId),
        tolerance: u32,
        tick_hz: u32,
        batches: &mut Batches,
    ) {
        self.idle_reviews = 0;
        let rank = statement.rank();
        if rank.is_some() && rank <= self.reached {
            return batches.end(row, Ending::Superseded);
        }
        if let (Statement::Position { report, .. }, Some((last, true))) = (&statement, &self.report)
            && self.wishes.first().is_none()
            && foretells(last, report, tolerance, tick_hz)
        {
            return batches.end(row, Ending::LeftOut);
        }
        self.wishes.add(statement, row);
    }

    /// The region that its next row is for, if it has one.
    pub fn destination(&self, world: &World) -> Option<RegionId> {
        let home = || self.key.digest().home(world.regions().len());
        match (self.standing, self.wishes.first()) {
            (Standing::Gone(_), _) => Some(home()),
            (_, None) => None,
            (Standing::At(_, region), _) => Some(region),
            (Standing::Unborn(id), _) => Some(birth_region(id, world)),
            (Standing::Free, Some(wish)) => {
                wish.birthplace().map_or(Some(home()), |at| world.region_at(at))
            }
            (Standing::Unknown | Standing::Reserved(_), _) => Some(home()),
        }
    }

    /// The row for its [destination](Self::destination), and the first tick that may take it.
    pub fn take_row(&mut self, now: Tick, tick_hz: u32) -> (Outgoing, Tick) {
        self.sent = self.wishes.first().and_then(Statement::rank);
        self.sent_for = self.wishes.first_row();
        let timely = self.sent.map_or(Tick(0), |it| it.tick.minus(REPORT_AHEAD_SECONDS * tick_hz));
        if let Some(&Statement::Position { report, .. }) = self.wishes.first() {
            self.report = Some((report, false));
            if let Standing::At(id, _) = self.standing {
                return (Outgoing::Report(id, report), timely);
            }
        }
        (Outgoing::Step(self.step(now)), timely.max(self.after.next()))
    }

    fn step(&self, now: Tick) -> KeyStep {
        let key = self.key.digest();
        let removed = self.reached.filter(|it| it.is_removal);
        let revives_from = removed.map_or(Tick(0), |it| it.tick.next());
        match (self.standing, self.wishes.first()) {
            (Standing::Gone(id), _) => KeyStep::Unbind { key, id: Some(id), revives_from },
            (Standing::At(id, _) | Standing::Unborn(id), Some(&Statement::Removal(tick))) => {
                KeyStep::Remove { id, tick }
            }
            // The home must note the removal even of a free key, in case an older report is on its way.
            (_, Some(Statement::Removal(tick))) => {
                KeyStep::Unbind { key, id: None, revives_from: tick.next() }
            }
            (Standing::Unknown, _) => KeyStep::LookUp(key),
            (Standing::Free, _) => KeyStep::Reserve,
            (Standing::Reserved(id), _) => KeyStep::Bind {
                key,
                id,
                tick: self.sent.map_or(now.max(revives_from), |it| it.tick),
            },
            (Standing::Unborn(id), wish) => {
                let (spawn, report) =
                    wish.and_then(Statement::birth).expect("it has a destination");
                KeyStep::Create(Box::new(Creation { id, key: self.key.clone(), spawn, report }))
            }
            (Standing::At(id, _), _) => KeyStep::Find(id),
        }
    }

    /// Its report has got no reply, and so was applied.
    pub fn on_applied(&mut self, tick: Tick, batches: &mut Batches) {
        (self.seen, self.tries, self.heard_rumour) = (self.seen.max(tick), 0, false);
        self.report.iter_mut().for_each(|(_, is_followed)| *is_followed = true);
        self.reach(self.sent, self.sent_for, batches);
    }

    /// The same for a report that it had stopped waiting for, since the entity seemed to be elsewhere.
    pub fn on_applied_unawaited(
        &mut self,
        (id, tick): (EntityId, Tick),
        row: Option<RowId>,
        batches: &mut Batches,
    ) {
        if self.id() == Some(id) {
            self.reach(Some(Rank { tick, is_removal: false }), row, batches);
        }
    }

    pub fn on_reply(
        &mut self,
        reply: RowReply,
        (tick, block): (Tick, &Receipt),
        world: &World,
        batches: &mut Batches,
    ) -> Next {
        tracing::trace!(key = %self.key, standing = ?self.standing, ?reply, %tick);
        self.after = self.after.max(tick);
        let (region, was) = (block.region(), self.standing);
        match (reply, was) {
            (RowReply::Busy, _) => return Next::Rest,
            (RowReply::Rejected(why), _) => return self.on_rejection(why, batches),
            (RowReply::Reserved(id), _) => self.standing = Standing::Reserved(id),
            (RowReply::Bound { id, .. }, Standing::Reserved(ours)) if id == ours => {
                self.standing = Standing::Unborn(id)
            }
            (RowReply::Bound { id, revives_from }, _) => {
                self.reach(removal_before(revives_from), None, batches);
                (self.standing, self.seen, self.tries) =
                    (Standing::At(id, birth_region(id, world)), Tick(0), 0);
            }
            (RowReply::Free { revives_from }, _) => {
                self.standing = Standing::Free;
                self.reach(removal_before(revives_from), self.sent_for, batches);
            }
            (_, Standing::At(id, _) | Standing::Unborn(id)) => {
                self.standing = Standing::At(id, region);
                return self.on_word_of_entity(id, reply, (tick, block), world, batches);
            }
            // No honest region answers so.
            _ => return Next::Rest,
        }
        Next::GoOn
    }

    fn on_word_of_entity(
        &mut self,
        id: EntityId,
        reply: RowReply,
        (tick, block): (Tick, &Receipt),
        world: &World,
        batches: &mut Batches,
    ) -> Next {
        match reply {
            RowReply::Created if self.sent.is_some() => self.on_applied(tick, batches),
            RowReply::Created | RowReply::Live => {
                let is_new = reply == RowReply::Created;
                self.wishes
                    .grant_spawn(KeyHolder { id, is_new, tick, block: block.clone() }, batches);
            }
            RowReply::Superseded => {
                let sent = self.sent.into_iter();
                sent.for_each(|rank| self.wishes.reach(rank, None, batches));
            }
            RowReply::Unborn => self.standing = Standing::Unborn(id),
            RowReply::Removed(_) => self.on_gone(id, self.sent, tick),
            RowReply::Gone { revives_from } => self.on_gone(id, removal_before(revives_from), tick),
            RowReply::Crossing(to) if world.has_region(to) => self.expect_in(to),
            _ if self.tries == 0 => return Next::Seek,
            _ => self.tries -= 1,
        }
        Next::GoOn
    }

    fn on_rejection(&mut self, why: Rejection, batches: &mut Batches) -> Next {
        self.fail(&RowFailure::Rejected(why), batches);
        match self.standing {
            // A creation that fails cancels its reservation.
            Standing::Unborn(id)
                if self.sent.is_none_or(|it| !it.is_removal) && why != Rejection::WrongAgency =>
            {
                self.standing = Standing::Gone(id);
            }
            Standing::Gone(_) => return Next::Rest,
            _ => {}
        }
        Next::GoOn
    }

    pub fn fail(&mut self, why: &RowFailure, batches: &mut Batches) {
        self.wishes.fail(self.sent, why, batches);
    }

    /// It is certified that the entity did not exist after `tick`, and never will.
    pub fn on_gone(&mut self, id: EntityId, removal: Option<Rank>, tick: Tick) {
        (self.standing, self.report) = (Standing::Gone(id), None);
        (self.reached, self.after) = (removal, self.after.max(tick));
    }

    /// Takes a block's word on where the entity is from this tick on. Returns whether it has moved.
    pub fn on_sighting(&mut self, region: RegionId, tick: Tick) -> bool {
        let Standing::At(_, known) = self.standing else { return false };
        let is_news = tick >= self.seen;
        if is_news {
            self.seen = tick;
            self.expect_in(region);
        }
        is_news && region != known
    }

    pub fn expect_in(&mut self, region: RegionId) {
        if let Standing::At(_, known) = &mut self.standing {
            (*known, self.tries) = (region, ARRIVAL_TRIES);
        }
    }

    fn reach(&mut self, rank: Option<Rank>, applied: Option<RowId>, batches: &mut Batches) {
        self.reached = self.reached.max(rank);
        rank.into_iter().for_each(|rank| self.wishes.reach(rank, applied, batches));
    }
}

fn removal_before(revives_from: Tick) -> Option<Rank> {
    revives_from.0.checked_sub(1).map(|tick| Rank { tick: Tick(tick), is_removal: true })
}

fn birth_region(id: EntityId, world: &World) -> RegionId {
    id.birth().filter(|region| world.has_region(*region)).unwrap_or_default()
}
