//! Asks for what servers serve besides blocks (checkpoints, snapshots and evidence), for the audit
//! to hold against its replay. Large samples wait until nothing is being timed.

use std::time::Duration;

use anyhow::Result;
use baton_audit::Entry;
use baton_client::{Listed, News, Ticket};
use baton_protocol::{RegionId, Tick};
use baton_transport::now;

use super::{
    ThreadContext,
    station::{GLANCE, Station},
};
use crate::scenario::Harm;

/// How long any one sample may take. A region may be down, and that is not the sampler's to judge.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);
const SAMPLE_GAP: Duration = Duration::from_secs(10);
/// Evidence is asked for more often while there are liars, in case its holders are restarted.
const EVIDENCE_GAP: Duration = Duration::from_secs(2);
/// The last samples take in regions until they have this many entities.
const FINALE_ENTITIES: u64 = 100_000;

struct Sampler<'a> {
    context: &'a ThreadContext,
    station: Station,
}

pub(super) fn run(context: &ThreadContext) -> Result<()> {
    let stage = context.stage();
    let mut sampler =
        Sampler { context, station: Station::reader(stage, stage.peaceful_agency(0), None)? };
    let mut by_size: Vec<_> = stage.world.region_ids().collect();
    by_size.sort_by_key(|region| stage.census.head_count(*region));
    let (smallest, middling) = (by_size[0], by_size[by_size.len() / 2]);
    let lies = stage.scenario.faults.iter().any(|fault| fault.harm == Harm::Lie);

    let warm_up = stage.scenario.timed().start;
    if sampler.idle_until(warm_up / 2) && !warm_up.is_zero() {
        sampler.snapshot(&[middling], None)?;
    }
    let (mut next, mut next_sample) = (warm_up, warm_up + SAMPLE_GAP);
    loop {
        next += if lies { EVIDENCE_GAP } else { SAMPLE_GAP };
        if !sampler.idle_until(next) {
            break;
        }
        sampler.evidence()?;
        if next >= next_sample {
            next_sample += SAMPLE_GAP;
            sampler.checkpoint(smallest)?;
            sampler.snapshot(&[smallest], None)?;
        }
    }
    context.shared.finale.get().map_or(Ok(()), |tick| sampler.finale(middling, *tick))
}

impl Sampler<'_> {
    /// Returns false, at once, when the run is over.
    fn idle_until(&mut self, elapsed: Duration) -> bool {
        while self.context.is_open() && self.context.shared.finale.get().is_none() {
            if now().unix_us >= self.context.stage().unix_us(elapsed) {
                return true;
            }
            self.station.turn(GLANCE);
        }
        false
    }

    /// Regions that touch, so that the snapshot has crossings in flight to settle by H6.
    fn finale(&mut self, centre: RegionId, tick: Tick) -> Result<()> {
        let stage = self.context.stage();
        let mut regions = vec![centre];
        for neighbour in stage.world.neighbours(centre) {
            let entities = regions.iter().map(|r| u64::from(stage.census.head_count(*r)));
            if entities.sum::<u64>() < FINALE_ENTITIES {
                regions.push(*neighbour);
            }
        }
        self.evidence()?;
        self.snapshot(&regions, Some(tick))?;
        regions.into_iter().try_for_each(|region| self.checkpoint(region))
    }

    fn snapshot(&mut self, regions: &[RegionId], tick: Option<Tick>) -> Result<()> {
        let ticket = self.station.session.snapshot(now(), regions, tick, PATIENCE)?;
        self.collect(ticket);
        Ok(())
    }

    fn checkpoint(&mut self, region: RegionId) -> Result<()> {
        let ticket = self.station.session.checkpoint(now(), region, Tick::NEVER, PATIENCE)?;
        self.collect(ticket);
        Ok(())
    }

    fn evidence(&mut self) -> Result<()> {
        let servers: Vec<_> = self.station.session.world().edition().active_servers().collect();
        let ticket = self.station.session.status(now(), &servers, EVIDENCE_GAP)?;
        self.collect(ticket);
        Ok(())
    }

    fn collect(&mut self, ticket: Ticket) {
        if let Some(news) = self.station.outcome(ticket, self.context) {
            record(self.context, news);
        }
    }
}

/// Gives the audit a sample, if this news is one.
pub(super) fn record(context: &ThreadContext, news: News) {
    match news {
        News::Snapshot(_, snapshot) => {
            let entities = |listed: Vec<Listed>| listed.into_iter().map(|l| l.entity).collect();
            let regions = snapshot.regions.into_iter().map(|(r, listed)| (r, entities(listed)));
            context.record(Entry::Snapshot { tick: snapshot.tick, regions: regions.collect() });
        }
        News::Checkpoint(_, checkpoint) => {
            // One with no proof is genesis, which the world file vouches for.
            if let Some(proof) = checkpoint.proof().cloned() {
                context
                    .record(Entry::Checkpoint { proof, bytes: checkpoint.bytes().to_vec().into() });
            }
        }
        News::Status(_, reports) => {
            let reports = reports.into_iter().filter_map(|(_, report)| report);
            for conviction in reports.flat_map(|report| report.convictions) {
                context.record(Entry::Evidence(conviction.evidence));
            }
        }
        News::Fork(proof) => context.record(Entry::Evidence(proof)),
        _ => {}
    }
}
