//! One replica that is being subscribed to.
//!
//! What a replica has sent cannot be called back, and is asked for again if the replica is left. So a
//! backlog is asked for a window at a time, whose size follows the [`Pace`].

use std::mem;

use baton_protocol::*;

use super::{pace::Pace, streams::Streams};
use crate::{connection::Connection, servers::Servers};

/// What a region's readers need between them.
#[derive(Clone, Copy)]
pub(super) struct Needs {
    pub is_whole: bool,
    /// For now, none wants a later tick.
    pub last: Tick,
}

/// See [`Request::Window`].
struct Window {
    /// The tick that the replica sends next.
    next: Tick,
    /// How many blocks have come, and how many the replica has been told that it may send.
    heard: u32,
    allowed: u32,
    heard_at: Option<Moment>,
}

pub(super) struct Source {
    pub server: ServerId,
    region: RegionId,
    asked: Option<Connection>,
    /// Whether that was for whole blocks.
    is_whole: bool,
    last: Tick,
    /// Set while it is asked for only the block that holds this tick.
    awaited: Option<Tick>,
    /// Set if it is asked for a backlog.
    window: Option<Window>,
    pace: Pace,
}

impl Source {
    pub fn open(server: ServerId, region: RegionId, servers: &mut Servers) -> Self {
        servers.add_load(server, 1);
        let (asked, awaited, window, pace) = Default::default();
        Self { server, region, asked, is_whole: true, last: Tick::NEVER, awaited, window, pace }
    }

    /// Opens a replica that may take this one's place. It is asked for the rest only once the next block
    /// has come, which comes behind all that is queued on the link.
    pub fn successor(&self, server: ServerId, next: Tick, servers: &mut Servers) -> Self {
        Self { awaited: Some(next), pace: self.pace, ..Self::open(server, self.region, servers) }
    }

    pub fn is_awaiting(&self) -> bool {
        self.awaited.is_some()
    }

    /// Sends the request, once on each connection.
    pub fn ask(
        &mut self,
        now: Now,
        from: Option<Tick>,
        Needs { is_whole, last }: Needs,
        streams: &mut Streams,
        servers: &mut Servers,
    ) {
        self.last = last;
        if mem::replace(&mut self.is_whole, is_whole) != is_whole && self.awaited.is_none() {
            self.renew();
        }
        let (region, awaited, asked) = (self.region, self.awaited, self.asked);
        servers.ask_once(self.server, &mut self.asked, || match awaited {
            Some(tick) => Request::Await { region, tick },
            None if is_whole => Request::Subscribe { region, from },
            None => Request::SubscribeToSummaries { region, from },
        });
        if self.asked != asked {
            streams.on_request(self.server, awaited.or(from));
            let present = servers.schedule().tick_at(now.unix_us);
            let allowed = self.pace.window(now, servers);
            let backlog = from.filter(|from| awaited.is_none() && from.plus(allowed) < present);
            self.window = backlog.map(|next| Window {
                next,
                heard: 0,
                allowed: allowed.min(blocks_to(last, next)),
                heard_at: None,
            });
            self.tell_window(servers);
        }
    }

    /// Asks for one block, and for the rest only once that has come.
    pub fn await_block(&mut self, tick: Tick) {
        self.awaited = Some(tick);
        self.renew();
    }

    /// A block that does not answer the request is left over from an earlier one.
    pub fn on_block(&mut self, now: Now, header: &Header, servers: &mut Servers) {
        let ticks = header.first_tick..=header.last_tick;
        if self.awaited.take_if(|tick| ticks.contains(tick)).is_some() {
            return self.renew();
        }
        let Some(window) = self.window.as_mut().filter(|it| ticks.contains(&it.next)) else {
            return;
        };
        (window.next, window.heard) = (header.last_tick.next(), window.heard.saturating_add(1));
        let before = window.heard_at.replace(now.steady).unwrap_or(now.steady);
        self.pace.on_block(now.steady, now.steady - before);
        let size = self.pace.window(now, servers);
        // It is moved on by a quarter at a time, so that there are few requests.
        let (left, wanted) =
            (window.allowed.saturating_sub(window.heard), blocks_to(self.last, window.next));
        if left <= size - size / 4 && left < wanted {
            window.allowed = window.heard.saturating_add(size.min(wanted));
            self.tell_window(servers);
        }
    }

    fn tell_window(&self, servers: &mut Servers) {
        if let Some(Window { allowed, .. }) = self.window {
            servers.send(self.server, &Request::Window { region: self.region, blocks: allowed });
        }
    }

    /// Makes the next request go out even if this connection has already carried one.
    pub fn renew(&mut self) {
        self.asked = None;
    }

    pub fn close(&self, servers: &mut Servers) {
        servers.add_load(self.server, -1);
        servers.send(self.server, &Request::Unsubscribe { region: self.region });
    }
}

/// The most blocks that it takes from tick `next` to `last`. It is at least one, since a reader may yet want more, and
/// only a block moves a window on.
fn blocks_to(last: Tick, next: Tick) -> u32 {
    last.since(next).saturating_add(1)
}
