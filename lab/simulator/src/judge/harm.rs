//! What f liars may not do to the others, whatever they say. The rest of the judge asks for safety, and for
//! health after the healing. This also asks for progress all along, where the liars are the only fault.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::*;

use super::{Failure, Judge, require};
use crate::{dice::ms, server::Server, stage::Stage};

/// The longest that a region may commit nothing while a tick is due.
const STANDSTILL_MAX: Duration = ms(5_000);
/// The longest that a signed motion, or a change of seats whose newcomers are honest, may wait.
const DECISION_MAX: Duration = ms(10_000);
/// These are what `docs/limits.md` allows one agency. Of a server's work only its hashing is counted here.
const WORK: Share = Share { per_thousand: 900, burst: Work::micros(500_000) };
const HELD_BYTES: usize = 120 << 20;
const HELD_BYTES_FOR_A_REPLICA: usize = 4 << 20;
/// Each reason for blocks without ticks gets a burst, which is longer on a chain of many regions. Then they
/// come one at a time. `docs/limits.md` gives their sum for a day.
const BURST: u32 = 12;
const BURST_FOR_A_REGION: u32 = 4;
const BETWEEN_BLOCKS: Duration = ms(60_000);

pub struct HarmWatch {
    stage: Arc<Stage>,
    is_calm: bool,
    work: BTreeMap<ServerId, TokenBucket>,
    /// Each honest replica's tick, with its height and edition and the time when it was first seen there.
    rests: BTreeMap<(ServerId, RegionId), (Tick, Height, EditionId, Moment)>,
    /// When clients were first seen to have each region at its present tick.
    shown: BTreeMap<RegionId, (Tick, Moment)>,
    /// When each motion was first seen to be signed, and each edition to be enacted.
    motions: BTreeMap<u64, Moment>,
    editions: BTreeMap<EditionId, Moment>,
}

impl HarmWatch {
    pub fn new(stage: Arc<Stage>, is_calm: bool) -> Self {
        let (work, rests, shown, motions, editions) = Default::default();
        Self { stage, is_calm, work, rests, shown, motions, editions }
    }

    pub fn on_turn(&mut self, now: Moment, server: &Server, hashed: Work) -> Result<(), Failure> {
        let bucket = self.work.entry(server.id).or_insert(TokenBucket::new(WORK));
        bucket.charge(now, hashed);
        let id = server.id;
        require!(server.repute.has_lied || bucket.allows(now), "server {id} is kept too busy");
        Ok(())
    }

    pub fn inspect(
        &mut self,
        now: Moment,
        servers: &[Server],
        judge: &Judge,
    ) -> Result<(), Failure> {
        let liars = servers.iter().filter(|it| it.repute.has_lied).count();
        let honest = servers.iter().filter(|it| !it.repute.has_lied);
        for node in honest.filter_map(Server::honest_node) {
            let ServerStatus { server, replicas, .. } = node.status();
            let held = node.held_bytes() + node.early_bytes();
            let most = liars * (HELD_BYTES + replicas.len() * HELD_BYTES_FOR_A_REPLICA);
            require!(held <= most, "server {server} holds {held} bytes, which is over the share");
            replicas.iter().try_for_each(|it| self.check_pace(now, server, it, servers))?;
        }
        let Some(ledger) = &judge.ledger else { return Ok(()) };
        for Offence { server, kind, .. } in
            ledger.newest().annex.convictions.standing(&self.stage.world)
        {
            let is_just = servers[server.index()].repute.may_be_convicted();
            require!(is_just, "the council convicts honest server {server} of {}", kind.name());
        }
        if !self.is_calm {
            return Ok(());
        }
        ledger.check_renewed(now)?;
        let next = ledger.newest().motions + 1;
        if ledger.has_signed(next) {
            let signed = *self.motions.entry(next).or_insert(now);
            require!(now - signed <= DECISION_MAX, "the council does not decide motion {next}");
        }
        self.check_ticking(now, judge)?;
        self.check_adopted(now, servers)
    }

    /// History is trimmed by ticks, so nothing else bounds a disk in a pause.
    fn check_pace(
        &mut self,
        now: Moment,
        server: ServerId,
        &ReplicaStatus { region, tick, height, edition, standing, .. }: &ReplicaStatus,
        servers: &[Server],
    ) -> Result<(), Failure> {
        let here = (tick, height, edition, now);
        let rest = self.rests.entry((server, region)).or_insert(here);
        if rest.0 != tick || !standing.votes() {
            *rest = here;
        }
        let (world, (_, first_height, first_edition, since)) = (&self.stage.world, *rest);
        let group = world.edition_named(edition).map_or(&[][..], |it| it.group(region));
        let may_ask = |id: &&ServerId| !self.is_calm || servers[id.index()].repute.has_lied;
        // An edition's own reasons are its adoption, its closing, and the rejoining of its newcomers.
        let editions = 1 + edition.index().saturating_sub(first_edition.index());
        let amended = usize::from(world.edition().id() > EditionId::FIRST) * (2 + world.f());
        let reasons = editions * (group.iter().filter(may_ask).count() + amended);
        let regions = world.edition().siblings(region).len() as u32;
        let most = (1 + reasons as u32) * (BURST + BURST_FOR_A_REGION * regions)
            + (now - since).div_duration_f32(BETWEEN_BLOCKS) as u32;
        let blocks = height.0.saturating_sub(first_height.0);
        require!(
            blocks <= most,
            "server {server} has {blocks} blocks without ticks of region {region}, where {most} are allowed"
        );
        Ok(())
    }

    fn check_ticking(&mut self, now: Moment, judge: &Judge) -> Result<(), Failure> {
        for region in self.stage.world.region_ids() {
            let tick = judge.chronicle.tick(region);
            let shown = self.shown.entry(region).or_insert((tick, now));
            if shown.0 != tick {
                *shown = (tick, now);
            }
            let stood = now - shown.1.max(judge.clock.due(tick.next()));
            require!(stood <= STANDSTILL_MAX, "sound region {region} stands at tick {tick}");
        }
        Ok(())
    }

    /// Clients are shown no block in a pause, so this asks the replicas.
    fn check_adopted(&mut self, now: Moment, servers: &[Server]) -> Result<(), Failure> {
        let (world, newest) = (&self.stage.world, self.stage.world.edition());
        self.editions.entry(newest.id()).or_insert(now);
        let newcomers = servers.iter().skip(self.stage.charter.edition().servers().len());
        let moves_liar = |it: &Arc<Enacted>| {
            let seats_liar = |clause: &Clause| matches!(clause, Clause::Reseat { server, .. } if servers[server.index()].repute.has_lied);
            it.bill.amendment.clauses.iter().any(seats_liar)
        };
        if newcomers.clone().any(|it| it.repute.has_lied)
            || world.amendments_after(EditionId::FIRST).any(moves_liar)
        {
            return Ok(());
        }
        let old = self.editions.iter().rfind(|(_, since)| now - **since > DECISION_MAX);
        let Some((&due, _)) = old else { return Ok(()) };
        let honest = servers.iter().filter(|it| it.is_in_service()).filter_map(Server::honest_node);
        let replicas = Vec::from_iter(honest.flat_map(|it| it.status().replicas));
        for region in world.region_ids() {
            let has_adopted = replicas.iter().any(|it| it.region == region && it.edition >= due);
            require!(has_adopted, "sound region {region} does not adopt edition {due}");
        }
        Ok(())
    }
}
