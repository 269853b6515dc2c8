use baton_protocol::{testing::Fixture, *};

const AGENCY: AgencyId = AgencyId(0);

fn list(region: RegionId, numbers: &[u64]) -> Commands {
    let command = |&number| {
        let order = Order::Pinned(EntityId(number), Action::Retire);
        Command { number, after: None, valid_from: Tick(5), valid_until: Tick(105), order }
    };
    let list = numbers.iter().map(command).collect();
    Commands { region, agency: AGENCY, client: ClientId(1), tick: Tick(5), list }
}

/// Twelve regions on four servers, and two of them that are siblings.
fn siblings() -> (Fixture, [RegionId; 2]) {
    let fixture = Fixture::grid(4, 3, 1);
    let edition = fixture.world.edition();
    let pair =
        fixture.world.region_ids().find_map(|it| edition.siblings(it).first_chunk().copied());
    let pair = pair.expect("some regions share a group");
    (fixture, pair)
}

#[test]
fn a_groups_list_is_packed_verified_and_gives_each_region_its_commands_in_order() {
    let (fixture, [a, b]) = siblings();
    let (world, lists) = (&fixture.world, vec![list(b, &[9, 2]), list(a, &[4])]);
    let joined = GroupCommands::of(lists.clone()).unwrap();
    let (signed, mut bytes) =
        (SignedGroupCommands::new(&fixture.agency_keys[0], world, joined), Vec::new());
    pack(world, &mut Memory::default(), &signed, &mut bytes);
    let (unpacked, _) = unpack(world, &mut Memory::default(), &bytes, encoded_len(&signed));
    let verified = Verifier::new(world.clone()).group_commands(EditionId::FIRST, unpacked.unwrap());
    let verified = verified.unwrap().into_inner();
    assert_eq!(verified, signed);
    assert!(lists.iter().all(|it| verified.commands.part(it.region).eq(&it.list)));
}

#[test]
fn a_list_that_is_wrong_in_one_way_is_refused() {
    let (fixture, [a, b]) = siblings();
    let joined = GroupCommands::of(vec![list(a, &[1]), list(b, &[2])]).unwrap();
    let fault = |key: usize, spoil: fn(&mut GroupCommands)| {
        let mut commands = joined.clone();
        spoil(&mut commands);
        let signed = SignedGroupCommands::new(&fixture.agency_keys[key], &fixture.world, commands);
        Verifier::new(fixture.world.clone()).group_commands(EditionId::FIRST, signed).err()
    };
    assert_eq!(fault(0, |_| {}), None);
    assert_eq!(fault(1, |_| {}), Some(ProofError::BadSignature));
    assert_eq!(fault(0, |it| it.list.reverse()), Some(ProofError::WrongContent));
    assert_eq!(fault(0, |it| it.list.clear()), Some(ProofError::WrongContent));
    assert_eq!(fault(0, |it| it.list[1].0 = RegionId(999)), Some(ProofError::WrongContent));
}

#[test]
fn only_one_clients_lists_for_one_tick_and_different_regions_are_joined() {
    let (a, b) = (list(RegionId(0), &[1]), list(RegionId(1), &[2]));
    for other in
        [a.clone(), Commands { tick: Tick(6), ..b.clone() }, Commands { client: ClientId(2), ..b }]
    {
        assert_eq!(GroupCommands::of(vec![a.clone(), other]), None);
    }
}
