//! Asking servers how far their regions may have got, and what follows from their answers.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::{
    connection::Connection,
    servers::Servers,
    tuning::{ROLL_CALL_AGAIN, ROLL_CALL_PATIENCE},
};

/// Numbers the questions. An answer to this one or a later one was given after it was drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Query(u64);

#[derive(Default)]
struct Witness {
    asked: Option<(Connection, Query, Moment)>,
    /// Since when it has owed us an answer.
    owes_since: Option<Moment>,
    answered: Query,
    /// How many of the clock's motions it knew of when it answered.
    motions: u64,
    reaches: BTreeMap<RegionId, Reach>,
}

#[derive(Default)]
pub(crate) struct RollCall {
    newest: Query,
    /// What [`Self::begin_lately`] gives, and until when.
    shared: (Query, Moment),
    witnesses: BTreeMap<ServerId, Witness>,
}

impl RollCall {
    /// Call it when a read begins.
    pub fn begin(&mut self) -> Query {
        self.newest.0 += 1;
        self.newest
    }

    /// Like `begin`, for those that can do with an answer from a moment ago. However many they are, they
    /// share one question.
    pub fn begin_lately(&mut self, now: Now) -> Query {
        if now.steady >= self.shared.1 {
            self.shared = (self.begin(), now.steady + ROLL_CALL_AGAIN);
        }
        self.shared.0
    }

    /// Asks a server, unless it has lately been asked since `began`. Says when to call again.
    pub fn ask(&mut self, now: Now, to: ServerId, began: Query, servers: &mut Servers) -> Moment {
        servers.want(now, to);
        let Some(connection) = servers.connection(to) else { return Moment::NEVER };
        let witness = self.witnesses.entry(to).or_default();
        let gap = if witness.owes_since.is_some() { ROLL_CALL_PATIENCE } else { ROLL_CALL_AGAIN };
        match witness.asked {
            Some((on, query, at))
                if on == connection && query >= began && now.steady < at + gap =>
            {
                return at + gap;
            }
            Some((on, ..)) if on != connection => witness.owes_since = None,
            _ => {}
        }
        servers.send(to, &Request::Reach { query: self.newest.0 });
        witness.asked = Some((connection, self.newest, now.steady));
        witness.owes_since.get_or_insert(now.steady);
        now.steady + ROLL_CALL_PATIENCE
    }

    pub fn on_answer(
        &mut self,
        from: ServerId,
        query: u64,
        (motions, reaches): (u64, Vec<Reach>),
        world: &World,
    ) {
        let Some(witness) = self.witnesses.get_mut(&from) else { return };
        let known = reaches.into_iter().filter(|reach| world.has_region(reach.region));
        witness.reaches = known.map(|reach| (reach.region, reach)).collect();
        witness.motions = motions;
        (witness.answered, witness.owes_since) = (Query(query).min(self.newest), None);
    }

    pub fn has_answered(&self, server: ServerId, began: Query) -> bool {
        self.witnesses.get(&server).is_some_and(|witness| witness.answered >= began)
    }

    /// How far the server last said that the region had got.
    pub fn reached(&self, region: RegionId, server: ServerId) -> Option<Tick> {
        Some(self.witnesses.get(&server)?.reaches.get(&region)?.tick)
    }

    /// What the members of a roster have last said of the region. A newcomer knows nothing of the votes
    /// that were cast before it took its seat. And a roster that is over says nothing of the next one's blocks.
    pub fn reaches(
        &self,
        region: RegionId,
        roster: &Edition,
        world: &World,
    ) -> impl Iterator<Item = (ServerId, &Reach)> {
        roster.group(region).iter().filter_map(move |server| {
            let reach = self.witnesses.get(server)?.reaches.get(&region)?;
            let edition = world.edition_named(reach.edition)?;
            edition.seat_of(region, *server)?;
            (edition.roster_since(region) <= roster.roster_since(region))
                .then_some((*server, reach))
        })
    }

    pub fn has_answered_after(&self, server: ServerId, motions: u64) -> bool {
        self.witnesses.get(&server).is_some_and(|witness| witness.motions >= motions)
    }

    /// A tick after which the region had certified nothing when `began` was drawn: a quorum has said
    /// since then that it had got no further, and any certificate has an honest signer among them.
    /// Liars can only make it too high.
    pub fn ceiling(&self, region: RegionId, began: Query, verifier: &Verifier) -> Option<Tick> {
        let world = verifier.world();
        let by_roster = |roster: &Edition| {
            let said = self.reaches(region, roster, world);
            let said = said.filter(|(server, _)| self.has_answered(*server, began));
            let said = said.map(|(_, reach)| (reach.tick, reach.is_doubtful));
            Quorum::bound(world.f(), said)
        };
        by_roster(world.edition()).or_else(|| by_roster(verifier.oldest_open(region)))
    }

    /// A tick that more than f of the region's replicas have reached, and so an honest one has.
    /// Liars can only make it too low.
    pub fn vouched(&self, region: RegionId, world: &World) -> Tick {
        let group = world.edition().group(region).iter();
        let said = group.filter_map(|it| self.reached(region, *it));
        sorted(said).into_iter().rev().nth(world.f()).unwrap_or_default()
    }

    /// Whether the server has said that its region has adopted its newest roster.
    pub fn is_in_newest_roster(&self, region: RegionId, server: ServerId, world: &World) -> bool {
        let reach = self.witnesses.get(&server).and_then(|witness| witness.reaches.get(&region));
        let adopted = reach.and_then(|reach| world.edition_named(reach.edition));
        adopted.is_some_and(|it| it.roster_since(region) == world.edition().roster_since(region))
    }

    /// The members of the region's former roster that say it still sits. There are none once it is
    /// closed, or more than f of the newest roster say that it is over.
    pub fn former_voters(&self, region: RegionId, verifier: &Verifier) -> Vec<ServerId> {
        let (world, edition) = (verifier.world(), verifier.world().edition());
        let say = |roster: &Edition, age| {
            let says = |server: &ServerId| {
                let reach = self.witnesses.get(server).and_then(|it| it.reaches.get(&region));
                reach.is_some_and(|reach| edition.roster_age(region, reach.edition) == age)
            };
            Vec::from_iter(roster.group(region).iter().copied().filter(says))
        };
        if say(edition, RosterAge::Present).len() > world.f() {
            return Vec::new();
        }
        say(verifier.oldest_open(region), RosterAge::Changed)
    }

    /// Whether it has kept us waiting for so long that we do not count on it.
    pub fn is_silent(&self, now: Now, server: ServerId) -> bool {
        let since = self.witnesses.get(&server).and_then(|witness| witness.owes_since);
        since.is_some_and(|since| now.steady - since >= ROLL_CALL_PATIENCE)
    }
}

fn sorted(ticks: impl Iterator<Item = Tick>) -> Vec<Tick> {
    let mut ticks = Vec::from_iter(ticks);
    ticks.sort_unstable();
    ticks
}
