//! A server's metrics and health. Once a second the server's thread leaves a copy of its status
//! here, without ever waiting for the lock. As it works, it also adds to some counters. All else
//! happens on another thread, and only when someone asks.

pub mod http;
mod metered_disk;
mod meters;
mod metrics;
mod reading;

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use anyhow::Result;
use baton_console::CrowdWatch;
use baton_gateway::Detail;
use baton_protocol::*;
use baton_server::{Disk, Job, Machine, Node, ServerError};
use baton_transport::{Endpoint, now};
use http::Page;
use meters::Meters;
use reading::Reading;

const READ_EVERY: Duration = Duration::from_secs(1);
/// Longer than a busy server takes to miss its mates.
const CONFIRM_TIME: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Monitor {
    world: Arc<World>,
    server: ServerId,
    board: Arc<Mutex<Board>>,
    meters: Meters,
}

/// What the two threads leave for each other.
#[derive(Clone, Default)]
struct Board {
    /// `None` until the server has read its disk.
    newest: Option<Arc<Reading>>,
    /// When `/healthz` was asked. The server's thread clears this, and leaves a new reading, once it has
    /// heard its groups since then.
    asked: Option<Moment>,
}

impl Monitor {
    pub fn new(world: Arc<World>, server: ServerId) -> Self {
        Self { world, server, board: Arc::default(), meters: Meters::new() }
    }

    /// Returns the address that it got, which matters if the port was 0.
    pub fn listen(&self, address: SocketAddr) -> Result<SocketAddr> {
        let monitor = self.clone();
        http::listen(address, move |path| monitor.page(path))
    }

    pub fn watch_disk(&self, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        self.meters.around(disk)
    }

    pub fn watch(self, mut node: Node, endpoint: &mut Endpoint) -> impl Machine + use<> {
        let (mut count, mut crowds) = (self.meters.for_crossings(), CrowdWatch::default());
        node.count_crossings_with(move |crossings| {
            crowds.on_crossings(crossings.count);
            count(crossings);
        });
        endpoint.count_bytes_with(self.meters.for_links(self.world.clone()));
        Watched { node, monitor: self, next_reading: Moment(0) }
    }

    /// Blocks until a reading shows a replica that votes.
    pub fn await_voting(&self) {
        let votes = |it: &Reading| it.status.replicas.iter().any(|it| it.standing.votes());
        while !self.board().newest.as_deref().is_some_and(votes) {
            thread::sleep(READ_EVERY / 4);
        }
    }

    fn page(&self, path: &str) -> Page {
        match path {
            "/healthz" => match self.confirm_health().map(|it| it.phase(&self.world)) {
                Ok(Some(phase)) if !phase.is_running() => {
                    Page::plain("200 OK", &format!("ok\nthe world is {phase}"))
                }
                Ok(_) => Page::plain("200 OK", "ok"),
                Err(troubles) => Page::plain("503 Service Unavailable", &troubles.join("\n")),
            },
            "/metrics" => self.metrics(Detail::Summary),
            "/metrics/all" => self.metrics(Detail::All),
            _ => Page::plain("404 Not Found", "there are /metrics, /metrics/all and /healthz"),
        }
    }

    fn metrics(&self, detail: Detail) -> Page {
        let reading = self.board().newest.clone();
        let is_healthy = self.if_healthy(reading.clone()).is_ok();
        let registry =
            metrics::gather(&self.world, self.server, &self.meters, reading.as_deref(), is_healthy);
        Page::in_detail(&registry, detail)
    }

    /// A reading may be a second old, and a cut that leaves the connections open takes another to show.
    /// So if all seems well, this waits until the server has heard its groups again, or has a trouble.
    fn confirm_health(&self) -> Result<Arc<Reading>, Vec<String>> {
        let asked = now().steady;
        self.board().asked = Some(asked);
        let health = loop {
            let Board { newest, asked: unanswered } = self.board().clone();
            match self.if_healthy(newest) {
                Ok(_) if unanswered.is_some() => thread::sleep(GLANCE),
                settled => break settled,
            }
            if now().steady >= asked + CONFIRM_TIME {
                break Err(vec![format!("it has not heard its groups for {CONFIRM_TIME:?}")]);
            }
        };
        self.board().asked = None;
        health
    }

    fn if_healthy(&self, reading: Option<Arc<Reading>>) -> Result<Arc<Reading>, Vec<String>> {
        let reading = reading.ok_or_else(|| vec!["it is reading its disk".into()])?;
        let troubles = reading.troubles(&self.world, now().steady);
        if troubles.is_empty() { Ok(reading) } else { Err(troubles) }
    }

    fn board(&self) -> MutexGuard<'_, Board> {
        self.board.lock().expect("nothing panics while holding the lock")
    }
}

struct Watched {
    node: Node,
    monitor: Monitor,
    next_reading: Moment,
}

impl Machine for Watched {
    fn peers(&self) -> Vec<ServerId> {
        self.node.peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        self.node.handle(now, event, out);
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let next_step = self.node.step(now, out)?;
        let Ok(mut board) = self.monitor.board.try_lock() else { return Ok(next_step) };
        let is_answer = board.asked.take_if(|it| self.node.has_heard_quorums_since(*it)).is_some();
        if is_answer || now.steady >= self.next_reading {
            let (status, paths) = (self.node.status(), self.node.paths().clone());
            let (clock, quota_use) = (self.node.clock().clone(), self.node.quota_use());
            let groups_us = self.node.groups_time(now.steady).unwrap_or(now.unix_us);
            let is_standing_by = self.node.is_standing_by(now.steady);
            board.newest = Some(Arc::new(Reading {
                taken: now,
                groups_us,
                status,
                is_standing_by,
                clock,
                paths,
                quota_use,
            }));
            self.next_reading = now.steady + READ_EVERY;
        }
        Ok(next_step)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}
