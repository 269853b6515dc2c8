//! The file that agencies pass round to upgrade a world of format 8.

use std::sync::Arc;

use baton_protocol::{testing::Fixture, *};
use baton_upgrade::{FoundingFile, Survey};

#[test]
fn a_founding_outlasts_the_roster_that_locked_its_last_tick_but_only_once_it_is_signed() {
    let mut fixture =
        Fixture::with(1, 1, 1, |_, _| Vec::new(), |charter| charter.format = OLDEST_FORMAT);
    let (world, folder) = (fixture.world.clone(), tempfile::tempdir().unwrap());
    let header = Hashed::new(Fixture::header(EditionId::FIRST, RegionId(0), 5));
    let prevote = header.vote(Round(0), VoteKind::Prevote);
    let seals = (0..3).map(|seat| (Seat(seat), fixture.sign(Seat(seat), prevote).seal));
    let lock = Frontier::Locked(header, Certificate::new(Round(0), seals.collect()));
    let mut file = FoundingFile::new(&world, 60, 0);
    file.raise(
        &world,
        ServerId(0),
        &Survey { frontier: Some(lock), ..Survey::default() },
        1_700_000_000_000_000,
    );
    let [unsigned, signed] = ["unsigned", "signed"].map(|name| folder.path().join(name));
    file.write(&unsigned).unwrap();
    fixture.agency_keys.iter().for_each(|key| file.signed.sign(&world, key).unwrap());
    file.write(&signed).unwrap();

    for leaver in [0, 1] {
        let amendment = fixture.replacement(ServerId(leaver), 90 + leaver as u8);
        let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
        Verifier::new(world.clone()).learn(enacted).unwrap();
    }
    assert_eq!(FoundingFile::read(&signed, &world).unwrap(), Some(file));
    assert!(FoundingFile::read(&unsigned, &world).is_err());
}

const SIGNED_US: i64 = 1_700_000_000_000_000;

fn older() -> Fixture {
    Fixture::with(1, 1, 1, |_, _| Vec::new(), |charter| charter.format = OLDEST_FORMAT)
}

fn disk(schedule: Option<Arc<format8::SignedSchedule>>) -> Survey {
    Survey { format: Some(format8::FORMAT), schedule, ..Survey::default() }
}

fn paused_disk(fixture: &Fixture) -> Survey {
    let first = fixture.world.first_schedule();
    let pause = first.changed(ClockChange::Pause, first.due_us(Tick(9))).unwrap();
    disk(Some(fixture.agree_in_format8(pause)))
}

fn add(fixture: &Fixture, file: &mut FoundingFile, server: u16, survey: &Survey) {
    file.raise(&fixture.world, ServerId(server), survey, SIGNED_US);
    file.attest(
        &fixture.world,
        ServerId(server),
        &fixture.server_keys[usize::from(server)],
        survey,
    );
}

fn of_three_disks(fixture: &Fixture) -> FoundingFile {
    let mut file = FoundingFile::new(&fixture.world, 60, SIGNED_US);
    (0..3).for_each(|server| add(fixture, &mut file, server, &disk(None)));
    file
}

fn awaited(fixture: &Fixture, file: &FoundingFile) -> Vec<u16> {
    file.awaited(&fixture.world).iter().map(|it| it.0).collect()
}

#[test]
fn a_founding_that_may_be_signed_has_a_change_that_only_a_late_disk_holds() {
    let fixture = older();
    let (mut file, late) = (of_three_disks(&fixture), paused_disk(&fixture));
    assert_eq!(awaited(&fixture, &file), [3]);
    add(&fixture, &mut file, 3, &late);
    assert_eq!(awaited(&fixture, &file), [0; 0]);
    assert_eq!(file.founding().schedule, late.schedule);
}

#[test]
fn no_agency_can_say_that_it_has_read_anothers_disk_or_take_that_disks_change_out() {
    let fixture = older();
    let (world, mut file) = (&fixture.world, of_three_disks(&fixture));
    file.raise(world, ServerId(3), &disk(None), SIGNED_US);
    file.attest(world, ServerId(3), &fixture.server_keys[2], &disk(None));
    assert_eq!(awaited(&fixture, &file), [3]);

    add(&fixture, &mut file, 3, &paused_disk(&fixture));
    file.signed.founding.schedule = None;
    assert_eq!(awaited(&fixture, &file), [3]);
}

#[test]
fn a_replaced_server_is_awaited_while_its_successor_has_not_taken_over() {
    let mut fixture = older();
    let amendment = fixture.replacement(ServerId(3), 90);
    let enacted = fixture.enact(fixture.bill(amendment, &[0, 1, 2]));
    Verifier::new(fixture.world.clone()).learn(enacted).unwrap();
    let mut file = of_three_disks(&fixture);
    assert_eq!(awaited(&fixture, &file), [3, 4]);

    file.attest_never_started(&fixture.world, ServerId(4), &fixture.server_keys[4]);
    assert_eq!(awaited(&fixture, &file), [3]);
    add(&fixture, &mut file, 0, &Survey { mates: [ServerId(4)].into(), ..disk(None) });
    assert_eq!(awaited(&fixture, &file), [3, 4]);
}
