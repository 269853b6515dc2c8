//! What is written can be read back, and what is wrong is pointed at.

use std::{collections::BTreeSet, fs, os::unix::fs::PermissionsExt};

use baton_protocol::{testing::Fixture, *};
use baton_setup::*;
use tempfile::tempdir;

#[test]
fn a_world_file_reads_back_as_the_same_world() {
    let odd = |charter: &mut Charter| {
        charter.name = "a \"quoted\"\nname".into();
        charter.origin = [-121.900_000_000_1, 1e-7];
        charter.limits.open_ticks = 7;
        charter.regions[0].bounds.max.x = 100_001;
        charter.regions[1].bounds.min.x = 100_001;
        charter.regions[1].bounds.max.x = WORLD_SIDE_MM_MAX - 1;
    };
    let world = Fixture::with(2, 1, 2, |_, _| Vec::new(), odd).world;
    let read = parse_world(&TomlFile::new("w.toml", WorldText(&world).to_string())).unwrap();
    assert_eq!((read.to_charter(), read.id()), (world.to_charter(), world.id()));
}

#[test]
fn a_mistake_names_its_file_line_and_key() {
    let text = WorldText(&Fixture::grid(2, 2, 1).world).to_string();
    // What is changed, to what, the text of the line that is blamed, and the message.
    let mistakes = [
        ("format = ", "new = 1\nformat = 70", "format = 70", "format: it uses format 70"),
        ("tick_hz = 20", "tick_hz = 0", "tick_hz = 0", "tick_hz: must be from 1 to 1000"),
        ("tick_hz = 20", "tick_hz = 'x'", "tick_hz = 'x'", "tick_hz: invalid type"),
        ("tick_hz = 20", "tick_hz = 2 0", "tick_hz = 2 0", "tick_hz: "),
        ("open_ticks", "opne_ticks", "opne", "limits.opne_ticks: unknown field"),
        ("agency = \"agency-2\"", "agency = 'x'", "'x'", "server.2.agency: there is no agency"),
        ("name = \"agency-1\"", "name = '../x'", "../x", "agency.1.name: must be 1 to 64"),
        ("1:7403", "1", "127.0.0.1\"", "server.3.address: must be host:port"),
        (
            "address = \"127.0.0.1:7401\"",
            "",
            "[[server]]  # 1",
            "server.1: missing field `address`",
        ),
        ("key = \"", "key = \"zz", "zz", "agency.0.key: expected 64 hex digits"),
        ("[100.0, 0.0,", "[99, 0.0,", "[99,", "region.1.bounds: overlaps region 0"),
        ("[100.0, 0.0,", "[nan, 0.0,", "[nan,", "region.1.bounds: must be metres"),
        ("first_leader = 3", "first_leader = 9", "leader = 9", "region.3.first_leader: is not"),
        ("[0, 1, 2, 3]", "[0, 1, 3]", "[0, 1, 3]", "region.0.servers: f = 1 needs 4 servers"),
    ];
    for (right, wrong, blamed, message) in mistakes {
        let text = text.replacen(right, wrong, 1);
        let line = 1 + text.lines().position(|line| line.contains(blamed)).unwrap();
        let error = parse_world(&TomlFile::new("w.toml", text)).unwrap_err().to_string();
        assert!(error.starts_with(&format!("w.toml:{line}: {message}")), "{wrong}: {error}");
    }
}

#[test]
fn a_world_file_that_names_no_format_is_refused_as_format_1() {
    let text = WorldText(&Fixture::grid(1, 1, 1).world).to_string();
    let old = text.replace(&format!("format = {FORMAT}\n"), "");
    let error = parse_world(&TomlFile::new("w.toml", old)).unwrap_err();
    assert_eq!(
        error.problem,
        format!("it uses format 1, and this version of Baton uses format {FORMAT}")
    );
}

#[test]
fn an_empty_world_file_is_not_taken_for_one_of_format_1() {
    assert_eq!(
        parse_world(&TomlFile::new("w.toml", "\n")).unwrap_err().problem,
        "the file is empty"
    );
}

#[test]
fn a_key_file_is_private_and_is_never_overwritten() {
    let dir = tempdir().unwrap();
    let (path, key) = (dir.path().join("keys/a.key"), new_key());
    write_key(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(write_key(&path, &new_key()).unwrap_err().problem.contains("already exists"));
    assert_eq!(read_key(&path).unwrap().public(), key.public());
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(read_key(&path).unwrap_err().problem.contains("chmod"));
}

#[test]
fn an_agency_finds_its_own_keys_in_a_world_assembled_from_cards() {
    let dir = tempdir().unwrap();
    let folder = |name: &str| WorldFolder::new(dir.path().join(name));
    let cards = [("a", 1), ("b", 2), ("c", 1), ("d", 2), ("e", 0)].map(|(name, servers)| {
        let addresses = (1..=servers).map(|port| format!("{name}:{port}").parse().unwrap());
        let card = Card::enrol(&folder(name), name.parse().unwrap(), addresses).unwrap();
        card.write(&folder(name).card_file(name)).unwrap();
        Card::read(&folder(name).card_file(name)).unwrap()
    });
    let mut charter = Fixture::grid(1, 1, 1).world.to_charter();
    (charter.agencies, charter.servers) = members(&cards, Quotas::DEFAULT);
    let world = World::new(charter.clone()).unwrap();
    assert!(cards.iter().all(|card| card.check_against(&world).is_ok()));
    assert_eq!(folder("d").own_agencies(&world), [AgencyId(3)]);
    assert_eq!(folder("d").own_servers(&world), [ServerId(3), ServerId(5)]);
    folder("d").read_key(&world, Party::Server(ServerId(5))).unwrap();

    charter.servers[5].key = new_key().public();
    let swapped = World::new(charter).unwrap();
    assert!(cards[3].check_against(&swapped).is_err());
    assert!(folder("d").read_key(&swapped, Party::Server(ServerId(5))).is_err());
}

#[test]
fn a_genesis_must_be_the_one_that_the_world_names() {
    let dir = tempdir().unwrap();
    let (folder, fixture) = (WorldFolder::new(dir.path()), Fixture::grid(2, 1, 1));
    assert_eq!(folder.read_genesis(&fixture.world, RegionId(1)).unwrap(), fixture.genesis[1]);
    fs::create_dir(dir.path().join("genesis")).unwrap();
    fs::write(folder.genesis_file(RegionId(1)), &fixture.genesis[0]).unwrap();
    assert!(folder.read_genesis(&fixture.world, RegionId(1)).is_err());
}

#[test]
fn the_projection_has_the_earths_scale_and_loses_no_millimetre() {
    // A degree at 45 degrees is 78,847 m of longitude and 111,132 m of latitude.
    let degree = Projection::new([10.0, 45.0]).point([11.0, 46.0]).unwrap();
    assert_eq!([degree.x, degree.y].map(|mm| metres(mm).round()), [78_847.0, 111_132.0]);
    let (over_the_date_line, point) =
        (Projection::new([179.9, -17.0]), Point { x: 64_000_001, y: 3 });
    assert!(over_the_date_line.lon_lat(point)[0] < -179.0);
    assert_eq!(over_the_date_line.point(over_the_date_line.lon_lat(point)), Some(point));
}

#[test]
fn reservations_share_no_port() {
    let all = [5, 70, 63].map(|count| Ports::reserve(count).unwrap());
    assert_eq!(BTreeSet::from_iter(all.iter().flat_map(Ports::addresses)).len(), 138);
}
