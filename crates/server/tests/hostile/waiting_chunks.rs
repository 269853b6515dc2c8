//! An agency tries to keep another's requests for chunks waiting for ever.

use std::time::Duration;

use baton_protocol::{testing::Fixture, *};
use baton_server::{Machine, testing::at};

use crate::group::{Group, REGION};

const HOSTILE: AgencyId = AgencyId(0);
const HONEST: AgencyId = AgencyId(2);
/// This is several times the burst of an agency's share, so most of the requests have to wait.
const CHUNKS: u64 = 60;

/// Stands in for the transport.
#[derive(Default)]
struct Wire {
    is_hostile_paused: bool,
    honest_chunks: u64,
}

impl Outlet for Wire {
    fn send(&mut self, to: Link, frame: &[u8]) {
        let is_honest = matches!(to, Link::Client { agency: HONEST, .. });
        self.honest_chunks += u64::from(is_honest && frame.len() >= CHUNK_BYTES_MAX);
    }

    fn backlog(&self, _: Link) -> usize {
        0
    }

    fn pause(&mut self, from: Link, _: Class) {
        self.is_hostile_paused |= matches!(from, Link::Client { agency: HOSTILE, .. });
    }
}

/// Only height 0 has a checkpoint.
fn chunk_at(height: u32) -> Request {
    Request::Chunk(ChunkRequest { region: REGION, height: Height(height), offset: 0 })
}

/// The chunks that an honest agency gets from a server so busy that it takes a step only every
/// 10 ms. Before each step the hostile agency sends its `flood`, unless it is not being read.
fn downloaded_beside(flood: impl Fn(u64) -> Vec<Request>) -> u64 {
    let crowd = |_, area: Rect| vec![Entity::still(Kind::Person, AgencyId(0), area.min); 30_000];
    let (mut group, mut wire) =
        (Group::new(Fixture::with(1, 1, 1, crowd, |_| {})), Wire::default());
    for step in 0..600 {
        let is_read = !std::mem::take(&mut wire.is_hostile_paused);
        let hostile = flood(step).into_iter().filter(|_| is_read).map(|it| (HOSTILE, it));
        let honest = (100..100 + CHUNKS).contains(&step).then(|| (HONEST, chunk_at(0)));
        let now = at(&group.fixture.world, group.testnet.now);
        let victim = &mut group.testnet.machines[1];
        for (agency, request) in hostile.chain(honest) {
            let link = Link::Client { agency, connection: step };
            victim.handle(now, LinkEvent::Frame(link, encode(&request).into()), &mut wire);
        }
        victim.step(now, &mut wire).unwrap();
        group.testnet.now = group.testnet.now + Duration::from_millis(10);
    }
    wire.honest_chunks
}

#[test]
fn a_busy_server_sends_every_chunk_that_has_waited() {
    assert_eq!(downloaded_beside(|_| Vec::new()), CHUNKS);
}

#[test]
fn an_agency_that_always_waits_for_a_slice_does_not_stop_anothers_download() {
    let flood = |_| vec![Request::Unsubscribe { region: REGION }; 400];
    assert_eq!(downloaded_beside(flood), CHUNKS);
}

#[test]
fn an_agency_that_queues_requests_for_missing_chunks_does_not_stop_anothers_download() {
    // Real chunks use up the share, so that a queue forms. The refusals then cost it next to nothing.
    let flood = |step| vec![chunk_at(if step < 30 { 0 } else { 1 }), chunk_at(2)];
    assert_eq!(downloaded_beside(flood), CHUNKS);
}
