use baton_protocol::testing::Fixture;

use super::*;

const REGION: RegionId = RegionId(0);

/// Clients that read only when they are told to.
#[derive(Default)]
struct Readers {
    queued: BTreeMap<Link, usize>,
    closed: Vec<Link>,
}

impl Outlet for Readers {
    fn send(&mut self, to: Link, frame: &[u8]) {
        *self.queued.entry(to).or_default() += frame.len();
    }

    fn backlog(&self, to: Link) -> usize {
        self.queued.get(&to).copied().unwrap_or(0)
    }

    fn heavy_backlog(&self, to: Link) -> usize {
        self.backlog(to)
    }

    fn close(&mut self, link: Link) {
        self.closed.push(link);
    }
}

fn client(agency: u16, connection: u64) -> Link {
    Link::Client { agency: AgencyId(agency), connection }
}

fn block(height: u32) -> CertifiedBlock {
    let header = Header { height: Height(height), ..Header::default() };
    let commit = Fixture::grid(1, 1, 1).certify(header).into();
    CertifiedBlock { commit, changes: vec![0; 7 * CHUNK_BYTES_MAX].into() }
}

#[test]
fn pieces_wait_for_the_link_and_only_their_regions_next_block_waits_for_them() {
    let (mut transfers, mut lanes, mut readers) =
        (Transfers::default(), BTreeMap::new(), Readers::default());
    let (to, mut read) = (client(0, 0), 0);
    transfers.begin(Moment(0), to, &block(1));
    while read < 7 * CHUNK_BYTES_MAX {
        transfers.advance(Moment(0), &mut lanes, &mut readers);
        assert!(readers.backlog(to) < PIECES_QUEUED_BYTES + CHUNK_BYTES_MAX);
        assert!(transfers.hold_up((to, REGION), false));
        assert!(!transfers.hold_up((to, RegionId(1)), false));
        read += readers.queued.remove(&to).unwrap();
    }
    transfers.advance(Moment(0), &mut lanes, &mut readers);
    assert!(!transfers.hold_up((to, REGION), true));
}

#[test]
fn clients_that_do_not_read_hold_up_only_their_own_agency_and_only_for_a_while() {
    let (mut transfers, mut lanes, mut readers) =
        (Transfers::default(), BTreeMap::new(), Readers::default());
    (0..2).for_each(|n| transfers.begin(Moment(0), client(0, n.into()), &block(n)));
    transfers.advance(Moment(0), &mut lanes, &mut readers);
    assert!(transfers.hold_up((client(0, 2), REGION), true));
    assert!(!transfers.hold_up((client(1, 3), REGION), true));
    transfers.advance(Moment(0) + PIECE_PATIENCE, &mut lanes, &mut readers);
    assert_eq!(readers.closed, [client(0, 0), client(0, 1)]);
    assert!(!transfers.hold_up((client(0, 2), REGION), true));
}
