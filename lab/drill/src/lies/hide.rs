//! Hides entities from a client that counts them, or looks for them by name.

use std::sync::Arc;

use baton_protocol::*;
use bytes::Bytes;

use super::strategy::Scene;

/// No answer, one that leaves regions out, one region's part under another's commit, or parts that have
/// nobody in them, under their true headers or under headers that nobody has certified.
pub(super) fn falsify(scene: &mut Scene, packed: &[u8]) -> Option<Bytes> {
    let Excerpts(mut all) = Excerpts::unpacked(&scene.signer.world, packed).ok()?;
    match scene.roll(5) {
        0 => return None,
        1 => all.truncate(all.len() / 2),
        2 => {
            let last = all.last()?.part.clone();
            all.iter_mut().for_each(|excerpt| excerpt.part = last.clone());
        }
        choice => all.iter_mut().for_each(|excerpt| empty(excerpt, choice == 3)),
    }
    Some(Excerpts(all).packed(&scene.signer.world))
}

fn empty(Excerpt { commit, part }: &mut Excerpt, forges_header: bool) {
    let mut index = commit.header.index.expect("an excerpt's header has an index");
    match part {
        IndexPart::Counts(counts) => {
            Arc::make_mut(counts).squares.fill(KindCounts::default());
            index.counts = Some(counts.hash());
        }
        IndexPart::Names(paths) => {
            paths.fill(NamePath::default());
            index.names = hash_name_leaf(&[]);
        }
    }
    if forges_header {
        let header = Header { index: Some(index), ..Header::clone(&commit.header) };
        Arc::make_mut(commit).header = Hashed::new(header);
    }
}
