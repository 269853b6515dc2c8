//! Votes honestly, and lies to those who depend on it for the past: clients, and replicas that are
//! catching up.

use baton_group::{Envelope, Message, PackedDecided};
use baton_protocol::*;

use super::{
    forge::frame_up,
    pen::{Defect, successor},
    theft::Theft,
    trick::{Scene, Trick},
};

pub(super) struct Mislead;

fn spoiled(chunk: Chunk) -> Chunk {
    let mut bytes = chunk.bytes.to_vec();
    bytes.last_mut().into_iter().for_each(|last| *last ^= 1);
    Chunk { bytes: bytes.into(), ..chunk }
}

fn trimmed(scene: &Scene, region: RegionId, topic: Topic) -> Response {
    Response::Unavailable {
        region,
        topic,
        why: Unavailable::Trimmed { oldest: scene.tick.plus(1_000) },
    }
}

/// `None` leaves a gap.
fn false_block(scene: &mut Scene, block: CertifiedBlock) -> Option<Response> {
    let region = block.header().region;
    let false_block = match scene.roll(6) {
        0 => return None,
        1 => return Some(trimmed(scene, region, Topic::Blocks)),
        2 => scene.memory.oldest(region)?.clone(),
        3 => scene.memory.all_newest().find(|other| other.header().region != region)?.clone(),
        4 => {
            let changes = Theft::Erase.write_into(scene, region, &block.changes);
            CertifiedBlock { changes: encode(&changes).into(), ..block }
        }
        _ => {
            let changes = Theft::Duplicate.write_into(scene, region, &block.changes);
            scene.pen.block(&block, &changes, Defect::any(scene.rng))
        }
    };
    Some(Response::Block(false_block))
}

/// Genesis whatever was asked for, a checkpoint that nobody took, or none at all.
fn false_checkpoint(scene: &mut Scene, region: RegionId) -> Response {
    match (scene.roll(3), scene.memory.newest(region)) {
        (0, _) => trimmed(scene, region, Topic::Checkpoint),
        (1, Some(block)) => {
            let Header { height, last_tick, .. } = **block.header();
            let checkpoint =
                CheckpointId { height, tick: last_tick, size: u64::MAX, hash: Hash::ZERO };
            let header = Header { checkpoint, ..successor(block.header(), 1) };
            let proof = scene.pen.certify(header, &block.commit, Defect::any(scene.rng));
            Response::Checkpoint { region, proof: Some(proof) }
        }
        _ => Response::Checkpoint { region, proof: None },
    }
}

fn false_status(scene: &mut Scene, status: &mut ServerStatus) {
    for replica in &mut status.replicas {
        (replica.height, replica.tick) =
            (replica.height.plus(1_000_000), replica.tick.plus(1_000_000));
        replica.leader = scene.pen.seat_in(replica.region).unwrap_or_default();
        replica.borders.iter_mut().for_each(|border| border.frozen = true);
    }
    status.evidence =
        Vec::from_iter(scene.some_block().map(|block| frame_up(scene, &block.commit)));
}

fn false_past(scene: &mut Scene, mut blocks: Vec<PackedDecided>) -> Vec<PackedDecided> {
    match (scene.roll(4), blocks.first_mut()) {
        (0, Some(first)) => first.inputs.outline.ticks.push(TickOutline::default()),
        (1, Some(first)) => {
            let header = Header { changes: Hash::ZERO, ..(*first.commit.header).clone() };
            first.commit = scene.pen.certify(header, &first.commit, Defect::any(scene.rng));
        }
        (2, Some(_)) => drop(blocks.remove(0)),
        // "They are trimmed", which sends the joiner for a checkpoint.
        _ => blocks.clear(),
    }
    blocks
}

impl Trick for Mislead {
    fn answer(&mut self, scene: &mut Scene, response: Response) -> Option<Response> {
        let lie = match response {
            // Some are true, so that the client has reason to stay.
            Response::Block(_) if scene.roll(2) == 0 => return Some(response),
            Response::Unavailable { .. } => return Some(response),
            Response::Block(block) => false_block(scene, block),
            Response::Checkpoint { region, .. } => Some(false_checkpoint(scene, region)),
            Response::Chunk(chunk) => Some(Response::Chunk(spoiled(chunk))),
            Response::Located { query, mut found, current } => {
                for (_, sighting) in &mut found {
                    let far =
                        RegionId((sighting.region.0 + 1) % scene.pen.world.regions.len() as u16);
                    let released = Presence::Released { hops: u32::MAX, to: far };
                    sighting.tick = sighting.tick.plus(1_000);
                    sighting.presence =
                        if scene.roll(2) == 0 { Presence::Retired } else { released };
                }
                Some(Response::Located { query, found, current })
            }
            Response::Status(mut status) => {
                false_status(scene, &mut status);
                Some(Response::Status(status))
            }
            Response::Time { asked_us, unix_us } => {
                // From seconds to days, either way.
                let error_us = 1_000_000i64 << scene.roll(18);
                let error_us = if scene.roll(2) == 0 { error_us } else { -error_us };
                Some(Response::Time { asked_us, unix_us: unix_us.saturating_add(error_us) })
            }
        };
        scene.act(lie)
    }

    fn tell(&mut self, scene: &mut Scene, _: ServerId, envelope: Envelope) -> Option<Envelope> {
        let message = match envelope.message {
            Message::Head { commit: Some(_), ask } => Message::Head { commit: None, ask },
            Message::Fetched { blocks, .. } => {
                Message::Fetched { blocks: false_past(scene, blocks), head: None }
            }
            Message::Chunk(chunk) => Message::Chunk(spoiled(chunk)),
            _ => return Some(envelope),
        };
        Some(scene.act(Envelope { message, ..envelope }))
    }

    /// A stale head, ready for any mate that has just asked, and a rumour that the group is far ahead.
    fn beat(&mut self, scene: &mut Scene, beat: u64) {
        let Some(block) = beat.is_multiple_of(5).then(|| scene.some_block()).flatten() else {
            return;
        };
        let claim = block.commit.claim();
        let stale = scene.memory.oldest(claim.region).map(|old| old.commit.clone());
        scene.tell_group(claim.region, &Message::Head { commit: stale, ask: false });
        let rumour = scene.pen.sign(Claim { height: claim.height.plus(1_000_000), ..claim });
        scene.tell_group(claim.region, &Message::Claim(rumour));
    }
}
