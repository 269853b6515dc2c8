//! The agencies' operators, who change the seats in the midst of a storm.
//!
//! They do as `docs/operating.md` says. They change a group only once its last change is over, and
//! give no roster more than f faults. A server that has left counts as one of its old roster until
//! then. After that the storm may do as it likes with it, and its key is used to forge.

mod consortium;
mod forgeries;
mod standbys;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_audit::Entry;
use baton_protocol::*;
pub use consortium::CONSORTIUM_SEEDS;
pub use standbys::{FIRST_STANDBY_SEED, FIRST_SUCCESSOR_SEED};

use crate::{
    chains::Chains,
    clock::unix_us,
    dice::{Dice, ms},
    disk::Doom,
    judge::{Failure, Judge, require},
    network::Network,
    server::{Memory, Server},
    stage::Stage,
    tally::Seen,
};

/// The seeds from this one up to the long storms' change their seats, and have storms that last this much longer.
pub const FIRST_AMENDED_SEED: u64 = 2_000_000_000_000;
pub const LONGER_STORM: Duration = ms(8_000);
/// The servers that the operators can add.
pub const SPARES: usize = 5;
/// How long every sound member must have been past a change, so that a power loss cannot undo that.
const WHOLE_FOR: Duration = ms(500);

pub struct Operators {
    stage: Arc<Stage>,
    dice: Dice,
    verifier: Verifier,
    /// The edition that the submitted bill will make, until it has.
    drafted: Option<Edition>,
    /// Whether the council was waiting for a newcomer that may never come, at the last check.
    council_waits: bool,
    /// When it gave that up with a bill in hand, whose time counts from then, and the edition that
    /// the bill amends.
    council_freed: Option<(Moment, EditionId)>,
    /// The regions whose last change is not over, each with the time since which it has seemed to be.
    changing: BTreeMap<RegionId, Moment>,
    next_draft: Moment,
    /// A server that has been destroyed, and the standby that has been listed for it.
    awaited_takeover: Option<(ServerId, ServerId)>,
    makes_promises: bool,
    /// Whether they change seats only while the clock stands still.
    awaits_pauses: bool,
    /// How many they have sent.
    commands: u64,
}

impl Operators {
    pub fn new(stage: Arc<Stage>, dice: Dice, makes_promises: bool) -> Self {
        let (verifier, next_draft) = (Verifier::new(stage.world.clone()), stage.due(Tick(5)));
        Self {
            awaits_pauses: stage.is_unscripted && stage.is_directed && dice.aside().percent(70),
            stage,
            dice,
            verifier,
            drafted: None,
            council_waits: false,
            council_freed: None,
            changing: BTreeMap::new(),
            next_draft,
            awaited_takeover: None,
            makes_promises,
            commands: 0,
        }
    }

    /// Takes any amendment that a server has learnt of, before the judge sees its frames, and starts
    /// the servers that it adds.
    pub fn watch(
        &mut self,
        (now, host): (Moment, usize),
        servers: &mut Vec<Server>,
        judge: &mut Judge,
    ) -> Result<(), Failure> {
        let (theirs, world) = (servers[host].world.clone(), &self.stage.world);
        for enacted in theirs.amendments_after(world.edition().id()) {
            let chains_before = count_chains(world);
            let amendment = &enacted.bill.amendment;
            let is_expected = match amendment.takeover() {
                Some(it) => self.awaited_takeover.take() == Some((it.subject, it.standby)),
                None => self.drafted.take().map(|edition| edition.hash()) == Some(amendment.hash()),
            };
            require!(
                is_expected && self.verifier.learn(enacted.clone()).is_ok(),
                "server {host} has taken an amendment that the operators never made"
            );
            judge.tally.saw(Seen::Takeovers, amendment.takeover().is_some());
            judge.auditor.feed(Entry::Amendment(enacted.clone()));
            judge.tally.saw(Seen::Amendments, true);
            for clause in &enacted.bill.amendment.clauses {
                judge.tally.saw(Seen::AgenciesAdmitted, matches!(clause, Clause::Admit(_)));
                judge.tally.saw(Seen::AgenciesExpelled, matches!(clause, Clause::Expel { .. }));
                judge.tally.saw(Seen::KeysChanged, matches!(clause, Clause::Rekey { .. }));
                judge.tally.saw(Seen::QuotasChanged, matches!(clause, Clause::Quotas { .. }));
            }
            judge.tally.saw(Seen::ChainsSplit, count_chains(world) > chains_before);
            judge.tally.saw(Seen::ChainsMerged, count_chains(world) < chains_before);
            judge.tally.saw(Seen::GroupsChangedAgain, enacted.bill.closings.len() as u64);
            self.changing.extend(enacted.bill.amendment.reseated().map(|it| (it, Moment::NEVER)));
            for id in world.edition().server_ids().skip(servers.len()) {
                let mut server = Server::new(self.stage.clone(), id, self.dice.fork());
                server.resumes = now + self.dice.millis(1..=3_000);
                server.repute.forget(Memory::Lost);
                // A newcomer counts as a fault in any case.
                if self.stage.is_unscripted && self.dice.percent(40) {
                    server.lie_unscripted();
                    judge.tally.saw(Seen::LyingNewcomers, true);
                }
                servers.push(server);
            }
        }
        Ok(())
    }

    /// The rosters, besides the newest edition's, that may have no more than f faults.
    pub fn other_rosters(&self) -> Vec<Vec<ServerId>> {
        let former = self.changing.keys().map(|it| self.stage.world.edition().former_group(*it));
        let world = &self.stage.world;
        let next = self.drafted.as_ref().unwrap_or(world.edition());
        let promised = next.promises().next().map(|_| next.as_promised(world.f(), |_| true));
        let coming = self.drafted.iter().chain(&promised).flat_map(Edition::groups);
        former.chain(coming).map(<[_]>::to_vec).collect()
    }

    /// Returns a bill to submit, now and then, until the storm `heals`.
    pub fn turn(
        &mut self,
        (now, heals): (Moment, Moment),
        servers: &mut [Server],
        network: &mut Network,
        judge: &mut Judge,
    ) -> Option<Arc<Bill>> {
        let world = self.stage.world.clone();
        // As in `baton amend status`, no change is over while the council still needs those who have left.
        let council = judge.ledger.as_ref().map(|it| it.newest().council(&world));
        let has_moved = council == Some(world.edition().council());
        self.changing.retain(|region, since| {
            let is_whole = has_moved && is_whole(world.edition(), *region, servers, judge);
            *since = if is_whole { now.min(*since) } else { Moment::NEVER };
            now - *since < WHOLE_FOR
        });
        if now >= heals {
            return None;
        }
        self.forge(now, servers, network, judge);
        if self.stage.changes_agencies() && self.dice.percent(50) {
            self.command_under_any_key(now, servers, network, judge);
        }
        if self.drafted.is_some() || self.awaited_takeover.is_some() || now < self.next_draft {
            return None;
        }
        if self.awaits_pauses && judge.clock.schedule.phase_at(unix_us(now)).is_running() {
            return None;
        }
        let (amendment, edition) = self.draft(servers)?;
        self.next_draft = now + self.dice.millis(100..=3_000);
        if self.stage.has_standbys {
            let listing = self.leave_to_standby(now, (amendment, &edition), servers, network)?;
            self.drafted = Some(listing.outcome(&world).expect("it is part of a sound amendment"));
            return Some(self.sign(listing, judge));
        }
        // Half of the faulty servers that are replaced are destroyed first.
        for server in servers.iter_mut().filter(|it| !world.edition().is_retired(it.id)) {
            if edition.is_retired(server.id) && server.repute.is_faulty() && self.dice.percent(50) {
                server.stop(now, Doom::PowerLoss, Duration::ZERO, network);
                server.resumes = Moment::NEVER;
            }
        }
        self.drafted = Some(edition);
        Some(self.sign(amendment, judge))
    }

    /// Draws an amendment, and returns it with its outcome if the operators would go ahead with it.
    fn draft(&mut self, servers: &[Server]) -> Option<(Amendment, Edition)> {
        let world = &self.stage.world.clone();
        let is_faulty = |id: &ServerId| {
            servers
                .get(id.index())
                .is_none_or(|it| it.repute.is_faulty() || it.resumes == Moment::NEVER)
        };
        let amendment = match self.stage.changes_agencies() && self.dice.percent(70) {
            true => self.draft_for_agencies(is_faulty)?,
            false => self.draft_for_seats(is_faulty)?,
        };
        let outcome = amendment.outcome(world).ok()?;
        let is_sound =
            |group: &[ServerId]| group.iter().filter(|it| is_faulty(it)).count() <= world.f();
        let may_go_ahead = amendment.reseated().all(|it| !self.changing.contains_key(&it))
            && outcome.groups().all(is_sound);
        may_go_ahead.then_some((amendment, outcome))
    }

    fn draft_for_seats(&mut self, is_faulty: impl Fn(&ServerId) -> bool) -> Option<Amendment> {
        let (stage, dice) = (&self.stage, &mut self.dice);
        let (world, edition) = (&stage.world, stage.world.edition());
        let reseat = |region, leaver, server| {
            Some(Clause::Reseat { region, seat: edition.seat_of(region, leaver)?, server })
        };
        let next = edition.servers().len();
        // A region that does not wait for its newcomer counts it as a fault until it is ready. So do we
        // a new server, but not one that is moved.
        let clauses = match stage.hosts.get(next).filter(|_| stage.is_impatient || dice.percent(60))
        {
            _ if stage.chains == Chains::Merging && !edition.has_crews() && dice.percent(60) => {
                vec![Clause::Crews]
            }
            Some(&agency) => {
                let own = edition.seated_servers().into_iter();
                let own = Vec::from_iter(own.filter(|it| edition.agency_of(*it) == agency));
                let faulty = dice.pick(own.iter().copied().filter(is_faulty));
                let leaver = faulty.or(dice.pick(own)).or(dice.pick(edition.seated_servers()))?;
                let (key, address) = (stage.server_keys[next].public(), String::new());
                let seats =
                    world.region_ids().filter_map(|it| reseat(it, leaver, ServerId(next as u16)));
                [Clause::AddServer { agency, key, address }].into_iter().chain(seats).collect()
            }
            None if stage.is_impatient => return None,
            None => {
                let region = dice.pick(world.region_ids())?;
                let leavers = dice.shuffled(edition.group(region).iter().copied());
                let newcomers = dice.shuffled(
                    edition.server_ids().filter(|it| edition.seat_of(region, *it).is_none()),
                );
                let moves = leavers.into_iter().zip(newcomers).take(dice.roll(1..=world.f()));
                moves.filter_map(|(leaver, newcomer)| reseat(region, leaver, newcomer)).collect()
            }
        };
        Some(Amendment::to(edition, clauses))
    }

    /// Collects just enough signatures, from agencies in any order.
    fn sign(&mut self, amendment: Amendment, judge: &Judge) -> Arc<Bill> {
        let (world, mut signers) = (&self.stage.world, BTreeSet::new());
        for agency in self.dice.shuffled(world.edition().members()) {
            signers.extend(amendment.check_signers(world, &signers).err().map(|_| agency));
        }
        let seal =
            |it: AgencyId| (it, amendment.seal(world, self.stage.key_in(world.edition(), it)));
        let closings = amendment.closings_needed(world.edition()).into_iter();
        Arc::new(Bill {
            seals: signers.into_iter().map(seal).collect(),
            closings: closings.filter_map(|region| judge.chronicle.head(region).cloned()).collect(),
            amendment: Hashed::new(amendment),
        })
    }

    /// What a recovered world must have done about amendments, each with the moment from which its
    /// time counts. Only a bill that the council could not take up counts from later than the healing.
    pub fn demands(
        &mut self,
        (now, heals): (Moment, Moment),
        servers: &[Server],
        judge: &Judge,
    ) -> [(Result<(), Failure>, Moment); 2] {
        let enacted =
            self.check_enacted(now, servers, judge).and_then(|()| self.check_taken_over(servers));
        let newest = self.stage.world.edition().id();
        let (freed, amended) = self.council_freed.unwrap_or((heals, newest));
        [
            (enacted.and_then(|()| self.check_adopted(newest, servers, judge)), freed),
            (self.check_adopted(amended, servers, judge), heals),
        ]
    }

    /// Fails unless the last bill is enacted, or the council waits for a newcomer that is dead or lies.
    fn check_enacted(
        &mut self,
        now: Moment,
        servers: &[Server],
        judge: &Judge,
    ) -> Result<(), Failure> {
        let world = &self.stage.world;
        if let Some(entry) = judge.ledger.as_ref().map(|ledger| ledger.newest()) {
            let (sits_in, sitting) = (entry.next_edition, entry.council(world));
            let is_idle = sits_in == world.edition().id();
            let is_awaited = |id: &ServerId| {
                sitting.seat_of(*id).is_none() && may_never_come(&servers[id.index()])
            };
            require!(
                is_idle || world.edition().council().servers().iter().any(is_awaited),
                "the council still sits in edition {sits_in}"
            );
            if std::mem::replace(&mut self.council_waits, !is_idle)
                && is_idle
                && self.drafted.is_some()
            {
                self.council_freed = Some((now, sits_in));
            }
            require!(!is_idle || self.drafted.is_none(), "the council has not enacted a bill");
        }
        Ok(())
    }

    /// Fails unless each region has adopted that edition, or has its terms and waits for a newcomer that is
    /// dead or lies.
    fn check_adopted(
        &self,
        edition: EditionId,
        servers: &[Server],
        judge: &Judge,
    ) -> Result<(), Failure> {
        let world = &self.stage.world;
        let adopted_by =
            |region| judge.chronicle.head(region).map_or(EditionId::FIRST, |it| it.header.edition);
        for region in world.region_ids().filter(|it| adopted_by(*it) < edition) {
            let adopted = adopted_by(region);
            // It waits for the regions that are to share its chain, of which it is one.
            let is_awaited = |it: &RegionId| {
                adopted_by(*it) <= adopted && self.may_wait(*it, adopted_by(*it), servers)
            };
            let next = world.edition_named(adopted.next());
            require!(
                next.is_none_or(|next| next.siblings(region).iter().any(is_awaited)),
                "region {region} has adopted only edition {adopted}"
            );
            let terms = judge.chronicle.head(region).map_or(adopted, |it| it.header.terms());
            let both = world.edition_named(terms).zip(world.edition_named(edition));
            require!(
                terms >= edition || both.is_some_and(|(own, due)| due.has_terms_of(own, region)),
                "region {region} waits with the terms of edition {terms}"
            );
        }
        Ok(())
    }

    fn may_wait(&self, region: RegionId, adopted: EditionId, servers: &[Server]) -> bool {
        let next = self.stage.world.amendments_after(adopted).take(1);
        let mut clauses = next.flat_map(|enacted| &enacted.bill.amendment.clauses);
        let edition = self.stage.world.edition_named(adopted);
        let siblings = edition.map(|it| it.siblings(region)).unwrap_or_default();
        !self.stage.is_impatient
            && clauses.any(|clause| match *clause {
                Clause::Reseat { region: of, server, .. } if siblings.contains(&of) => {
                    may_never_come(&servers[server.index()])
                }
                _ => false,
            })
    }
}

fn may_never_come(newcomer: &Server) -> bool {
    newcomer.repute.has_lied || newcomer.resumes == Moment::NEVER
}

fn count_chains(world: &World) -> usize {
    world.region_ids().filter(|region| world.edition().siblings(*region)[0] == *region).count()
}

/// Whether the newest roster has committed, and each of its members has passed the change or is a
/// fault anyway.
fn is_whole(edition: &Edition, region: RegionId, servers: &[Server], judge: &Judge) -> bool {
    let since = edition.roster_since(region);
    let has_passed = |id: &ServerId| {
        let server = &servers[id.index()];
        let replicas = server.honest_node().into_iter().flat_map(|node| node.status().replicas);
        let mut ours = replicas.filter(|replica| replica.region == region);
        server.repute.has_lied || ours.any(|it| it.edition >= since && it.standing.votes())
    };
    judge.chronicle.head(region).is_some_and(|head| head.header.edition >= since)
        && edition.group(region).iter().all(has_passed)
}
