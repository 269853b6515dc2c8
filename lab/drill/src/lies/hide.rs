//! Hides entities from a client that counts them, looks for them by name, or watches their class.

use std::sync::Arc;

use baton_protocol::*;
use bytes::Bytes;

use super::strategy::Scene;

/// No answer, one that leaves regions out, one region's part under another's commit, a part with one thing kept
/// back, or parts that have nobody in them, under their true headers or under headers that nobody has certified.
pub(super) fn falsify(scene: &mut Scene, packed: &[u8]) -> Option<Bytes> {
    let Excerpts(mut all) = Excerpts::unpacked(&scene.signer.world, packed).ok()?;
    match scene.roll(7) {
        0 => return None,
        1 => all.truncate(all.len() / 2),
        2 => {
            let last = all.last()?.part.clone();
            all.iter_mut().for_each(|excerpt| excerpt.part = last.clone());
        }
        choice @ (3 | 4) => all.iter_mut().for_each(|it| keep_back(&mut it.part, choice == 3)),
        choice => all.iter_mut().for_each(|excerpt| empty(excerpt, choice == 5)),
    }
    Some(Excerpts(all).packed(&scene.signer.world))
}

/// Leaves out those who are crossing, those who have just come, or a member of each list. A list may instead be
/// given by its true hash alone, as if it had not been asked for.
fn keep_back(part: &mut IndexPart, keeps_hash: bool) {
    match part {
        IndexPart::Counts(counts) => {
            Arc::make_mut(counts).borders.iter_mut().for_each(|border| border.open.clear());
        }
        IndexPart::Names(proof) => proof.recent.clear(),
        IndexPart::Lists(all) => {
            let lists = all.applied_to(None, Tick(0)).filter(|_| keeps_hash).map(|it| it.lists);
            for (class, change) in &mut all.changes {
                let ListChange::Read(members) = change else { continue };
                match lists.as_ref().and_then(|lists| lists.get(*class)) {
                    Some(list) => *change = ListChange::Unread(list.hash()),
                    None => drop(members.pop()),
                }
            }
        }
    }
}

fn empty(Excerpt { commit, roots, part }: &mut Excerpt, forges_header: bool) {
    let mut index = commit.header.index.expect("an excerpt's header has an index");
    let (names, lists) = (hash_names(hash_name_leaf(&[]), &[]), ClassLists::default().hash());
    index.ticks = hash_tick(names, lists);
    match part {
        IndexPart::Counts(counts) => {
            Arc::make_mut(counts).squares.fill(KindCounts::default());
            index.counts = Some(counts.hash());
        }
        IndexPart::Names(proof) => {
            let paths = vec![NamePath::default(); proof.paths.len()];
            *proof = NameProof { lists, recent: Vec::new(), paths };
        }
        IndexPart::Lists(all) => *all = ListChanges { names: Some(names), ..Default::default() },
    }
    if forges_header {
        roots.clear();
        let header = Header { index: Some(index), ..Header::clone(&commit.header) };
        Arc::make_mut(commit).header = Hashed::new(header);
    }
}
