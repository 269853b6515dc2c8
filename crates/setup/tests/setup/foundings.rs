//! The file that agencies pass round to upgrade a world of format 8.

use baton_protocol::{testing::Fixture, *};
use baton_setup::FoundingFile;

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
    file.raise(&world, ServerId(0), None, Some(&lock), None, 1_700_000_000_000_000);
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

#[test]
#[should_panic(expected = "known issue K7")]
fn a_founding_that_may_be_signed_has_a_change_that_only_a_late_disk_holds() {
    let fixture =
        Fixture::with(1, 1, 1, |_, _| Vec::new(), |charter| charter.format = OLDEST_FORMAT);
    let (world, unix_us) = (&fixture.world, fixture.world.first_schedule().due_us(Tick(9)));
    let held_by_late_disk = format8::SignedSchedule {
        schedule: world.first_schedule().changed(ClockChange::Pause, unix_us).unwrap(),
        catch_up_us: 0,
        drafted_us: unix_us,
        follows_outage: false,
        first_change: Tick(10),
        signatures: Signatures::default(),
    };
    let mut file = FoundingFile::new(world, 60, unix_us);
    (0..3).for_each(|server| file.raise(world, ServerId(server), None, None, None, unix_us));
    let is_undone = file.unsurveyed(world).is_none() && file.lacks_schedule(&held_by_late_disk);
    assert!(!is_undone, "known issue K7: the founding undoes it");
}
