//! Blocks of `EAST` with one batch each, as its seats send them ahead.

use super::*;

/// The notice of the block at this height, whose batch has about so many bytes and follows `start`.
pub fn notice(height: u32, start: Cursor, bytes: usize) -> CrewSlice {
    let release = |serial| {
        let mut entity = Entity::still(Kind::Person, AgencyId(0), Point { x: 0, y: 0 });
        entity.id = EntityId::new(FAR, height * 10_000 + serial);
        entity.attributes = vec![0; bytes.min(4_000)][..].into();
        Release { traveller: Resident::from(entity), riders: Vec::new() }
    };
    let releases = (0..=bytes as u32 / 4_000).map(release).collect();
    let batch = Hashed::new(Batch { tick: Tick(height), releases, ..Batch::default() });
    let heads = Hashed::new(StreamHeads(vec![(HOME, start.after(batch.hash()))]));
    let header = testing::Fixture::header(EditionId::FIRST, EAST, height);
    let header = Hashed::new(Header { streams: heads.hash(), ..header });
    let (precommit, batches) = (header.vote(Round(0), VoteKind::Precommit), vec![batch.into()]);
    let stretch = Stretch { header, path: Vec::new(), heads, to: HOME, start, batches };
    CrewSlice { precommit, seals: Vec::new(), stretches: vec![stretch] }
}

/// Those of its first blocks, whose batches have these sizes.
pub fn notices<const N: usize>(bytes: [usize; N]) -> [CrewSlice; N] {
    let (mut height, mut start) = (0, Cursor::default());
    bytes.map(|bytes| {
        height += 1;
        let notice = notice(height, start, bytes);
        start = notice.stretches[0].end();
        notice
    })
}

impl Story {
    /// These seats of `EAST` send the whole group this slice.
    #[track_caller]
    pub fn hear_east(&mut self, seats: impl IntoIterator<Item = u8>, slice: &CrewSlice) {
        for seat in seats {
            self.say(self.server_of(EAST, seat.into()), Message::CrewSlice(slice.clone())).unwrap();
        }
    }

    /// The same for their seals on its precommit, with no batch.
    #[track_caller]
    pub fn seal_east(&mut self, seats: impl IntoIterator<Item = u8>, slice: &CrewSlice) {
        for seat in seats {
            let seals = vec![(Seat(seat), self.fixture.sign(Seat(seat), slice.precommit).seal)];
            let slice = CrewSlice { precommit: slice.precommit, seals, stretches: Vec::new() };
            self.hear_east([seat], &slice);
        }
    }
}
