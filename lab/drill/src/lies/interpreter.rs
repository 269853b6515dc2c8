//! Turns packed frames into plain ones, for the parts of the lab that read, change or lose single
//! frames. It must be shown every frame of a connection, in order.

use std::{collections::BTreeMap, sync::Arc};

use baton_protocol::*;
use baton_server::PeerFrame;

/// It follows one direction of each of one server's links.
pub struct Interpreter {
    world: Arc<World>,
    unpackers: BTreeMap<(Link, Class), FrameUnpacker>,
}

impl Interpreter {
    pub fn new(world: Arc<World>) -> Self {
        Self { world, unpackers: BTreeMap::new() }
    }

    /// What has arrived at the server, as it would be had it been sent plain. A frame that cannot be
    /// unpacked is left for the server to refuse.
    pub fn plain(&mut self, event: LinkEvent) -> LinkEvent {
        let (link, frame) = match &event {
            LinkEvent::Frame(link, frame) if is_packed(frame) => (*link, frame),
            LinkEvent::Down(link) => {
                self.unpackers.retain(|(known, _), _| known != link);
                return event;
            }
            _ => return event,
        };
        let plain = match link {
            Link::Server(_) => self.peer_frame(link, frame).ok().flatten().map(|it| encode(&it)),
            Link::Client { .. } => Request::read(&self.world, frame).0.ok().map(|it| encode(&it)),
        };
        let mark = frame[0] & Class::BULK_MARK;
        plain.map_or(event, |mut plain| {
            plain[0] |= mark;
            LinkEvent::Frame(link, plain.into())
        })
    }

    /// A frame between servers, plain or packed.
    pub fn peer_frame(
        &mut self,
        link: Link,
        frame: &[u8],
    ) -> Result<Option<PeerFrame>, FrameError> {
        if !is_packed(frame) {
            return Ok(Some(decode(frame)?));
        }
        let unpacker = self.unpackers.entry((link, Class::of(link, frame))).or_default();
        Ok(PeerFrame::read_packed(&self.world, unpacker, frame).0?)
    }

    /// A frame for a client, plain or packed.
    pub fn responses(&mut self, link: Link, frame: &[u8]) -> Result<Vec<Response>, FrameError> {
        self.unpackers.entry((link, Class::Bulk)).or_default().responses(&self.world, frame)
    }
}
