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
        (0..20).filter(|_| limit.pays(Moment(ms * 1_000), 1, payer, &commands)).count()
    };
    let (agency, mate) = (Party::Agency(AgencyId(0)), Party::Server(ServerId(0)));
    // Each has 256 KB and one list at once, and 5 MB a second.
    assert_eq!([paid(0, agency), paid(0, mate), paid(0, agency), paid(20, agency)], [3, 3, 0, 1]);
}

/// A mate has asked at 0 for a list of agency 0 in region 0, which is late at 100 ms and lost at 800.
fn asked_for(bytes: usize) -> LongLists {
    let (mut lists, times) =
        (LongLists::default(), [100, 800].map(std::time::Duration::from_millis));
    lists.on_asked(Moment(0), &list(0, 0, bytes).commands, times);
    lists
}

/// Whether a short and a long list of that agency's may be named, and a long one of another's.
fn allowed(lists: &LongLists, ms: u64) -> [bool; 3] {
    [(0, 0), (0, 100_000), (1, 100_000)]
        .map(|(agency, bytes)| lists.allows(Moment(ms * 1_000), &list(agency, 0, bytes).commands))
}

#[test]
fn an_agency_waits_while_a_long_list_of_its_is_on_the_way_and_not_for_ever() {
    let mut lists = asked_for(100_000);
    lists.on_commit(Moment(1), RegionId(1), 1);
    assert_eq!([799, 800].map(|ms| allowed(&lists, ms)), [[false, false, true], [true; 3]]);
    assert_eq!(allowed(&asked_for(100), 1), [true; 3]);
}

#[test]
fn its_long_lists_then_rest_for_sixteen_times_as_long_as_the_block_was_held_up() {
    for (committed_ms, rests_until) in [(90, 90), (300, 3_500), (60_000, 71_200)] {
        let mut lists = asked_for(100_000);
        lists.on_commit(Moment(committed_ms * 1_000), RegionId(0), 1);
        assert_eq!(allowed(&lists, rests_until - 1), [true, false, true]);
        assert_eq!(allowed(&lists, rests_until), [true; 3]);
    }
}

#[test]
fn all_that_an_honest_mate_forwards_is_backed_though_its_link_holds_it_up_for_three_seconds() {
    for (f, bytes) in [(1, 100), (1, 8_000), (1, 250_000), (3, 8_000)] {
        let (mut mate, mut leader) = (ForwardLimit::default(), ForwardLimit::default());
        let (signed, mut link_free) = (list(0, 0, bytes), Moment(5_000_000));
        for now in (2_000..20_000).map(|ms| Moment(ms * 1_000)) {
            while mate.admits(now, f, &signed) {
                link_free = link_free.max(now)
                    + std::time::Duration::from_nanos(250 * (bytes as u64 + 100));
                assert!(
                    leader.backs(link_free, f, ServerId(1), &signed.commands),
                    "{bytes} B at {now:?}"
                );
            }
        }
    }
}
