use super::*;

/// A list of about this many bytes, whose signature is made of the byte `signature`.
fn list(agency: u16, signature: u8, bytes: usize) -> SignedCommands {
    let (order, tick) =
        (Order::Entity(EntityId(0), Action::Set(vec![0; bytes][..].into())), Tick(1));
    let list = vec![Command { number: 1, after: None, valid_from: tick, valid_until: tick, order }];
    let (region, agency, client) = (RegionId(0), AgencyId(agency), ClientId(0));
    let seal = Seal { sequence: 1, signature: Signature([signature; 64]), path: Vec::new() };
    SignedCommands { commands: Hashed::new(Commands { region, agency, client, tick, list }), seal }
}

/// How many of these are passed on at one moment.
fn passed_on(lists: impl Iterator<Item = SignedCommands>) -> usize {
    let mut limit = ForwardLimit::default();
    lists.filter(|signed| limit.admits(Moment(0), 1, signed)).count()
}

#[test]
fn one_agency_may_use_half_of_what_a_server_passes_on() {
    // A signature costs 40 microseconds, and a short list about 2 more.
    assert_eq!(passed_on((0..200).map(|n| list(0, n, 0))), 24);
    assert_eq!(passed_on((0..200).map(|n| list((n % 4).into(), n, 0))), 47);
}

#[test]
fn a_list_is_counted_at_the_most_that_decoding_it_can_cost() {
    // A field for every three bytes makes 100 microseconds.
    assert_eq!(passed_on((0..200).map(|_| list(0, 0, 6_000))), 10);
}

#[test]
fn a_signature_is_counted_once_while_it_is_among_the_last_eight() {
    let in_turn = |signatures: u8| passed_on((0..200_u8).map(|n| list(0, n % signatures, 0)));
    assert!(in_turn(8) > 100);
    assert_eq!(in_turn(9), in_turn(200));
}

#[test]
fn a_proposal_is_paid_for_by_the_agency_and_then_by_each_mate_that_passed_its_commands_on() {
    let mut limit = ForwardLimit::default();
    let mut proposed = |ms: u64, agency, mates: &[u16]| {
        let (commands, mates) = (list(agency, 0, 100_000).commands, mates.iter().copied());
        let mates = mates.map(ServerId).collect();
        (0..20).filter(|_| limit.admits_proposal(Moment(ms * 1_000), &commands, &mates)).count()
    };
    // Each payer has 256 KB and one list at once, and 5 MB a second.
    assert_eq!([proposed(0, 0, &[]), proposed(0, 1, &[]), proposed(0, 0, &[1, 2])], [3, 3, 6]);
    assert_eq!([proposed(0, 1, &[1, 2]), proposed(20, 0, &[])], [0, 1]);
}
