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
fn each_payer_has_a_limit_of_its_own() {
    let mut limit = ForwardLimit::default();
    let commands = list(0, 0, 100_000).commands;
    let mut paid = |ms: u64, payer| {
        (0..20).filter(|_| limit.pays(Moment(ms * 1_000), payer, &commands)).count()
    };
    let (agency, mate) = (Party::Agency(AgencyId(0)), Party::Server(ServerId(0)));
    // Each has 256 KB and one list at once, and 5 MB a second.
    assert_eq!([paid(0, agency), paid(0, mate), paid(0, agency), paid(20, agency)], [3, 3, 0, 1]);
}
