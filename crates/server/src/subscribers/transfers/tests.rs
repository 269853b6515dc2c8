use baton_protocol::testing::Fixture;

use super::*;
use crate::subscribers::block_sender::{BlockSender, Parcel};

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
    assert!(!transfers.has_place(client(0, 2)));
    assert!(transfers.has_place(client(1, 3)));
    transfers.advance(Moment(0) + PIECE_PATIENCE, &mut lanes, &mut readers);
    assert_eq!(readers.closed, [client(0, 0), client(0, 1)]);
    assert!(transfers.has_place(client(0, 2)));
}

fn parcel(height: u32, bytes: usize) -> Parcel {
    Delivery::Block(CertifiedBlock { changes: vec![0; bytes].into(), ..block(height) }).into()
}

/// Sends the block if it may go now, and says whether it has.
fn offer(sender: &mut BlockSender, to: Link, parcel: &Parcel, readers: &mut Readers) -> bool {
    let has_room = sender.has_room((to, REGION), Mark::default(), parcel.heft, readers);
    has_room.then(|| sender.send(Moment(0), to, parcel, readers)).is_some()
}

#[test]
fn two_slow_readers_of_long_blocks_do_not_hold_up_their_agencys_shorter_ones() {
    let mut sender = BlockSender::new(Fixture::grid(1, 1, 1).world);
    let mut readers = Readers::default();
    for n in 0..2 {
        let long = parcel(n, WHOLE_BLOCK_BYTES_MAX + 1);
        assert!(offer(&mut sender, client(0, n.into()), &long, &mut readers));
    }
    sender.send_pieces(Moment(0), &mut readers);
    assert!(offer(&mut sender, client(0, 2), &parcel(2, 1 << 20), &mut readers));
}

/// The transport hangs up on an agency's fullest clients once they hold 32 MiB between them.
#[test]
fn many_clients_of_one_agency_get_one_heavy_block_and_none_is_cut_off() {
    for bytes in [2 << 20, WHOLE_BLOCK_BYTES_MAX, WHOLE_BLOCK_BYTES_MAX + 1] {
        let mut sender = BlockSender::new(Fixture::grid(1, 1, 1).world);
        let (mut readers, parcel) = (Readers::default(), parcel(1, bytes));
        let mut owed = Vec::from_iter((0..32).map(|n| client(0, n)));
        let mut read = BTreeMap::<Link, usize>::new();
        for _ in 0..200 {
            owed.retain(|to| !offer(&mut sender, *to, &parcel, &mut readers));
            sender.send_pieces(Moment(0), &mut readers);
            let queued: usize = readers.queued.values().sum();
            assert!(queued <= 32 << 20, "{queued} bytes are queued, of a block of {bytes}");
            for (link, queued) in &mut readers.queued {
                let taken = CHUNK_BYTES_MAX.min(*queued);
                *queued -= taken;
                *read.entry(*link).or_default() += taken;
            }
        }
        assert_eq!(read.values().filter(|read| **read > bytes).count(), 32);
    }
}
