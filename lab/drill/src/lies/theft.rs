//! Duplicating, erasing or seizing an entity (P6). A leader writes it into a block that is otherwise
//! true. Any replica writes it into the blocks that it serves, and into stream slices for the
//! neighbours.

use baton_group::Message;
use baton_protocol::*;
use rand::seq::IndexedRandom;

use super::{
    forgery::{Check, Defect},
    signer::successor,
    strategy::{Scene, Strategy},
    wire::frame_of,
};

#[derive(Clone, Copy)]
pub(super) enum Theft {
    Duplicate,
    Erase,
    Seize,
}

/// The first entity born in `birth`, standing in `here`, as our own agency's.
fn impostor(scene: &Scene, birth: RegionId, here: RegionId) -> Entity {
    let at = scene.signer.world.region(here).bounds.min;
    Entity {
        id: EntityId::new(birth, 0),
        hops: 1,
        motion: Motion::still(at, scene.tick),
        ..Entity::still(Kind::Vehicle, scene.signer.agency, at)
    }
}

impl Theft {
    pub fn write_into(self, scene: &mut Scene, region: RegionId, changes: &[u8]) -> Changes {
        let mut changes: Changes = decode(changes).unwrap_or_default();
        let Some(events) = changes.last_mut() else { return changes };
        let arrival = events.iter().position(|event| matches!(event, Event::Arrived { .. }));
        match (self, arrival) {
            (Self::Duplicate, Some(index)) => events.push(events[index].clone()),
            (Self::Duplicate, None) => {
                events.push(Event::Spawned(impostor(scene, region, region).into()));
            }
            (Self::Erase, Some(index)) => drop(events.remove(index)),
            (Self::Erase, None) => events.push(Event::Retired(EntityId::new(region, 0))),
            (Self::Seize, _) => {
                let from =
                    *scene.signer.world.neighbours(region).choose(scene.rng).unwrap_or(&region);
                let entity = impostor(scene, from, region).into();
                events.push(Event::Arrived { from, number: 0, entity, riders: Vec::new() });
            }
        }
        scene.act(changes)
    }

    /// What `from` would have to say to `to` for the same end.
    pub fn batch(self, scene: &Scene, from: RegionId, to: RegionId) -> Batch {
        let release = |entity| Release { traveller: Resident::from(entity), riders: Vec::new() };
        let (verdicts, releases) = match self {
            Self::Duplicate => (Vec::new(), vec![release(impostor(scene, from, to))]),
            // The source would forget an entity that nobody has taken.
            Self::Erase => (vec![Verdict::Accept], Vec::new()),
            Self::Seize => (Vec::new(), vec![release(impostor(scene, to, to))]),
        };
        Batch { tick: scene.tick.minus(1), verdicts, releases, ..Batch::default() }
    }

    /// So many batches in a block that could follow the model, with our own true precommit for it. They
    /// go on from the true end of the stream, or from its start if we have not seen that.
    pub fn early_slice(
        self,
        scene: &Scene,
        model: &Commit,
        to: RegionId,
        count: usize,
    ) -> CrewSlice {
        let from = model.header.region;
        let start = scene.memory.stream_end(from, to);
        let batches = vec![Packed::from(Hashed::new(self.batch(scene, from, to))); count];
        let end = batches.iter().map(Packed::hash).fold(start, Cursor::after);
        let heads = Hashed::new(StreamHeads(vec![(to, end)]));
        let header = Header { streams: heads.hash(), ..successor(&model.header, 1) };
        let commit = scene.signer.certify(header, model, Defect::Alone);
        let Commit { header, certificate: Certificate { seals, crew, .. } } = (*commit).clone();
        let path = crew.map(|crew| crew.path).unwrap_or_default();
        let stretches = vec![Stretch { header, path, heads, to, start, batches }];
        CrewSlice { precommit: commit.vote(), seals, stretches }
    }

    /// A stream slice that is whole but for its certificate, to every replica of one neighbour. The same
    /// goes ahead of it as an early slice, in the hope of being counted with the seals on the true block.
    pub fn send_slice(self, scene: &mut Scene, model: &Commit) {
        let from = model.header.region;
        let Some(&to) = scene.signer.world.neighbours(from).choose(scene.rng) else { return };
        // Send several batches. A receiver ignores a slice that ends before what it has already,
        // and it may be a little ahead of us.
        let early = self.early_slice(scene, model, to, 4);
        let Stretch { header, heads, start, batches, .. } = early.stretches[0].clone();
        let defect = scene.choose(Defect::OF_A_LIE);
        let commit = scene.signer.certify(Header::clone(&header), model, defect);
        let slice = StreamSlice { commit, heads, to, start, batches, rest: Vec::new() };
        let early = frame_of(to, [Message::CrewSlice(early)]);
        let (forgery, frame) =
            (Check::SliceCertificate.with(defect), frame_of(to, [Message::StreamSlice(slice)]));
        for server in scene.signer.others(to) {
            scene.send_frame(server, early.clone());
            // A sibling's slice is dropped unread, so it challenges no check of its certificate.
            match scene.siblings(from).contains(&to) {
                true => scene.send_frame(server, frame.clone()),
                false => scene.send_forgery(server, forgery, frame.clone()),
            }
        }
    }
}

impl Strategy for Theft {
    fn doctor(&mut self, scene: &mut Scene, header: &Header, changes: &[u8]) -> Option<Changes> {
        (!scene.spares(header.region)).then(|| self.write_into(scene, header.region, changes))
    }

    fn answer(&mut self, scene: &mut Scene, response: Response) -> Option<Response> {
        let Response::Block(block) = &response else { return Some(response) };
        let changes = self.write_into(scene, block.header().region, &block.changes);
        let defect = scene.choose(Defect::OF_A_LIE);
        let block = Response::Block(scene.signer.block(block, &changes, defect));
        Some(scene.forged(Check::ClientBlockCertificate.with(defect), block))
    }

    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        if scene.dares(beat, 100)
            && let Some(block) = scene.some_block()
        {
            self.send_slice(scene, &block.commit);
        }
    }
}
