//! Decoding, and the arithmetic that servers, clients and the audit all rely on. The audit cannot
//! catch a mistake here, since it would make the same one.

use std::time::Duration;

use baton_protocol::*;

use crate::samples::*;

#[test]
fn bytes_decode_only_as_exactly_one_whole_value() {
    let bytes = encode(&entity());
    assert_eq!(decode::<Entity>(&bytes).unwrap(), entity());
    assert!((0..bytes.len()).all(|length| decode::<Entity>(&bytes[..length]).is_err()));
    assert!(decode::<Entity>(&[&bytes[..], &[0]].concat()).is_err());
}

#[test]
fn attributes_decode_up_to_a_mebibyte() {
    let decoded = |length| decode::<Attributes>(&encode(&vec![7u8; length]));
    assert_eq!(*decoded(3).unwrap(), *Attributes::from(&[7; 3][..]));
    assert_eq!(*decoded(1 << 20).unwrap(), vec![7; 1 << 20]);
    assert!(decoded((1 << 20) + 1).unwrap_err().to_string().contains("over 1 MiB"));
}

#[test]
fn the_largest_things_fit_in_what_carries_them() {
    const {
        assert!(ATTRIBUTE_BYTES_MAX + 8 * WAYPOINTS_MAX < COMMANDS_BYTES_MAX);
        assert!(COMMANDS_BYTES_MAX < CLIENT_FRAME_BYTES_MAX);
        assert!(COMMANDS_BYTES_MAX < BATCH_BYTES_FULL && BATCH_BYTES_FULL < BLOCK_INPUT_BYTES_MAX);
        assert!(COMMANDS_BYTES_MAX < BLOCK_COMMANDED_BYTES_MAX);
        assert!(3 * (OPEN_TICKS_MAX as usize) < SLICE_BATCHES_MAX, "all that a border keeps");
        assert!(BLOCK_INPUT_BYTES_MAX + 64 * BLOCK_INPUTS_MAX < PEER_FRAME_BYTES_MAX);
        assert!(
            BLOCK_INPUTS_MAX > 8 * BLOCK_TICKS_MAX as usize,
            "a batch from each neighbour in each tick"
        );
        assert!(BLOCK_INPUT_BYTES_MAX + BLOCK_COMMANDED_BYTES_MAX < SERVER_FRAME_BYTES_MAX);
        assert!(0 < CHUNK_BYTES_MAX && CHUNK_BYTES_MAX < SERVER_FRAME_BYTES_MAX);
    }
}

#[test]
fn an_entitys_id_holds_its_birthplace_and_serial() {
    let id = EntityId::new(RegionId(u16::MAX), 7);
    assert_eq!((id.0, id.birth(), id.serial()), (0xffff_0000_0007, Some(RegionId(u16::MAX)), 7));
    assert_eq!(EntityId(1 << 48).birth(), None);
}

#[test]
fn a_peers_numbers_never_overflow() {
    assert_eq!((Tick::NEVER.next(), Tick(1).minus(2)), (Tick::NEVER, Tick(0)));
    assert_eq!((Round(5).since(Round(2)), Round(2).since(Round(5))), (3, 0));
    assert_eq!(Commands { tick: Tick::NEVER, ..commands() }.last_tick(), Tick::NEVER);
}

#[test]
fn a_command_is_known_by_its_agency_client_and_number() {
    let commands = commands();
    let id = CommandId { agency: AgencyId(2), client: ClientId(11), number: 3 };
    assert_eq!((commands.id_of(&commands.list[0]), commands.last_tick()), (id, Tick(106)));
}

#[test]
fn a_set_of_kinds_holds_those_that_it_was_given() {
    for bits in 0..16 {
        let given =
            Vec::from_iter(Kind::ALL.into_iter().filter(|kind| bits >> *kind as u8 & 1 == 1));
        let kinds: Kinds = given.iter().chain(&given).copied().collect();
        assert!(Kind::ALL.into_iter().filter(|kind| kinds.contains(*kind)).eq(given));
    }
}

#[test]
fn an_entity_moves_only_between_the_ends_of_its_motion() {
    // From (1000, 2000) at (40, -60) a second, in ticks 10 to 30.
    let motion = entity().motion;
    for (tick, x, y) in
        [(0, 1_000, 2_000), (10, 1_000, 2_000), (15, 1_010, 1_985), (99, 1_040, 1_940)]
    {
        assert_eq!(motion.position(Tick(tick), 20), Point { x, y });
        assert_eq!(motion.delayed(7).position(Tick(tick + 7), 20), Point { x, y });
    }
    let velocity = Velocity { x: i32::MAX, y: i32::MIN };
    let wild = Motion { velocity, until: Tick::NEVER, ..motion };
    assert_eq!(wild.position(Tick::NEVER, 1), Point { x: i32::MAX, y: i32::MIN });
}

fn rect(min: [i32; 2], max: [i32; 2]) -> Rect {
    Rect { min: Point { x: min[0], y: min[1] }, max: Point { x: max[0], y: max[1] } }
}

#[test]
fn a_rectangle_holds_its_lower_edges_and_not_its_upper_ones() {
    let it = rect([10, 20], [13, 25]);
    assert_eq!((it.area(), it.widened()), (15, rect([9, 19], [14, 26])));
    assert_eq!(it.clamp(Point { x: 0, y: 99 }), Point { x: 10, y: 24 });
    assert_eq!(it.clamp(Point { x: 99, y: 0 }), Point { x: 12, y: 20 });
    for (x, y) in (8..15).flat_map(|x| (18..27).map(move |y| (x, y))) {
        let (inside, cell) =
            (it.clamp(Point { x, y }) == Point { x, y }, rect([x, y], [x + 1, y + 1]));
        assert_eq!(
            [it.contains(Point { x, y }), it.overlaps(&cell), cell.overlaps(&it)],
            [inside; 3]
        );
    }
}

#[test]
fn genesis_numbers_its_entities_from_zero() {
    let genesis = Checkpoint::genesis(REGION, [entity(), entity()]);
    let ids = genesis.residents.iter().map(|resident| resident.entity.id);
    assert!(ids.eq([0, 1].map(|serial| EntityId::new(REGION, serial))));
    assert_eq!(genesis.next_serial, 2);
}

#[test]
fn the_open_releases_are_those_not_yet_settled() {
    let outbox = [4, 5, 6].map(|tick| Hashed::new(batch(tick))).into();
    let border =
        BorderState { outbox, outbox_first_release: 10, settled: 11, ..Default::default() };
    assert!(border.open().eq([(11, Tick(5), &release()), (12, Tick(6), &release())]));
    assert!(release().residents().map(|one| one.entity.id.serial()).eq([4, 5]));
}

#[test]
fn moments_saturate_and_the_wall_clock_maps_onto_them() {
    let wait = Duration::from_micros(30);
    assert_eq!([Moment(100) + wait, Moment(100) - wait], [Moment(130), Moment(70)]);
    assert_eq!([Moment::NEVER + wait, Moment(10) - wait], [Moment::NEVER, Moment(0)]);
    assert_eq!([Moment(130) - Moment(100), Moment(100) - Moment(130)], [wait, Duration::ZERO]);
    let now = Now { steady: Moment(100), unix_us: 5_000 };
    assert_eq!([5_030, 4_970, 0].map(|unix_us| now.moment_of(unix_us)), [130, 70, 0].map(Moment));
}

#[test]
fn a_queue_of_commands_is_charged_for_at_least_the_memory_that_they_take() {
    let smallest = Command { after: None, ..commands().list.remove(0) };
    for count in [1, 5_000] {
        let commands = Hashed::new(Commands { list: vec![smallest.clone(); count], ..commands() });
        let path = vec![Hash::ZERO; Seal::PATH_MAX];
        let memory = size_of_val(&commands.list[..]) + size_of_val(&path[..]);
        let seal = Seal { sequence: 0, signature: Signature([0; 64]), path };
        let footprint = SignedCommands { commands, seal }.footprint();
        assert!((memory..2 * memory + 8_192).contains(&footprint), "{footprint} for {memory}");
    }
}

#[test]
fn a_stall_names_its_reason_round_and_servers() {
    let stall = |reason, servers: &[u16]| {
        let servers = servers.iter().copied().map(ServerId).collect();
        Stall { seconds: 5, reason, round: Round(3), servers }.to_string()
    };
    assert_eq!(stall(StallReason::NoProposal, &[2]), "round 3 has no proposal from server 2");
    assert_eq!(
        stall(StallReason::NoQuorum, &[1, 2]),
        "no quorum: nothing is heard from servers 1, 2"
    );
}

#[test]
fn each_kind_of_work_has_its_price() {
    assert_eq!(Work::signatures(3), Work::micros(120));
    assert_eq!(Work::bytes(5_000), Work::micros(5));
    assert_eq!(Work::decoding(60, 8_000), Work::micros(5));
}
