//! A recorder's Prometheus metrics. `deploy/alerts.yml` depends on these names.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::Result;
use prometheus::{Gauge, IntCounter, Registry, core::Collector};

use crate::monitor::http::{self, Page};

const VALID: &str = "the names are our own";

#[derive(Clone)]
pub struct Metrics {
    registry: Registry,
    pub regions: Gauge,
    pub tick: Gauge,
    pub lag_seconds: Gauge,
    pub syncs: IntCounter,
    pub checkpoints: IntCounter,
    pub gaps: IntCounter,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new_custom(Some("baton_recorder".into()), None).expect(VALID);
        let gauge = |name, help| register(&registry, Gauge::new(name, help));
        let counter = |name, help| register(&registry, IntCounter::new(name, help));
        Self {
            regions: gauge("regions", "How many regions it records"),
            tick: gauge("tick", "The last tick that is on the disk for all of them"),
            lag_seconds: gauge(
                "lag_seconds",
                "The exercise time from then to the tick that is due",
            ),
            syncs: counter("syncs_total", "How often it has saved what it had"),
            checkpoints: counter("checkpoints_total", "Checkpoints that it has kept along the way"),
            gaps: counter("gaps_total", "How often the servers had dropped a region's next ticks"),
            registry,
        }
    }

    /// Returns the address that it got.
    pub fn listen(&self, address: SocketAddr, folder: PathBuf) -> Result<SocketAddr> {
        let registry = self.registry.clone();
        let free_bytes = register(&registry, Gauge::new("free_bytes", "The room left on its disk"));
        http::listen(address, move |path| match path {
            "/metrics" => {
                let free = rustix::fs::statvfs(&folder).map_or(0, |it| it.f_bavail * it.f_frsize);
                free_bytes.set(free as f64);
                Page::of_metrics(&registry)
            }
            _ => Page::plain("404 Not Found", "there is only /metrics"),
        })
    }
}

fn register<T: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<T>,
) -> T {
    metric.and_then(|it| registry.register(Box::new(it.clone())).map(|()| it)).expect(VALID)
}
