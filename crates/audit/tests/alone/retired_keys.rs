//! Whoever hands over a recording has the keys of servers that have been replaced.

use std::sync::Arc;

use baton_audit::*;
use baton_protocol::{testing::Fixture, *};

use crate::story::*;

/// A fire stands in the west, and the first roster says that it is retired at this tick. The reader
/// knows that so many servers have been replaced since.
fn retiring(tick: u32, replaced: u16) -> Story {
    let mut story =
        Story { coverage: Coverage::Passive, ..Story::new([standing(Kind::Fire, 9, 9)]) };
    let fixture = Arc::get_mut(&mut story.fixture).unwrap();
    for leaver in 0..replaced {
        let amendment = fixture.replacement(ServerId(leaver), 50 + leaver as u8);
        let mut bill = fixture.bill(amendment, &[0, 1, 2, 3]);
        for closing in &mut bill.closings {
            let Header { edition, region, .. } = *closing.header;
            *closing = fixture.certify(Fixture::header(edition, region, 1_000)).into();
        }
        Verifier::new(fixture.world.clone()).learn(fixture.enact(bill)).unwrap();
    }
    let (id, retire) = (command_id(1), Order::Entity(FIRST, Action::Retire));
    Story { extra: Vec::new(), ..story.obeying(id, retire, (WEST, tick), [Event::Retired(FIRST)]) }
}

/// When it was retired, and up to which tick that is known.
fn told(story: &Story, entries: &[Entry]) -> Result<(Option<Tick>, Tick), CustodyError> {
    let (dir, world) = (story.record(entries), || story.fixture.world.detached());
    let brief = |found: Custody| (found.retired.map(|proof| proof.tick), found.until);
    let found = custody(world(), dir.path(), FIRST).map(brief);
    let followed = followed_custody(world(), dir.path(), FIRST).map(brief);
    // A follower stops at the last block that is vouched for, and so may not meet the forgery.
    let rests_on_no_forgery = followed.iter().all(|(retired, _)| retired.is_none());
    assert!(found.as_ref().map_or(rests_on_no_forgery, |it| Some(it) == followed.as_ref().ok()));
    found
}

fn audited(story: &Story, entries: &[Entry]) -> Findings {
    audit_recording(story.fixture.world.detached(), story.record(entries).path()).unwrap()
}

/// Every region adopts both amendments after the story, and the newest roster then commits a block.
/// These blocks name a checkpoint.
fn followed_on(story: &Story, mut entries: Vec<Entry>, checkpoint: CheckpointId) -> Vec<Entry> {
    let world = &story.fixture.world;
    for region in world.region_ids() {
        let mut last = story.block(region, END).header().clone();
        for edition in (0..3).map(EditionId) {
            let next = world.edition_named(edition.next());
            let amending = next.map_or(Amending::No, |next| Amending::Adopts(next.hash()));
            let (height, parent, tick) = (last.height.next(), last.hash(), last.last_tick.next());
            let (first_tick, last_tick) = (tick, tick);
            let header = Header {
                edition,
                height,
                parent,
                first_tick,
                last_tick,
                amending,
                checkpoint,
                ..*last
            };
            let block = story.certify(header, vec![Vec::new()]);
            last = block.header().clone();
            entries.push(Entry::Block(block));
        }
    }
    entries
}

#[test]
fn an_auditor_who_lacks_an_amendment_says_so_and_finds_no_breach() {
    let story = retiring(20, 2);
    let (world, unamended) = (&story.fixture.world, retiring(20, 0).fixture.world.detached());
    let blocks = followed_on(&story, story.entries(), CheckpointId::default());
    let amendments = Vec::from_iter(world.amendments_after(EditionId::FIRST));
    let (edition, first) = (EditionId(1), ClockEntry::clone(world.first_entry()));
    let entry = story.fixture.certify_entry(ClockEntry { edition, next_edition: edition, ..first });
    // With no notes, and with only the later ones.
    for notes in [vec![], vec![Entry::Amendment(amendments[1].clone()), Entry::Clock(entry)]] {
        let dir = story.record(&[notes, blocks.clone()].concat());
        let findings = audit_recording(unamended.detached(), dir.path()).unwrap();
        let says_so =
            findings.violations.iter().any(|it| it.message.contains("reconfiguration 1 is"));
        assert!(says_so && !findings.shows_a_breach(), "{:#?}", findings.violations);
    }
}

#[test]
fn terms_that_skip_an_edition_go_back_or_fall_behind_the_seats_are_a_breach() {
    let story = retiring(20, 2);
    let first = story.fixture.world.edition_named(EditionId(1)).map(Edition::hash);
    let early = |terms, next_terms, adopts| Amending::Early {
        terms: EditionId(terms),
        next_terms: EditionId(next_terms),
        adopts,
    };
    for (steps, is_breach) in [
        (vec![early(0, 1, None), early(1, 1, first)], false),
        (vec![early(0, 2, None)], true),
        (vec![early(1, 1, None)], true),
        (vec![early(0, 0, first)], true),
        (vec![early(0, 1, None), Amending::No], true),
    ] {
        let (mut entries, mut last) = (story.entries(), story.block(WEST, END).header().clone());
        for amending in steps.clone() {
            let (height, parent, tick) = (last.height.next(), last.hash(), last.last_tick.next());
            let header =
                Header { height, parent, first_tick: tick, last_tick: tick, amending, ..*last };
            let block = story.certify(header, vec![Vec::new()]);
            last = block.header().clone();
            entries.push(Entry::Block(block));
        }
        assert_eq!(audited(&story, &entries).has(Breach::WrongEdition), is_breach, "{steps:?}");
    }
}

#[test]
fn each_height_that_is_left_out_may_have_adopted_one_edition_and_no_more() {
    let story = retiring(20, 2);
    for (left_out, edition, is_breach) in [(0, 1, true), (1, 1, false), (1, 2, true), (2, 2, false)]
    {
        let last = story.block(WEST, END).header().clone();
        let (height, parent, tick) =
            (last.height.plus(1 + left_out), last.hash(), last.last_tick.next());
        let edition = EditionId(edition);
        let header = Header { edition, height, parent, first_tick: tick, last_tick: tick, ..*last };
        let entries =
            [story.entries(), vec![Entry::Block(story.certify(header, vec![Vec::new()]))]];
        assert_eq!(
            audited(&story, &entries.concat()).has(Breach::WrongEdition),
            is_breach,
            "{left_out}"
        );
    }
}

/// It may be the block of a round that failed.
#[test]
fn a_custody_rests_on_no_block_of_a_changed_roster_that_has_no_child() {
    let ask = |story: Story| told(&story, &story.entries()).unwrap();
    assert_eq!(ask(retiring(END, 0)), (Some(Tick(END)), Tick(END)));
    assert_eq!(ask(retiring(END, 1)), (None, Tick(END - BLOCK_TICKS)));
    assert_eq!(ask(retiring(20, 1)), (Some(Tick(20)), Tick(END - BLOCK_TICKS)));
}

#[test]
fn an_outlived_roster_is_believed_only_if_its_chain_leads_on_to_a_later_one() {
    let story = retiring(20, 2);
    assert!(matches!(told(&story, &story.entries()), Err(CustodyError::Unvouched(_))));
    assert!(audited(&story, &story.entries()).has(Breach::Uncheckable));

    let entries = followed_on(&story, story.entries(), CheckpointId::default());
    assert_eq!(told(&story, &entries).unwrap(), (Some(Tick(20)), Tick(END + 3)));
    assert_eq!(audited(&story, &entries).violations, []);
}

#[test]
fn a_checkpoint_that_an_outlived_roster_vouches_for_must_be_named_by_the_true_chain() {
    let story = retiring(20, 2);
    let starting_from = |state: &Checkpoint| {
        let Entry::Checkpoint { proof, .. } = story.served(&story.state(WEST, 10)) else {
            panic!()
        };
        let entries = story.entries_from(WEST, 10, story.served(state));
        told(&story, &followed_on(&story, entries, proof.header.checkpoint))
    };
    let state = story.state(WEST, 10);
    assert!(starting_from(&state).is_ok());
    let forged = changed(&state, |it| it.residents[0].entity.agency = AgencyId(2));
    assert!(matches!(starting_from(&forged), Err(CustodyError::Unvouched(_))));
}

/// How many entities a branch at this tick has.
fn branched(story: &Story, entries: &[Entry], tick: u32) -> Result<usize, TimelineError> {
    let dir = story.record(entries);
    let mut timeline = Timeline::open(story.fixture.world.detached(), dir.path())?;
    Ok(timeline.branch_at(Tick(tick))?.genesis.iter().map(|it| it.residents.len()).sum())
}

#[test]
fn the_last_block_before_a_gap_is_part_of_the_gap_if_retired_keys_could_have_made_it() {
    let story = retiring(END, 1);
    let mut entries = Story { ends: [10, END, END], ..story.clone() }.entries();
    entries.extend([
        Entry::Gap { region: WEST, after: Tick(10) },
        story.served(&story.state(WEST, 20)),
    ]);
    entries.extend(story.blocks(WEST).into_iter().skip(4).map(Entry::Block));
    let dir = story.record(&entries);
    let mut timeline = Timeline::open(story.fixture.world.detached(), dir.path()).unwrap();
    let before = timeline.stretches()[0];
    timeline.happenings(before).unwrap();
    let gaps = Vec::from_iter(timeline.gaps().iter().map(|it| (it.after.0, it.until.0)));
    assert_eq!((before.end.0, gaps), (10 - BLOCK_TICKS, vec![(10 - BLOCK_TICKS, 20)]));
}

#[test]
fn a_branch_rests_on_no_block_that_retired_keys_could_have_made() {
    let once = retiring(END, 1);
    assert_eq!(branched(&once, &once.entries(), END - BLOCK_TICKS).unwrap(), 1);
    assert!(matches!(branched(&once, &once.entries(), END), Err(TimelineError::TooLate(_))));

    let twice = retiring(20, 2);
    let refusal = branched(&twice, &twice.entries(), 30).unwrap_err().to_string();
    assert!(refusal.contains("retired keys could have forged"), "{refusal}");
    let entries = followed_on(&twice, twice.entries(), CheckpointId::default());
    assert_eq!([10, 30].map(|tick| branched(&twice, &entries, tick).unwrap()), [1, 0]);
}

/// The truth is that the fire is never retired.
fn forged_and_true() -> (Story, Story) {
    let forged = retiring(20, 2);
    (forged.clone(), changed(&forged, |it| it.events.clear()))
}

/// The decoy is a true header of the present roster, which the replay skips for its spoilt changes.
#[test]
fn a_true_block_vouches_for_no_forged_chain_that_is_recorded_after_it() {
    let (forged, truth) = forged_and_true();
    let mut entries = followed_on(&truth, truth.entries(), CheckpointId::default());
    let is_west = |it: &Entry| matches!(it, Entry::Block(it) if it.header().region == WEST);
    let west = Vec::from_iter(entries.extract_if(.., |it| is_west(it)));
    let Some(Entry::Block(newest)) = west.last().cloned() else { panic!() };
    entries.push(Entry::Block(CertifiedBlock { changes: vec![0].into(), ..newest }));
    entries.extend(forged.blocks(WEST).into_iter().map(Entry::Block));
    assert!(matches!(branched(&truth, &entries, 30), Err(TimelineError::Spoilt { .. })));
}

/// The decoy needs no chain to vouch for it, and the replay skips it as false. It is a genesis, or a
/// checkpoint whose proof is of the present roster.
#[test]
fn a_forged_checkpoint_cannot_hide_behind_a_false_state() {
    let (_, truth) = forged_and_true();
    let state = truth.state(WEST, 10);
    let behind = |decoy| {
        let emptied = changed(&state, |it| it.residents.clear());
        let mut entries = truth.entries_from(WEST, 10, truth.served(&emptied));
        entries.insert(0, decoy);
        branched(&truth, &followed_on(&truth, entries, CheckpointId::default()), 30)
    };
    let genesis = Entry::Genesis { region: WEST, bytes: vec![0].into() };
    assert!(matches!(behind(genesis), Err(TimelineError::Unvouched(_))));
    let Entry::Checkpoint { proof, .. } = truth.served(&state) else { panic!() };
    let (height, first_tick, last_tick) = (Height(2_000), Tick(2_000), Tick(2_000));
    let present = Header { edition: EditionId(2), height, first_tick, last_tick, ..*proof.header };
    let (proof, bytes) = (truth.fixture.certify(present).into(), vec![0].into());
    assert!(matches!(
        behind(Entry::Checkpoint { proof, bytes }),
        Err(TimelineError::Spoilt { .. })
    ));
}

#[test]
fn a_fork_that_retired_keys_could_have_forged_is_counted_as_lapsed_and_convicts_nobody() {
    let found = |replaced| {
        let story = retiring(20, replaced);
        let ours = story.block(WEST, 10).commit;
        let theirs = Header { leader: Seat(3), ..(*ours.header).clone() };
        let theirs = story.certify(theirs, vec![Vec::new()]).commit;
        let mut entries = story.entries();
        entries.push(Entry::Evidence(Evidence::Fork([ours, theirs])));
        let findings = audited(&story, &entries);
        let counts = (findings.evidence.len(), findings.lapsed_evidence, findings.false_evidence);
        (findings.has(Breach::Fork), counts)
    };
    assert_eq!([0, 1].map(found), [(true, (1, 0, 0)), (false, (0, 1, 0))]);
}

#[test]
fn a_rival_in_a_second_recording_is_a_fork_unless_it_is_uncertified_or_its_roster_has_changed() {
    let found = |replaced, spoil: fn(&mut Arc<Commit>)| {
        let story = retiring(20, replaced);
        // It shares a tick with our second block, but not its height.
        let rival = Header { height: Height(30), ..**story.block(WEST, 10).header() };
        let mut rival = story.certify(rival, vec![Vec::new()]);
        spoil(&mut rival.commit);
        let (ours, theirs) = (story.record(&story.entries()), story.record(&[Entry::Block(rival)]));
        let source = Source { others: &[theirs.path().into()], ..ours.path().into() };
        let findings = audit_recording(story.fixture.world.detached(), source).unwrap();
        Vec::from_iter(findings.violations.iter().map(|it| it.kind))
    };
    assert_eq!(found(0, |_| {}), [Breach::Fork]);
    assert_eq!(found(1, |_| {}), [Breach::Uncheckable]);
    assert_eq!([0, 1].map(|replaced| found(replaced, spoil_signature)), [[], []]);
}

#[test]
fn the_vouched_blocks_are_those_of_the_recordings_own_chain_as_far_as_it_is_believed() {
    let story = retiring(20, 1);
    let decoy = [Entry::Block(retiring(END, 1).block(WEST, 20))];
    let vouched = |entries: [&[Entry]; 2]| {
        let dir = story.record(&entries.concat());
        let recording = Recording::open(&story.fixture.world, dir.path()).unwrap();
        Vec::from_iter(vouched_blocks(&recording).unwrap().filter(|it| it.header().region == WEST))
    };
    let mut due = story.blocks(WEST);
    due.pop();
    assert_eq!(vouched([&story.entries(), &decoy]), due);
    assert_eq!(vouched([&decoy, &story.entries()]), [], "it is the chain, and has no child");
}

#[test]
fn an_outlived_roster_is_believed_as_far_as_the_readers_own_recorder_has_signed() {
    let (story, us) = (retiring(20, 2), AgencyId(1));
    let world = &story.fixture.world;
    // It is signed in this agency's name, with that one's key, as far as this tick.
    let read = |(name, key): (u16, usize), tick| {
        let mut entries = story.entries();
        let is_later =
            |it: &mut Entry| matches!(it, Entry::Block(it) if it.header().last_tick.0 > tick);
        let later = Vec::from_iter(entries.extract_if(.., is_later));
        let folder = story.record(&later);
        let (mut recorder, _) = Recorder::resume(world, folder.path()).unwrap();
        recorder.sign_as(AgencyId(name), story.fixture.agency_keys[key].clone());
        entries.iter().for_each(|entry| recorder.append(entry).unwrap());
        recorder.finish().unwrap();
        let source = Source { believed: &[us], ..folder.path().into() };
        let until = custody(world.detached(), source, FIRST).ok().map(|found| found.until.0);
        (until, audit_recording(world.detached(), source).unwrap().ok)
    };
    assert_eq!(read((1, 1), END), (Some(END), true));
    assert_eq!(read((1, 1), END - BLOCK_TICKS), (Some(END - BLOCK_TICKS), false));
    assert_eq!(read((2, 2), END), (None, false));
    assert_eq!(read((1, 2), END), (None, false));
}

/// The last tick of the west that an archive gives, and whether it refuses to go further.
fn archived(story: &Story, entries: &[Entry]) -> Result<(u32, bool), TimelineError> {
    let dir = story.record(entries);
    let archive = Archive::new(Recording::open(&story.fixture.world.detached(), dir.path())?);
    archive.state(WEST, Tick(0))?;
    let blocks = Vec::from_iter(archive.blocks_after(WEST, Tick(0))?);
    let last = blocks.iter().flatten().map(|it| it.header().last_tick.0).max();
    Ok((last.unwrap_or(0), blocks.iter().any(Result::is_err)))
}

#[test]
fn an_archive_gives_no_block_that_retired_keys_could_have_made() {
    let ask = |story: Story| archived(&story, &story.entries());
    assert_eq!(ask(retiring(END, 0)).unwrap(), (END, false));
    assert_eq!(ask(retiring(END, 1)).unwrap(), (END - BLOCK_TICKS, true));
    assert!(matches!(ask(retiring(20, 2)), Err(TimelineError::Unvouched(_))));
    let twice = retiring(20, 2);
    let entries = followed_on(&twice, twice.entries(), CheckpointId::default());
    assert_eq!(archived(&twice, &entries).unwrap(), (END + 3, false));
}

#[test]
fn an_archive_stops_at_a_block_that_is_altered_or_uncertified_or_of_another_chain() {
    let story = retiring(20, 0);
    let true_one = story.block(WEST, 20);
    let with = |block: CertifiedBlock| {
        let mut entries = story.entries();
        let place = entries.iter().position(|it| *it == Entry::Block(true_one.clone())).unwrap();
        entries[place] = Entry::Block(block);
        archived(&story, &entries).unwrap()
    };
    let orphan = Header { parent: Hash::default(), ..**true_one.header() };
    let spoilt = [
        changed(&true_one, |it| it.changes = story.block(WEST, 1).changes),
        changed(&true_one, |it| spoil_signature(&mut it.commit)),
        story.certify(orphan, vec![Vec::new()]),
    ];
    assert_eq!(spoilt.map(with), [(true_one.header().first_tick.0 - 1, true); 3]);
}

/// `baton audit --edition` refuses to read with a world that lacks the edition, as the first here does.
#[test]
fn retired_keys_mislead_a_reader_only_if_it_goes_by_another_edition_than_the_present() {
    let story = retiring(20, 2);
    let (recording, present) = (story.record(&story.entries()), story.fixture.world.clone());
    let is_believed =
        |world| custody(world, recording.path(), FIRST).is_ok_and(|it| it.retired.is_some());
    let first = retiring(20, 0).fixture.world.clone();
    assert!(is_believed(first.clone()) && !is_believed(present.clone()));
    assert_ne!(first.edition().hash(), present.edition().hash());
}
