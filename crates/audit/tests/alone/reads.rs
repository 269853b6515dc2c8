//! Checkpoints, snapshots and deliveries, and recordings that begin at a checkpoint.

use baton_audit::{Breach::*, *};
use baton_protocol::*;

use crate::story::*;

fn campfire() -> Story {
    Story::new([standing(Kind::Fire, 10, 10), standing(Kind::Person, 20, 20)])
}

/// The west's true state at tick 10 of [`handoff`]: its truck is frozen, and accepted next door.
pub fn frozen_state(story: &Story) -> Checkpoint {
    let [traveller, rider] = [truck(), rider()].map(Resident::from);
    let releases = vec![Release { traveller, riders: vec![rider] }];
    let outbox = vec![Hashed::new(Batch { tick: Tick(5), releases, ..Batch::default() })];
    let borders = vec![BorderState { neighbour: EAST, outbox, ..BorderState::default() }];
    Checkpoint { residents: vec![], borders, ..story.state(WEST, 10) }
}

/// The checkpoint is refused both later in a recording and as its start, which leaves nothing checked.
#[track_caller]
fn assert_refused(story: &Story, checkpoint: Entry, due: Due) {
    assert_eq!(story.and([checkpoint.clone()]).breaks(&[due]).checkpoints.checked, 0);
    let mut entries = story.entries();
    entries.retain(|entry| !matches!(entry, Entry::Block(block) if block.header().region == WEST));
    entries[0] = checkpoint;
    story.audit(entries, &[due, (Uncheckable, "region 0: no tick is there in every region")]);
}

#[test]
fn a_checkpoint_needs_a_good_certificate() {
    let story = campfire();
    let genuine = story.served(&story.state(WEST, 10));
    assert_eq!(
        story.and([genuine.clone()]).passes().checkpoints,
        Tally { checked: 1, unchecked: 0 }
    );
    let findings = story.audit(story.entries_from(WEST, 10, genuine.clone()), &[]);
    assert_eq!((findings.start_tick, findings.ticks_checked), (Tick(10), END - 10));

    let Entry::Checkpoint { proof, bytes } = genuine else { unreachable!() };
    let changes: [(Change<Certificate>, _); 3] = [
        (|it| it.seals.clear(), MissingCertificate),
        (|it| it.seals.truncate(2), ShortCertificate),
        (|it| it.seals[2].1.sequence += 1, FalseCertificate),
    ];
    for (change, kind) in changes {
        let proof = changed(&*proof, |it| change(&mut it.certificate)).into();
        assert_refused(
            &story,
            Entry::Checkpoint { proof, bytes: bytes.clone() },
            (kind, "height 99"),
        );
    }
}

#[test]
fn a_checkpoint_or_genesis_must_be_the_bytes_that_are_vouched_for() {
    let story = campfire();
    let state = story.state(WEST, 10);
    let Entry::Checkpoint { proof, .. } = story.served(&state) else { unreachable!() };
    let altered = changed(&state, |state| state.residents[0].entity.speed += 1);
    let entry = Entry::Checkpoint { proof, bytes: encode(&altered).into() };
    assert_refused(&story, entry, (FalseCheckpoint, "not the one that its proof names"));
    let bytes = encode(&Checkpoint { header: None, ..altered }).into();
    let entry = Entry::Genesis { region: WEST, bytes };
    assert_refused(&story, entry, (FalseCheckpoint, "not the one that the world file names"));
}

#[test]
fn certified_bytes_must_be_a_state_of_that_region_height_and_tick() {
    let story = campfire();
    let (state, due) =
        (story.state(WEST, 10), (FalseCheckpoint, "no checkpoint of that region and tick"));
    let after = Header::clone(state.header.as_ref().unwrap());
    let following = |header| Checkpoint { header: Some(Hashed::new(header)), ..state.clone() };
    for bytes in [
        encode(&Checkpoint { region: EAST, ..state.clone() }),
        encode(&Checkpoint { header: None, ..state.clone() }),
        encode(&following(Header { height: Height(3), ..after.clone() })),
        encode(&following(Header { last_tick: Tick(11), ..after.clone() })),
        vec![0xff; 9],
    ] {
        assert_refused(&story, story.vouch(&after, bytes), due);
    }
}

#[test]
fn a_checkpoint_must_follow_a_block_of_the_chain() {
    let story = campfire();
    let (state, due) =
        (story.state(WEST, 10), (FalseCheckpoint, "follows a block that is not in the chain"));
    let changes: [Change<Header>; 2] = [|it| it.leader = Seat(3), |it| it.height = Height(50)];
    for change in changes {
        let header = Some(Hashed::new(changed(&**state.header.as_ref().unwrap(), change)));
        story.and([story.served(&Checkpoint { header, ..state.clone() })]).breaks(&[due]);
    }
    // A recording that starts from it cannot go on with the chain's blocks.
    let header =
        Hashed::new(Header { leader: Seat(3), ..Header::clone(state.header.as_ref().unwrap()) });
    let start = story.served(&Checkpoint { header: Some(header), ..state });
    story.audit(
        story.entries_from(WEST, 10, start),
        &[(BrokenParent, "height 3"), (Uncheckable, "no tick")],
    );
}

#[test]
fn a_checkpoints_proof_that_rivals_the_chain_is_a_fork() {
    let story = campfire();
    let Entry::Checkpoint { proof, bytes } = story.served(&story.state(WEST, 10)) else {
        unreachable!()
    };
    let header = Header {
        checkpoint: proof.header.checkpoint,
        ..(**story.block(WEST, 20).header()).clone()
    };
    let proof = story.fixture.certify(header).into();
    story.and([Entry::Checkpoint { proof, bytes }]).breaks(&[(Fork, "height 4")]);
}

#[test]
fn each_part_of_a_checkpoint_is_held_against_the_replay() {
    let story = handoff();
    let state = frozen_state(&story);
    story.and([story.served(&state)]).passes();
    fn in_batch(state: &mut Checkpoint, change: Change<Batch>) {
        state.borders[0].outbox[0] = Hashed::new(changed(&*state.borders[0].outbox[0], change));
    }
    let stream = "the wrong place in a border's stream";
    let changes: [(Change<Checkpoint>, &str); 9] = [
        (|it| it.next_serial += 1, "the wrong next id"),
        (|it| it.closed = Kinds::from_iter([Kind::Fire]), "the wrong closure"),
        (|it| it.borders[0].severed = true, stream),
        (|it| it.borders[0].judged = 1, stream),
        (|it| it.borders[0].outbox_first_release = 1, stream),
        (|it| in_batch(it, |batch| batch.tick = Tick(4)), stream),
        (
            |it| in_batch(it, |batch| batch.releases[0].riders.clear()),
            "lacks an entity, among its frozen",
        ),
        (|it| it.residents.push(Resident::from(rider())), "does not belong there"),
        (
            |it| it.borders.push(BorderState { neighbour: FAR, ..it.borders[0].clone() }),
            "the wrong neighbours",
        ),
    ];
    for (change, part) in changes {
        story.and([story.served(&changed(&state, change))]).breaks(&[(FalseCheckpoint, part)]);
    }
    // With nothing open, only its count shows that a stream has been used.
    let settled = |settled, usual_ticks| {
        let pace = Some(Pace { allowance: 375_000, usual_ticks, settled_at: Tick(12) });
        let borders =
            vec![BorderState { neighbour: EAST, settled, pace, ..BorderState::default() }];
        story.and([story.served(&Checkpoint {
            residents: vec![],
            borders,
            ..story.state(WEST, 15)
        })])
    };
    settled(1, 7).passes();
    settled(2, 7).breaks(&[(FalseCheckpoint, stream)]);
    settled(1, 8).breaks(&[(FalseCheckpoint, stream)]);
}

#[test]
fn the_first_tick_has_each_entity_once_and_only_ids_that_were_issued() {
    let story = campfire();
    let start = |region, state: Checkpoint, due: &[Due]| {
        story.audit(story.entries_from(region, 10, story.served(&state)), due);
    };
    let east_with = |id| {
        let entity = Entity { id, ..standing(Kind::Fire, 100_010, 10) };
        Checkpoint { residents: vec![Resident::from(entity)], ..story.state(EAST, 10) }
    };
    start(
        EAST,
        east_with(SECOND),
        &[(Duplicate, "entity 1, region 0, tick 10: region 1 owns it too")],
    );
    for id in
        [EntityId(2), EntityId::new(EAST, 0), EntityId::new(RegionId(3), 0), EntityId(1 << 48)]
    {
        start(EAST, east_with(id), &[(WrongId, "no region has issued its id")]);
    }
    let twice = changed(&story.state(WEST, 10), |it| it.residents.push(it.residents[0].clone()));
    start(WEST, twice, &[(Duplicate, "it was live in that region already")]);
    let borders = vec![BorderState { neighbour: FAR, ..BorderState::default() }];
    start(
        WEST,
        Checkpoint { borders, ..story.state(WEST, 10) },
        &[(FalseCheckpoint, "not a neighbour")],
    );
}

#[test]
fn a_handoff_that_is_half_done_when_a_recording_begins_is_still_checked() {
    let story = handoff();
    let from = |story: &Story, state: &Checkpoint| {
        story.entries_from(state.region, 10, story.served(state))
    };
    assert_eq!(story.audit(from(&story, &frozen_state(&story)), &[]).entities, 2);

    let east_having_said = |verdict, party: &[Entity]| {
        let batch =
            Batch { tick: Tick(7), consumed: 1, verdicts: vec![verdict], ..Batch::default() };
        let outbox = vec![Hashed::new(batch)];
        let borders =
            vec![BorderState { neighbour: WEST, judged: 1, outbox, ..Default::default() }];
        let residents = party.iter().map(|it| Resident::from(hopped(it))).collect();
        from(&story, &Checkpoint { borders, residents, ..story.state(EAST, 10) })
    };
    assert_eq!(
        story.audit(east_having_said(Verdict::Accept, &[truck(), rider()]), &[]).entities,
        2
    );
    let refused = east_having_said(Verdict::Refuse(Refusal::Full), &[]);
    story.audit(refused, &[(WrongSettlement, ""), (Vanished, "tick 12")]);
}

fn snapshot(tick: u32, west: &[Entity], east: &[Entity]) -> Entry {
    Entry::Snapshot { tick: Tick(tick), regions: vec![(WEST, west.into()), (EAST, east.into())] }
}

#[test]
fn a_snapshot_gives_an_entity_to_its_destination_from_the_tick_of_the_accept() {
    let (story, sent) = (handoff(), [truck(), rider()]);
    let came = [hopped(&rider()), hopped(&truck())];
    for tick in [0, 4, 5, 6, 7, 11, 12, END] {
        let (before, after) = (snapshot(tick, &sent, &[]), snapshot(tick, &[], &came));
        let (right, wrong) = if tick < 7 { (before, after) } else { (after, before) };
        assert_eq!(story.and([right]).passes().snapshots, Tally { checked: 2, unchecked: 0 });
        story.and([wrong]).breaks(&[(FalseSnapshot, "region 0"), (FalseSnapshot, "region 1")]);
    }
    let ahead = story.and([snapshot(END + 1, &[], &[])]).passes();
    assert_eq!(ahead.snapshots, Tally { checked: 0, unchecked: 2 });
}

#[test]
fn a_false_snapshot_names_the_entity_if_only_one_is_wrong() {
    let (story, came) = (handoff(), vec![hopped(&truck()), hopped(&rider())]);
    let changes: [(Change<Vec<Entity>>, &str); 6] = [
        (|all| all.truncate(1), "entity 1, region 1, tick 9: the snapshot lacks an entity"),
        (
            |all| all.push(all[1].clone()),
            "entity 1, region 1, tick 9: the snapshot has an entity that",
        ),
        (|all| all[1].speed += 1, "entity 1, region 1, tick 9: the snapshot has an altered"),
        (
            |all| all[0].motion.from.y += 1,
            "entity 0, region 1, tick 9: the snapshot has an altered",
        ),
        (|all| all[1].id = EntityId(5), "FalseSnapshot, region 1, tick 9"),
        (
            |all| *all = vec![rider()],
            "FalseSnapshot, region 1, tick 9: the snapshot has 1 entities",
        ),
    ];
    for (change, part) in changes {
        story.and([snapshot(9, &[], &changed(&came, change))]).breaks(&[(FalseSnapshot, part)]);
    }
}

#[test]
fn a_watcher_is_given_each_tick_once_under_the_header_that_holds_it() {
    let story = Story::new([]);
    let given = |watcher, first, last| {
        let (watcher, header) = (WatcherId(watcher), story.block(WEST, first).header().hash());
        Entry::Delivered {
            watcher,
            region: WEST,
            first_tick: Tick(first),
            last_tick: Tick(last),
            header,
        }
    };
    let trimmed = |watcher, region| Entry::Trimmed { watcher: WatcherId(watcher), region };
    let story = story.and([given(1, 6, 8)]);
    let findings = story.and([given(2, 6, 6), given(1, 9, 10), given(3, END, END)]).passes();
    assert_eq!(findings.deliveries, Tally { checked: 4, unchecked: 0 });
    story.and([given(1, 8, 10)]).breaks(&[(Rewind, "tick 8 after 8")]);
    story.and([trimmed(1, WEST), given(1, 20, 20)]).passes();
    story.and([trimmed(1, WEST), given(1, 20, 20), given(1, 22, 22)]).breaks(&[(TickGap, "")]);
    story.and([trimmed(1, WEST), given(1, 8, 8)]).breaks(&[(Rewind, "")]);
    story.and([trimmed(2, WEST), trimmed(1, EAST), given(1, 10, 10)]).breaks(&[(TickGap, "")]);
    story.and([given(1, 9, 11)]).breaks(&[(FalseDelivery, "ticks to 11")]);
    story.and([given(1, 9, 8)]).breaks(&[(FalseDelivery, "ticks to 8")]);
    let misled = changed(&given(1, 9, 10), |entry| {
        let Entry::Delivered { header, .. } = entry else { unreachable!() };
        header.0[31] ^= 1;
    });
    story.and([misled]).breaks(&[(FalseDelivery, "ticks to 10")]);
}

#[test]
fn a_recording_whose_regions_share_no_tick_shows_only_that() {
    let story = Story { ends: [5, END, END], ..campfire() };
    let entries = story.entries_from(EAST, 10, story.served(&story.state(EAST, 10)));
    story.audit(entries, &[(Uncheckable, "no tick is there in every region")]);
}

#[test]
fn a_delivery_from_before_the_recording_or_from_long_ago_is_counted_as_unchecked() {
    let given = |story: &Story, watcher, tick| {
        let (watcher, header) = (WatcherId(watcher), story.block(WEST, tick).header().hash());
        Entry::Delivered {
            watcher,
            region: WEST,
            first_tick: Tick(tick),
            last_tick: Tick(tick),
            header,
        }
    };
    let story = campfire();
    let story =
        story.and([given(&story, 1, 5), given(&story, 2, 6), story.served(&story.state(WEST, 5))]);
    let findings =
        story.audit(story.entries_from(WEST, 10, story.served(&story.state(WEST, 10))), &[]);
    assert_eq!(findings.deliveries, Tally { checked: 1, unchecked: 1 });

    assert_eq!(findings.checkpoints, Tally { checked: 0, unchecked: 1 });

    // Servers keep 10 ticks in all, and a client may be a minute late: so from tick 30 on.
    let slow = changed(&truck(), |it| it.motion.velocity.x = 100);
    let story = Story::with([slow.clone()], |Charter { tick_hz, limits, .. }| {
        (*tick_hz, limits.keep_ticks, limits.checkpoint_ticks, limits.checkpoint_delay_ticks) =
            (1, 5, 3, 2);
    });
    // The accept is among what is forgotten, and still decides the owner, since it is never settled.
    let came = [hopped(&slow)];
    let story = story.at(WEST, 5, [release(&slow, 0)]).at(EAST, 7, [arrival(&came, 0)]).until(100);
    // These copies are ignored. They make the audit work through all that came before them.
    let story = story.and(vec![story.entries().remove(0); 100]);
    let late = [
        given(&story, 1, 25),
        given(&story, 2, 30),
        snapshot(29, &[], &[]),
        snapshot(30, &[], &came),
    ];
    let findings = story.and(late).passes();
    assert_eq!(findings.deliveries, Tally { checked: 1, unchecked: 1 });
    assert_eq!(findings.snapshots, Tally { checked: 2, unchecked: 2 });
}
