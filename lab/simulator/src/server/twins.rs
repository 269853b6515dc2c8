//! Twins: two honest nodes with one key and a disk each. Each talks to its own side of the world,
//! so together they equivocate, forget locks and fork, with no code that knows how to lie.

use baton_protocol::*;
use baton_server::{Job, Machine, Node, PeerFrame, ServerError};

use crate::network::Hosts;

#[derive(Clone, Debug)]
pub struct Sides {
    /// The servers that each twin talks to. One may be on both sides, or on neither.
    pub servers: [Hosts; 2],
    /// Other twins, whose first talks to our first, and whose second to our second.
    pub accomplices: Hosts,
}

impl Sides {
    fn is_accomplice(&self, link: Link) -> bool {
        matches!(link, Link::Server(server) if self.accomplices.has(server.index()))
    }

    fn faces(&self, twin: usize, link: Link) -> bool {
        match link {
            Link::Server(server) => self.servers[twin].has(server.index()),
            Link::Client { connection, .. } => connection % 2 == twin as u64,
        }
    }
}

pub struct Twins {
    nodes: [Node; 2],
    sides: Sides,
}

impl Twins {
    pub fn new(nodes: [Node; 2], sides: Sides) -> Self {
        Self { nodes, sides }
    }
}

/// One twin's way out.
struct Face<'a> {
    twin: usize,
    sides: &'a Sides,
    out: &'a mut dyn Outlet,
}

impl Outlet for Face<'_> {
    fn send(&mut self, to: Link, frame: &[u8]) {
        if self.sides.is_accomplice(to) {
            self.out.send(to, &[frame, &[self.twin as u8]].concat());
        } else if self.sides.faces(self.twin, to) {
            self.out.send(to, frame);
        }
    }

    fn backlog(&self, to: Link) -> usize {
        self.out.backlog(to)
    }
}

/// What one twin hears of an event.
fn heard_by(twin: usize, sides: &Sides, event: &LinkEvent) -> Option<LinkEvent> {
    let LinkEvent::Frame(link, frame) = event else { return Some(event.clone()) };
    let frame = match sides.is_accomplice(*link) {
        true => frame.strip_suffix(&[twin as u8])?,
        false => sides.faces(twin, *link).then_some(frame)?,
    };
    if matches!(link, Link::Client { .. }) {
        return Some(event.clone());
    }
    // Shown the other's stamps, a twin would take its own disk for old, and stop voting.
    let mut frame: PeerFrame = decode(frame).ok()?;
    frame.heartbeat.iter_mut().for_each(|heartbeat| heartbeat.highest = None);
    Some(LinkEvent::Frame(*link, encode(&frame).into()))
}

impl Machine for Twins {
    fn peers(&self) -> Vec<ServerId> {
        self.nodes[0].peers()
    }

    fn handle(&mut self, now: Now, event: LinkEvent, out: &mut dyn Outlet) {
        for (twin, node) in self.nodes.iter_mut().enumerate() {
            if let Some(event) = heard_by(twin, &self.sides, &event) {
                node.handle(now, event, &mut Face { twin, sides: &self.sides, out });
            }
        }
    }

    fn step(&mut self, now: Now, out: &mut dyn Outlet) -> Result<Moment, ServerError> {
        let mut alarm = Moment::NEVER;
        for (twin, node) in self.nodes.iter_mut().enumerate() {
            alarm = alarm.min(node.step(now, &mut Face { twin, sides: &self.sides, out })?);
        }
        Ok(alarm)
    }

    fn take_job(&mut self) -> Option<Job> {
        self.nodes.iter_mut().find_map(Node::take_job)
    }
}
