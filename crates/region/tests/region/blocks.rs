//! Which blocks are valid, what staging shows, and when checkpoints are taken and vouched for.

use std::sync::Arc;

use baton_protocol::{Kind::*, *};
use baton_region::{InvalidBlock::*, *};

use crate::land::*;

fn idle(ticks: usize) -> Inputs {
    block(vec![TickInputs::default(); ticks])
}

fn advance(region: &mut Region, ticks: usize) -> Committed {
    region.stage(Seat(0), &idle(ticks)).unwrap();
    region.commit()
}

fn next_capture(region: &mut Region) -> Arc<Capture> {
    (0..10).find_map(|_| advance(region, 1).checkpoint).expect("one in every period")
}

#[test]
fn invalid_blocks_are_named_and_change_nothing() {
    let Land { mut regions, .. } =
        Land::with(&[], |charter| charter.agencies[0].quotas.commands_max = 2);
    let region = &mut regions[0];
    (0..3).for_each(|_| drop(advance(region, 40)));
    let staged = region.stage(Seat(1), &idle(1)).unwrap();

    let batches = |from, tick, verdicts| {
        let verdicts = vec![Verdict::Accept; verdicts];
        let batch = Batch { tick: Tick(tick), verdicts, ..Batch::default() };
        TickInputs { batches: vec![(from, Hashed::new(batch))], ..TickInputs::default() }
    };
    let forks = |forks: &[RegionId]| TickInputs { forks: forks.into(), ..TickInputs::default() };
    let commands = |region, agency, tick, lengths: &[usize], bytes| {
        let order = Order::Entity(FIRST, Action::Set(vec![0; bytes][..].into()));
        let (valid_from, valid_until) = (Tick(0), Tick(200));
        let command = Command { number: 1, after: None, valid_from, valid_until, order };
        let (agency, client, tick) = (AgencyId(agency), ClientId(1), Tick(tick));
        let list = |len: &usize| vec![command.clone(); *len];
        let all =
            lengths.iter().map(|len| Commands { region, agency, client, tick, list: list(len) });
        block([TickInputs { commands: all.map(Hashed::new).collect(), ..TickInputs::default() }])
    };
    let rejoins = |seat, count| Inputs {
        rejoins: vec![Rejoin { seat: Seat(seat), nonce: Hash::ZERO }; count],
        ..idle(1)
    };
    let cases = [
        (idle(41), Ticks),
        (rejoins(4, 1), NoSuchSeat(Seat(4))),
        (rejoins(0, 5), TooManyRejoins),
        (block([batches(A, 1, 1)]), NotANeighbour(A)),
        (block([batches(B, 121, 1)]), BatchTooEarly(B)),
        (block([batches(B, 1, BLOCK_INPUT_BYTES_MAX)]), TooLarge),
        (block([forks(&[B]), batches(B, 1, 1)]), Severed(B)),
        (block([forks(&[B, B])]), Severed(B)),
        (block([forks(&[RegionId(9)])]), NotANeighbour(RegionId(9))),
        (commands(B, 0, 121, &[1], 0), CommandsElsewhere(B)),
        (commands(A, 4, 121, &[1], 0), NoSuchAgency(AgencyId(4))),
        (commands(A, 0, 122, &[1], 0), CommandsOutOfTime(AgencyId(0))),
        (commands(A, 0, 20, &[1], 0), CommandsOutOfTime(AgencyId(0))),
        (commands(A, 0, 21, &[0], 0), CommandsSize(AgencyId(0))),
        (commands(A, 0, 21, &[1], COMMANDS_BYTES_MAX), CommandsSize(AgencyId(0))),
        (commands(A, 0, 21, &[2, 1], 0), CommandsOverQuota(AgencyId(0))),
    ];
    for (inputs, error) in cases {
        assert_eq!(region.stage(Seat(0), &inputs), Err(error));
    }
    assert_eq!(region.stage(Seat(4), &idle(1)), Err(NoSuchSeat(Seat(4))));
    region.commit();
    assert_eq!((region.tip().hash, region.tip().leader), (staged.header.hash(), Seat(1)));

    region.stage(Seat(0), &block([forks(&[B])])).unwrap();
    region.commit();
    assert_eq!(region.stage(Seat(0), &block([batches(B, 1, 1)])), Err(Severed(B)));
}

#[test]
fn a_border_that_the_pinned_block_severs_is_closed_only_to_the_block_on_top() {
    let Land { mut regions, .. } = Land::new(&[eastbound(Person, 1)]);
    let region = &mut regions[A.index()];
    let severing = block([TickInputs { forks: vec![B], ..TickInputs::default() }]);
    region.stage(Seat(0), &severing).unwrap();
    assert!(region.pin());
    assert_eq!(region.stage(Seat(0), &severing), Err(InvalidBlock::Severed(B)));
    assert_eq!(region.check(Seat(0), &severing), Ok(()));
    region.unpin();
    assert!(region.stage(Seat(0), &severing).is_ok());
}

#[test]
fn a_block_that_must_vouch_for_the_pinned_blocks_checkpoint_waits_for_its_commit() {
    for (delay, bears_any_block) in [(3, false), (BLOCK_TICKS_MAX, false), (41, true)] {
        let Land { mut regions, .. } = Land::with(&[], |Charter { limits, .. }| {
            (limits.checkpoint_ticks, limits.checkpoint_delay_ticks) = (50, delay);
        });
        let region = &mut regions[A.index()];
        region.stage(Seat(0), &idle(40)).unwrap();
        region.commit();
        let Staged { header, .. } = region.stage(Seat(0), &idle(10)).unwrap();
        assert_eq!((region.bears_any_block(&header), region.pin()), (bears_any_block, true));
        let ticks = delay.min(BLOCK_TICKS_MAX) as usize;
        assert!(region.stage(Seat(0), &idle(ticks - 1)).is_ok());
        let refusal = region.stage(Seat(0), &idle(ticks)).err();
        assert_eq!(refusal, (!bears_any_block).then_some(InvalidBlock::VouchesTooSoon));
        let id = region.commit().checkpoint.unwrap().id();
        let next = region.stage(Seat(0), &idle(ticks)).unwrap();
        assert_eq!(next.header.checkpoint == id, !bears_any_block);
    }
}

#[test]
fn a_staged_block_does_not_show_in_what_is_sent() {
    let Land { mut regions, .. } = Land::new(&[eastbound(Person, 1)]);
    let region = &mut regions[0];
    let shown =
        |it: &Region| (it.tip(), it.heads().clone(), it.border(B).cloned(), it.oldest_open(B));
    let before = shown(region);
    let staged = region.stage(Seat(0), &idle(1)).unwrap();
    assert_ne!(staged.header.streams, region.heads().hash());
    assert_eq!(shown(region), before);
    region.commit();
    assert_eq!(region.oldest_open(B), Some(Tick(1)));
}

#[test]
fn a_neighbour_cannot_trim_an_open_release() {
    let Land { mut regions, .. } = Land::new(&[eastbound(Person, 1), eastbound(Person, 3)]);
    let region = &mut regions[0];
    advance(region, 2);
    let verdicts = vec![Verdict::Accept];
    let batch = Batch { tick: Tick(2), consumed: u64::MAX, verdicts, ..Batch::default() };
    let inputs = TickInputs { batches: vec![(B, Hashed::new(batch))], ..TickInputs::default() };
    region.stage(Seat(0), &block([inputs])).unwrap();
    region.commit();
    let border = region.border(B).unwrap();
    assert_eq!((border.outbox_start.count, border.outbox_first_release), (1, 1));
    assert_eq!(border.open().map(|(number, ..)| number).collect::<Vec<_>>(), [1]);
}

#[test]
fn checkpoints_are_staggered_and_vouched_for_after_the_delay() {
    let Land { mut regions, fixture, .. } = Land::new(&[]);
    let first = [1, 2, 3].map(|n| next_capture(&mut regions[n]).tick().0);
    assert_eq!(first, [3, 6, 2]);

    let region = &mut regions[0];
    let capture = next_capture(region);
    assert_eq!((capture.region(), capture.height(), capture.tick()), (A, Height(7), Tick(7)));
    advance(region, 2);
    assert_eq!(region.tip().checkpoint, fixture.world.region(A).genesis);
    // No worker has encoded it, so the region works out the id itself.
    assert!(advance(region, 1).checkpoint.is_none());
    let (id, bytes) = capture.encode();
    assert!(id.names(&bytes));
    assert_eq!(region.tip().checkpoint, id);
}

#[test]
fn a_checkpoint_is_skipped_while_the_last_awaits_its_header() {
    let Land { mut regions, .. } = Land::new(&[]);
    let region = &mut regions[0];
    let taken = [13, 1, 7].map(|ticks| advance(region, ticks).checkpoint.map(|it| it.tick().0));
    assert_eq!(taken, [Some(13), None, Some(21)]);
}

#[test]
fn a_capture_stays_as_it_was_however_late_it_is_encoded() {
    let crowd = vec![entity(Person, metres(95, 95), Plan::Wander { turn_ticks: 9 }); 500];
    let fixture = fixture(&crowd, |charter| charter.limits.open_ticks = 1_000);
    let [mut prompt, mut late] = [(); 2].map(|()| restore(&fixture, A, &fixture.genesis[0]));
    let expected = [(); 9].map(|()| next_capture(&mut prompt).encode());
    // Three at a time, so that pages are shared again while they still hold patches.
    for expected in expected.chunks(3) {
        let captures = [(); 3].map(|()| next_capture(&mut late));
        assert_eq!(captures.map(|capture| capture.encode()), expected);
    }
    assert!(late.entity_count() < 300);
}

#[test]
fn a_checkpoint_that_makes_no_sense_is_refused() {
    let mut land = Land::new(&[eastbound(Person, 50), eastbound(Person, 60)]);
    land.run(7);
    let sound: Checkpoint = decode(land.history[0][6].checkpoint.as_ref().unwrap()).unwrap();
    let error = |region, bytes: &[u8]| {
        let world = land.fixture.world.clone();
        Region::restore(world, Arc::new(StandardRules), region, bytes).err().unwrap().to_string()
    };
    let after = |change: fn(&mut Checkpoint)| {
        let mut checkpoint = sound.clone();
        change(&mut checkpoint);
        error(A, &encode(&checkpoint))
    };
    assert!(error(A, b"nonsense").contains("undecodable"));
    assert!(error(RegionId(4), &encode(&sound)).contains("no region 4"));
    assert!(error(B, &encode(&sound)).contains("another region"));
    assert!(after(|it| it.header = None).contains("not the genesis"));
    assert!(after(|it| it.residents.reverse()).contains("entity 0"));
    assert!(after(|it| it.next_serial = 1).contains("entity 1"));
    assert!(
        after(|it| it.residents[0].entity.status = Status::Aboard(SECOND)).contains("entity 0")
    );
    assert!(after(|it| it.residents[1].entity.speed = u32::MAX).contains("entity 1"));
    assert!(after(|it| it.residents[1].entity.invited = Some(AgencyId(4))).contains("entity 1"));
    assert!(after(|it| it.accounts.truncate(3)).contains("accounts"));
    assert!(after(|it| it.accounts[0].ids_left += 2).contains("accounts"));
    assert!(after(|it| it.accounts[0].motion = i64::MAX).contains("accounts"));
    assert!(after(|it| it.accounts[3].commands = i64::MIN).contains("accounts"));
    assert!(after(|it| it.borders[0].judged = u64::MAX).contains("border with region 1"));
    assert!(after(|it| it.borders[0].settled = 1).contains("border with region 1"));
    assert!(after(|it| it.borders[2].neighbour = A).contains("border with region 0"));
}

#[test]
fn a_block_of_another_edition_is_refused_and_changes_nothing() {
    let Land { mut regions, .. } = Land::with(&[], |_| {});
    let region = &mut regions[0];
    let honest = region.stage(Seat(1), &idle(1)).unwrap();
    assert_eq!(region.stage_proposed(&honest.header, &idle(1)).as_ref(), Ok(&honest));

    let header = Header { edition: EditionId(1), ..Header::clone(&honest.header) };
    assert_eq!(region.stage_proposed(&header, &idle(1)), Err(WrongEdition(EditionId(1))));
    region.commit();
    assert_eq!(region.tip().hash, honest.header.hash());
}

#[test]
fn a_checkpoint_of_an_unknown_edition_is_refused() {
    let Land { mut regions, fixture, .. } = Land::with(&[], |charter| {
        (charter.limits.checkpoint_ticks, charter.limits.checkpoint_delay_ticks) = (5, 2);
    });
    let mut checkpoint: Checkpoint = decode(&next_capture(&mut regions[0]).encode().1).unwrap();
    let restore = |checkpoint: &Checkpoint| {
        Region::restore(fixture.world.clone(), Arc::new(StandardRules), A, &encode(checkpoint))
            .err()
    };
    assert!(restore(&checkpoint).is_none());
    let header = Header::clone(&checkpoint.header.unwrap());
    checkpoint.header = Some(Hashed::new(Header { edition: EditionId(1), ..header }));
    assert!(matches!(restore(&checkpoint), Some(RestoreError::Header)));
}

#[test]
fn a_capture_names_its_own_region() {
    assert_eq!(next_capture(&mut Land::new(&[]).regions[1]).region(), B);
}
