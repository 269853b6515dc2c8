//! What a heavy block has made leaves the server before the next block is executed.

use crate::{
    borders::consumed,
    harness::{A, EAST, Message, Story, Vote, VoteKind, east},
};

fn has_proposal(story: &Story, height: u32) -> bool {
    let is_it = |it: &Vote| matches!(it.kind, VoteKind::Proposal { .. }) && it.height.0 == height;
    story[A].signed.iter().any(is_it)
}

#[test]
fn an_overdue_block_is_built_a_moment_after_a_heavy_commit_and_at_once_after_a_light_one() {
    for (bytes, is_at_once) in [(200_000, true), (600_000, false)] {
        let (mut story, [first]) = (Story::group(), east::notices([bytes]));
        story.say(story.server_of(EAST, 3), Message::Stretch(first.stretches[0].clone())).unwrap();
        story.seal_east(0..3, &first);
        story.hold(|it| {
            it.vote().is_some_and(|it| it.kind == VoteKind::Precommit && it.height.0 == 2)
        });
        story.run_ms(195 - story.now.0 / 1_000);
        assert!(has_proposal(&story, 3) && !has_proposal(&story, 4));

        story.release();
        story.settle();
        assert_eq!((consumed(&story).len(), has_proposal(&story, 4)), (1, is_at_once));
        story.run_ms(10);
        assert!(has_proposal(&story, 4));
    }
}
