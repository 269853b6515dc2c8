//! A client that sends part of one feed's position reports on schedule, whether or not answers come.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use baton_client::{KeyRow, News, Statement, Ticket};
use baton_protocol::{AgencyId, Entity, RegionId, Tick};
use baton_transport::now;

use super::{
    Tally, ThreadContext,
    station::{GLANCE, Station},
};
use crate::{report::ReportCounts, scenario::millimetres, traffic::Outside};

/// Long enough for a report to outlast a fault. One that takes longer has failed.
const PATIENCE: Duration = Duration::from_secs(60);

struct Feeder<'a> {
    context: &'a ThreadContext,
    station: Station,
    tolerance_mm: u32,
    /// The unanswered batches, each with its agency and whether it is of the timed part.
    open: BTreeMap<Ticket, (AgencyId, bool)>,
    counts: ReportCounts,
}

/// It reports the members that start in `homes`, wherever they go.
pub(super) fn run(context: &ThreadContext, feed: usize, homes: &[RegionId]) -> Result<Tally> {
    let (stage, outside) = (context.stage(), Outside::new(context.stage(), feed));
    let mut feeder = Feeder {
        context,
        station: Station::commander(stage, outside.host())?,
        tolerance_mm: millimetres(stage.scenario.feeds[feed].tolerance_m) as u32,
        open: BTreeMap::new(),
        counts: ReportCounts::default(),
    };
    let members = Vec::from_iter(outside.members_from(homes));
    let mut movers = Vec::from_iter(members.iter().map(|it| (it.key(), outside.mover(*it))));
    feeder.station.session.confirm_time(now(), homes, PATIENCE)?;
    let (mut timetable, mut is_busy) = (outside.timetable(&members).peekable(), true);
    while context.is_open() {
        let time = feeder.station.session.time(now());
        let is_ready = time.is_confirmed() && time.check_running().is_ok();
        let mut due = BTreeMap::<_, Vec<_>>::new();
        while let Some((tick, place)) =
            timetable.next_if(|(tick, _)| is_ready && *tick <= time.tick)
        {
            let (key, mover) = &mut movers[place];
            let (report, Entity { kind, agency, attributes, .. }) = (mover.at(tick), &mover.entity);
            let statement = Statement::Position {
                report,
                kind: *kind,
                attributes: attributes.clone(),
                label: Default::default(),
            };
            due.entry((tick, *agency)).or_default().push(KeyRow { key: key.clone(), statement });
        }
        due.into_iter().for_each(|((tick, agency), rows)| feeder.offer(tick, agency, rows));
        let wait_us = stage.clock.schedule.due_us(time.tick.next()).saturating_sub(time.unix_us);
        feeder.station.turn(Duration::from_micros(wait_us.max(0) as u64).min(GLANCE));
        feeder.take_answers();
        feeder.open.retain(|_, (agency, _)| stage.world.edition().is_member(*agency));
        if is_busy && timetable.peek().is_none() && feeder.open.is_empty() {
            is_busy = false;
            context.shared.busy_commanders.fetch_sub(1, Relaxed);
        }
    }
    Ok(Tally::of_feeder(feeder.counts))
}

impl Feeder<'_> {
    /// A report counts as failed until it is answered otherwise.
    fn offer(&mut self, tick: Tick, agency: AgencyId, rows: Vec<KeyRow>) {
        let stage = self.context.stage();
        if stage.has_left(agency, stage.clock.schedule.due_us(tick)) {
            return;
        }
        let is_timed = stage.timed().holds(stage.clock.schedule.due_us(tick));
        let count = if is_timed { rows.len() as u64 } else { 0 };
        self.counts += ReportCounts { offered: count, failed: count, ..ReportCounts::default() };
        match self.station.session.report(now(), agency, rows, self.tolerance_mm, PATIENCE) {
            Ok(ticket) => _ = self.open.insert(ticket, (agency, is_timed)),
            Err(why) => tracing::debug!(%why, %tick, "a batch of reports is refused"),
        }
    }

    fn take_answers(&mut self) {
        while let Some(update) = self.station.session.next_update() {
            let News::Reported(ticket, tally) = update.news else { continue };
            self.context.shared.answers.fetch_add(1, Relaxed);
            if let Some((_, true)) = self.open.remove(&ticket) {
                self.counts.applied += tally.applied as u64;
                self.counts.left_out += tally.left_out as u64;
                self.counts.superseded += tally.superseded as u64;
                self.counts.failed -= (tally.applied + tally.left_out + tally.superseded) as u64;
            }
        }
    }
}
