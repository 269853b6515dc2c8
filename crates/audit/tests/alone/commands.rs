//! What was offered, what history answered and what the user was told, held against each other.

use baton_audit::{Breach::*, *};
use baton_protocol::*;

use crate::story::*;

fn fire(id: EntityId) -> Entity {
    Entity { id, ..standing(Kind::Fire, 9, 9) }
}

fn story() -> Story {
    Story::new([fire(FIRST), fire(SECOND)])
}

fn set(target: EntityId) -> Order {
    Order::Entity(target, Action::Set(Attributes::default()))
}

fn obeying(story: &Story, id: CommandId, target: EntityId, tick: u32) -> Story {
    story.obeying(id, set(target), (WEST, tick), [Event::Changed(fire(target).into())])
}

/// The events by which a command is applied to the first entity.
fn applied(number: u64) -> [Event; 2] {
    let (command, outcome) = (command_id(number), Outcome::Applied(Some(FIRST)));
    [Event::Answered { command, outcome }, Event::Changed(fire(FIRST).into())]
}

fn rejected(why: Rejection) -> [Event; 1] {
    [Event::Answered { command: command_id(1), outcome: Outcome::Rejected(why) }]
}

fn offered(intent: Intent) -> Entry {
    offer(command_id(1), set(FIRST), intent)
}

fn told_applied(region: RegionId, tick: u32) -> Entry {
    Entry::Told { id: command_id(1), fate: Fate::Applied { region, tick: Tick(tick) } }
}

fn told_rejected(why: Rejection) -> Entry {
    Entry::Told { id: command_id(1), fate: Fate::Rejected(why) }
}

#[test]
fn a_command_takes_effect_only_while_it_is_valid() {
    let invalid = [(RejectedButApplied, "was not valid at that tick")];
    for (tick, due) in [(2, &invalid[..]), (3, &[]), (30, &[]), (31, &invalid)] {
        obeying(&story(), command_id(1), FIRST, tick).breaks(due);
    }
}

#[test]
fn an_acknowledgement_names_the_region_and_tick_of_the_effect() {
    let story = story().at(WEST, 10, applied(1)).and([offered(Intent::Good)]);
    let sent = CommandCounts { offered: 1, ..CommandCounts::default() };
    assert_eq!(story.passes().commands.sent, CommandCounts { unanswered: 1, ..sent });
    let findings = story.and([told_applied(WEST, 10)]).passes();
    assert_eq!(
        findings.commands,
        CommandFindings { sent: CommandCounts { acknowledged: 1, ..sent }, applied: 1 }
    );
    for told in [told_applied(EAST, 10), told_applied(WEST, 9), told_applied(WEST, END + 1)] {
        assert_eq!(story.and([told]).breaks(&[(LostCommand, "entity 0")]).commands.sent.lost, 1);
    }
}

/// The entries of a story as they may come: with the user's before the blocks, or after them.
fn in_either_order(story: &Story) -> [Vec<Entry>; 2] {
    let blocks_last = changed(&story.entries(), |all| all.rotate_right(story.extra.len()));
    [story.entries(), blocks_last]
}

#[test]
fn a_command_that_applied_after_its_first_answer_is_not_lost() {
    let offered = story().and([offered(Intent::Doubtful)]);
    let refusal = rejected(Rejection::Impossible);
    for (first, breach) in [
        (offered.at(EAST, 9, refusal.clone()), RejectedButApplied),
        (offered.at(WEST, 30, refusal), RejectedButApplied),
        (offered.at(WEST, 9, applied(1)), AppliedTwice),
    ] {
        let story = first.at(WEST, 30, applied(1)).and([told_applied(WEST, 30)]);
        for entries in in_either_order(&story) {
            assert_eq!(story.audit(entries, &[(breach, "tick 30")]).commands.sent.lost, 0);
        }
    }
}

#[test]
fn a_later_answer_bears_out_only_the_acknowledgement_of_that_order_in_that_region_and_tick() {
    let why = Rejection::Impossible;
    let first = story().at(EAST, 9, rejected(why));
    let later = first.at(WEST, 20, applied(1)).at(EAST, 21, rejected(why));
    let another = obeying(&later, command_id(2), FIRST, 22);
    for (target, told) in [
        (FIRST, told_applied(EAST, 9)),
        (FIRST, told_applied(EAST, 20)),
        (FIRST, told_applied(WEST, 19)),
        (FIRST, told_applied(EAST, 21)),
        (FIRST, told_applied(WEST, 22)),
        (SECOND, told_applied(WEST, 20)),
    ] {
        let story = another.and([offer(command_id(1), set(target), Intent::Doubtful), told]);
        for entries in in_either_order(&story) {
            let due = [(RejectedButApplied, "had been rejected for good"), (LostCommand, "")];
            assert_eq!(story.audit(entries, &due).commands.sent.lost, 1);
        }
    }
}

#[test]
fn an_acknowledgement_with_no_effect_is_lost_unless_the_recording_ends_before_it() {
    let story = Story { ends: [20, END, END], ..story().and([offered(Intent::Doubtful)]) };
    story.and([told_applied(WEST, 20)]).breaks(&[(LostCommand, "")]);
    story.and([told_applied(WEST, 21)]).breaks(&[(Uncheckable, "after the recording ends")]);
    story.and([told_applied(EAST, 21)]).breaks(&[(LostCommand, "")]);
    story.and([told_applied(RegionId(3), 21)]).breaks(&[(LostCommand, "")]);
    let story = story.at(WEST, 10, rejected(Rejection::Impossible));
    story.and([told_applied(WEST, 10)]).breaks(&[(LostCommand, "")]);
    story.and([told_applied(WEST, 21)]).breaks(&[(LostCommand, "had its final answer before")]);
}

#[test]
fn a_rejection_is_final_and_is_never_of_a_good_command() {
    let why = Rejection::Impossible;
    for intent in [Intent::Doubtful, Intent::Bad(Flaw::Malformed)] {
        let story = story().at(WEST, 10, rejected(why)).and([offered(intent), told_rejected(why)]);
        assert_eq!(story.passes().commands.sent.rejected, 1);
    }
    let good = story().and([offered(Intent::Good)]);
    good.at(WEST, 10, rejected(why)).breaks(&[(GoodCommandRejected, "")]);
    let findings = good.and([told_rejected(why)]).breaks(&[(GoodCommandRejected, "entity 0")]);
    assert_eq!(findings.commands.sent.unanswered, 0);
    let doubtful = story().and([offered(Intent::Doubtful)]).at(WEST, 10, applied(1));
    doubtful
        .at(WEST, 9, rejected(why))
        .breaks(&[(RejectedButApplied, "had been rejected for good")]);
    doubtful.and([told_rejected(why)]).breaks(&[(RejectedButApplied, "was said to have failed")]);
    // A copy that was sent again is rejected, and an obstacle is no answer.
    let obstacle =
        Event::Answered { command: command_id(1), outcome: Outcome::TryAgain(Obstacle::Busy) };
    let resent = good.at(WEST, 9, [obstacle]).at(WEST, 10, applied(1));
    resent.at(EAST, 11, rejected(Rejection::Replayed)).passes();
}

#[test]
fn a_command_that_may_not_fit_is_rejected_for_no_other_reason() {
    let told = |why| story().and([offered(Intent::MayNotFit), told_rejected(why)]);
    told(Rejection::OverQuota).passes();
    told(Rejection::Impossible).breaks(&[(GoodCommandRejected, "")]);
}

#[test]
fn answers_from_regions_that_are_ahead_of_the_others_are_judged_too() {
    let ahead = Story { ends: [END, 5, END], ..story() };
    ahead.at(WEST, 10, applied(1)).breaks(&[(AppliedUnoffered, "")]);
    // It may have been applied in the east, where the recording has ended.
    ahead.and([offered(Intent::Good)]).at(WEST, 10, rejected(Rejection::Replayed)).passes();
}

#[test]
fn each_command_takes_effect_once_whatever_its_number() {
    let numbers = [1, 2, 63, 64, 65, 128, 129, 1 << 40];
    let all = numbers.iter().fold(story(), |story, n| obeying(&story, command_id(*n), FIRST, 10));
    all.passes();
    for number in numbers {
        let again = all.at(WEST, 20, applied(number));
        let twice = (AppliedTwice, &*format!("command {number} of client 7 of agency 1"));
        again.breaks(&[twice]);
        again.at(WEST, 21, applied(number)).breaks(&[twice, twice]);
        // A client that records its offers is known not to reuse ids.
        watched(&again).and([offered(Intent::Doubtful)]).breaks(&[twice]);
        assert_eq!(watched(&again).passes().reused_ids, [(OWNER, 1)].into());
    }
}

/// As someone sees it who knows nothing of what was sent.
fn watched(story: &Story) -> Story {
    Story { coverage: Coverage::Passive, extra: vec![], ..story.clone() }
}

#[test]
fn an_agency_that_reuses_its_ids_is_named_and_the_servers_are_not_accused() {
    let first = story().at(WEST, 10, applied(1));
    assert!(watched(&first).passes().reused_ids.is_empty());
    for reuse in [
        first.at(WEST, 11, applied(1)),
        obeying(&first, command_id(1), SECOND, 10),
        story().at(WEST, 10, applied(2)).at(WEST, 11, applied(1)),
        story().at(WEST, 10, rejected(Rejection::Expired)).at(WEST, 11, applied(1)),
    ] {
        assert_eq!(watched(&reuse).passes().reused_ids, [(OWNER, 1)].into());
    }
}

#[test]
fn no_reuse_of_ids_explains_a_repeat_on_one_entity_in_one_tick() {
    let first = watched(&story()).at(WEST, 10, applied(2));
    first.at(WEST, 10, applied(3)).passes();
    first.at(WEST, 10, applied(2)).breaks(&[(AppliedTwice, "")]);
    first.at(WEST, 10, applied(1)).breaks(&[(AppliedOutOfOrder, "")]);
}

#[test]
fn order_is_kept_among_one_clients_commands_to_one_entity() {
    let second = obeying(&story(), command_id(2), FIRST, 10);
    let late = [(AppliedOutOfOrder, "was applied after number 2")];
    obeying(&second, command_id(3), FIRST, 11).passes();
    obeying(&second, command_id(1), SECOND, 11).passes();
    // Client 23 shares a ledger with client 7.
    obeying(&second, CommandId { client: ClientId(23), ..command_id(1) }, FIRST, 11).passes();
    obeying(&second, command_id(1), FIRST, 11).breaks(&late);
    let retire = Order::Entity(FIRST, Action::Retire);
    second.obeying(command_id(1), retire, (WEST, 11), [Event::Retired(FIRST)]).breaks(&late);
}

#[test]
fn the_user_is_told_once_and_only_of_what_was_offered() {
    let told = told_rejected(Rejection::Expired);
    story().and([told.clone()]).breaks(&[(Uncheckable, "more often than offered")]);
    story().and([offered(Intent::Doubtful), told.clone(), told]).breaks(&[(Uncheckable, "twice")]);
    story().at(WEST, 10, rejected(Rejection::Expired)).passes();
}

#[test]
fn a_replay_may_be_acknowledged_only_if_the_command_took_effect() {
    let replay = offered(Intent::Bad(Flaw::Replay));
    let acknowledged = [replay.clone(), told_applied(WEST, 10)];
    obeying(&story(), command_id(1), FIRST, 10).and(acknowledged.clone()).passes();
    let failed = story().and([offered(Intent::Doubtful), told_rejected(Rejection::Expired)]);
    let failed = obeying(&failed, command_id(2), SECOND, 10);
    failed.and(acknowledged).breaks(&[(LostCommand, "tick 10")]);
    // While the first offer has no answer, an acknowledgement is the first offer's.
    let pending = story().at(WEST, 10, applied(1)).and([offered(Intent::Good), replay]);
    pending.and([told_applied(WEST, 11)]).breaks(&[(LostCommand, "tick 11")]);
    let replayed = told_rejected(Rejection::Replayed);
    pending.and([replayed.clone()]).passes();
    pending
        .and([replayed.clone(), replayed])
        .breaks(&[(RejectedButApplied, "said to have failed")]);
}

#[test]
fn only_an_agency_that_is_declared_unrecorded_may_command_without_an_offer() {
    let story = story().at(WEST, 10, applied(1));
    story.and([Entry::Unrecorded(OWNER)]).passes();
    story.and([Entry::Unrecorded(AgencyId(2))]).breaks(&[(AppliedUnoffered, "")]);
    story.at(WEST, 11, applied(1)).and([Entry::Unrecorded(OWNER)]).breaks(&[(AppliedTwice, "")]);
}

/// The agency may have reused the id, or colluders replayed the command. The blocks are the same.
#[test]
fn a_watcher_lists_a_repeated_id_and_says_that_it_has_not_seen_what_was_sent() {
    let again = story().at(WEST, 10, applied(1)).at(WEST, 20, applied(1));
    let findings = watched(&again).passes();
    assert_eq!((findings.reused_ids.len(), findings.coverage), (1, Coverage::Passive));
}
