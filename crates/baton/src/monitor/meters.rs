//! The counters and histograms that a server adds to as it works. Their labels come from the world
//! file and from fixed lists, so nobody can make more of them.

use std::{collections::BTreeMap, sync::Arc};

use baton_group::{CrossingStep, CrossingTimes, Crossings};
use baton_protocol::{Class, Link, RegionId, World};
use baton_server::Disk;
use baton_transport::{Direction, Meter};
use prometheus::{
    Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, core::Collector,
};

use super::metered_disk::{FileMeters, MeteredDisk};
use crate::view::agency_name;

const VALID: &str = "the names are our own";

/// At 20 ticks a second, times bunch just above each multiple of 50 ms.
const CROSSING_SECONDS: [f64; 15] =
    [0.01, 0.025, 0.05, 0.06, 0.075, 0.1, 0.11, 0.125, 0.15, 0.2, 0.3, 0.5, 1.0, 3.0, 10.0];
const SYNC_SECONDS: [f64; 10] = [0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5];

#[derive(Clone)]
pub struct Meters {
    crossings: IntCounterVec,
    handoffs: Histogram,
    transfers: Histogram,
    link_bytes: IntCounterVec,
    written_bytes: IntCounterVec,
    syncs: HistogramVec,
}

impl Meters {
    pub fn new() -> Self {
        let counter = |name: &str, help: &str, labels: &[&str]| {
            IntCounterVec::new(Opts::new(name, help), labels).expect(VALID)
        };
        let crossing_time = |name: &str, from: &str| {
            let help = format!(
                "From the tick {from} until this server commits its arrival. It leaves out pauses, \
                 time held at the border, and blocks that the server caught up on"
            );
            let options = HistogramOpts::new(name, help).buckets(CROSSING_SECONDS.into());
            Histogram::with_opts(options).expect(VALID)
        };
        let syncs = HistogramOpts::new("sync_seconds", "Syncs of files. Votes wait for the log's");
        Self {
            crossings: counter(
                "crossings_total",
                "Crossings that the region has released, accepted or refused",
                &["region", "step"],
            ),
            handoffs: crossing_time("handoff_seconds", "in which a released entity is to cross"),
            transfers: crossing_time("transfer_seconds", "of an entity's release"),
            link_bytes: counter(
                "link_bytes_total",
                "Bytes to and from each agency, with TLS and without TCP's headers",
                &["peer_agency", "traffic", "direction"],
            ),
            written_bytes: counter("written_bytes_total", "Bytes written to files", &["file"]),
            syncs: HistogramVec::new(syncs.buckets(SYNC_SECONDS.into()), &["file"]).expect(VALID),
        }
    }

    pub fn collectors(&self) -> [Box<dyn Collector>; 6] {
        let Self { crossings, handoffs, transfers, link_bytes, written_bytes, syncs } =
            self.clone();
        [
            Box::new(crossings),
            Box::new(handoffs),
            Box::new(transfers),
            Box::new(link_bytes),
            Box::new(written_bytes),
            Box::new(syncs),
        ]
    }

    /// Has a region's counts listed from zero, or Prometheus would miss their first rise.
    pub fn list_region(&self, region: RegionId) -> [IntCounter; 3] {
        let region = region.to_string();
        ["released", "accepted", "refused"]
            .map(|step| self.crossings.with_label_values(&[&region, step]))
    }

    pub fn for_crossings(&self) -> impl FnMut(Crossings) + Send + 'static {
        let (meters, mut counters) = (self.clone(), BTreeMap::new());
        let (handoffs, transfers) = (self.handoffs.local(), self.transfers.local());
        move |Crossings { region, step, count }| {
            let [released, accepted, refused] =
                counters.entry(region).or_insert_with(|| meters.list_region(region));
            let counter = match step {
                CrossingStep::Released => released,
                CrossingStep::Awaited => return,
                CrossingStep::Accepted(_) => accepted,
                CrossingStep::Refused => refused,
            };
            counter.inc_by(count as u64);
            if let CrossingStep::Accepted(Some(CrossingTimes { handoff, transfer })) = step {
                for (histogram, time) in [(&handoffs, handoff), (&transfers, transfer)] {
                    let seconds = time.as_secs_f64();
                    (0..count).for_each(|_| histogram.observe(seconds));
                    histogram.flush();
                }
            }
        }
    }

    pub fn for_links(&self, world: Arc<World>) -> Meter {
        // By agency, traffic and direction. It is called for every packet.
        let (all, mut counters) = (self.link_bytes.clone(), Vec::<[[Option<_>; 2]; 3]>::new());
        Box::new(move |link, class, direction, bytes| {
            let (agency, traffic) = match (link, class) {
                (Link::Server(it), Class::Votes) => (world.edition().agency_of(it), 0),
                (Link::Server(it), Class::Bulk) => (world.edition().agency_of(it), 1),
                (Link::Client { agency, .. }, _) => (agency, 2),
            };
            let direction = usize::from(direction == Direction::Sent);
            counters.resize_with(counters.len().max(agency.index() + 1), Default::default);
            let counter = counters[agency.index()][traffic][direction].get_or_insert_with(|| {
                let (traffic, direction) =
                    (["votes", "bulk", "clients"][traffic], ["received", "sent"][direction]);
                all.with_label_values(&[&agency_name(&world, agency), traffic, direction])
            });
            counter.inc_by(bytes as u64);
        })
    }

    pub fn around(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        let [log, other] = ["log", "other"].map(|file| FileMeters {
            written_bytes: self.written_bytes.with_label_values(&[file]),
            syncs: self.syncs.with_label_values(&[file]),
        });
        Arc::new(MeteredDisk { disk, log, other })
    }
}
