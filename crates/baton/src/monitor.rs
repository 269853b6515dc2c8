//! A server's metrics and health. Once a second the server's thread leaves a copy of its status
//! here, without ever waiting for the lock. All else happens on another thread, and only when
//! someone asks.

mod http;
mod metrics;
mod reading;

use std::{
    net::{SocketAddr, TcpListener},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use baton_protocol::*;
use baton_server::{Job, Machine, Node, ServerError};
use baton_transport::now;
use http::Page;
use reading::Reading;

const READ_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Monitor {
    world: Arc<World>,
    server: ServerId,
    /// `None` until the server has read its disk.
    newest: Arc<Mutex<Option<Arc<Reading>>>>,
}

impl Monitor {
    pub fn new(world: Arc<World>, server: ServerId) -> Self {
        Self { world, server, newest: Arc::default() }
    }

    /// Returns the address that it got, which matters if the port was 0.
    pub fn listen(&self, address: SocketAddr) -> Result<SocketAddr> {
        let problem = || format!("cannot serve metrics on {address}");
        let listener = TcpListener::bind(address).with_context(problem)?;
        let (address, monitor) = (listener.local_addr()?, self.clone());
        let serve = move || http::serve(&listener, |path| monitor.page(path));
        thread::Builder::new().name("metrics".into()).spawn(serve)?;
        Ok(address)
    }

    pub fn watch(self, node: Node) -> impl Machine {
        Watched { node, monitor: self, next_reading: Moment(0) }
    }

    fn page(&self, path: &str) -> Page {
        let reading = self.newest.lock().expect("nothing panics while holding the lock").clone();
        let troubles = match &reading {
            Some(reading) => reading.troubles(&self.world, now().steady),
            None => vec!["it is reading its disk".into()],
        };
        match path {
            "/healthz" if troubles.is_empty() => {
                let phase = reading.map(|it| it.phase(&self.world)).filter(|it| !it.is_running());
                Page::plain(
                    "200 OK",
                    &phase.map_or("ok".into(), |it| format!("ok\nthe world is {it}")),
                )
            }
            "/healthz" => Page::plain("503 Service Unavailable", &troubles.join("\n")),
            "/metrics" => {
                metrics::page(&self.world, self.server, reading.as_deref(), troubles.is_empty())
            }
            _ => Page::plain("404 Not Found", "there are /metrics and /healthz"),
        }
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
        if now.steady >= self.next_reading
            && let Ok(mut newest) = self.monitor.newest.try_lock()
        {
            let (status, paths) = (self.node.status(), self.node.paths().clone());
            *newest = Some(Arc::new(Reading {
                taken: now,
                status,
                clock: self.node.clock().clone(),
                paths,
            }));
            self.next_reading = now.steady + READ_EVERY;
        }
        Ok(next_step)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.node.take_job()
    }
}
