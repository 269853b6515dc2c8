//! Telling the servers that a recording has ended for good. A place is told again each second, but
//! nothing comes after the end, so that must be seen to arrive.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::*;

use crate::{connection::Connection, servers::Servers};

/// A server logs a place at its next heartbeat, and an idle one flushes at the one after.
const LOGGED_WITHIN: Duration = Duration::from_millis(500);

/// See [`Session::tell_ended`](crate::Session::tell_ended).
pub struct Farewell {
    recordings: Vec<u64>,
    servers: BTreeMap<ServerId, (Connection, Stage)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Sent(Moment),
    Read { logged_by: Moment },
    Logged,
}

impl Farewell {
    /// Takes every id that the servers may know the recording by.
    pub fn new(recordings: Vec<u64>) -> Self {
        Self { recordings, servers: BTreeMap::new() }
    }

    /// Whether at most f of the region's servers may still have the place. So few can neither warn of
    /// it nor pass it on.
    pub fn is_heard_in(&self, world: &World, region: RegionId) -> bool {
        let is_unaware =
            |id: &&ServerId| self.servers.get(id).is_none_or(|it| it.1 != Stage::Logged);
        world.edition().group(region).iter().filter(is_unaware).count() <= world.f()
    }

    pub(crate) fn step(&mut self, now: Now, servers: &mut Servers) {
        for server in servers.world().clone().edition().active_servers() {
            servers.want(now, server);
            let Some(connection) = servers.connection(server) else { continue };
            let stage = match self.servers.get(&server).filter(|it| it.0 == connection) {
                None => {
                    for &recording in &self.recordings {
                        let place = RecorderPlace { recording, ticks: BTreeMap::new() };
                        servers.send(server, &Request::Recorded(place));
                    }
                    Stage::Sent(now.steady)
                }
                Some(&(_, Stage::Sent(at))) if servers.has_read(now, server, at) => {
                    Stage::Read { logged_by: now.steady + LOGGED_WITHIN }
                }
                Some(&(_, Stage::Read { logged_by })) if now.steady > logged_by => Stage::Logged,
                Some(&(_, stage)) => stage,
            };
            self.servers.insert(server, (connection, stage));
        }
    }
}
