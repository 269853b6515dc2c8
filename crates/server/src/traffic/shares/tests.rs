use baton_protocol::testing::Fixture;

use super::*;

const ME: ServerId = ServerId(0);
const MATE: ServerId = ServerId(1);
const TASK: Task = Task::Answer(Link::Server(MATE));

fn shares_of(world: &World, contacts: u16) -> Shares {
    Shares::new(world, ME, &(1..=contacts).map(ServerId).collect())
}

/// Serves a payer that always has more to do, and returns the microseconds of work done.
fn serve(shares: &mut Shares, now: Moment, payer: Payer) -> usize {
    let mut micros = 0;
    shares.line_up(now, payer, TASK);
    while shares.next(now, payer).is_some() {
        shares.charge(now, payer, Work::micros(10));
        shares.line_up(now, payer, TASK);
        micros += 10;
    }
    micros
}

/// What a payer may spend in a second once its burst is gone, in thousandths of a core.
fn rate(shares: &mut Shares, payer: Payer) -> usize {
    let mut spend = |millis: u64| {
        shares.give_turns(Moment(millis * 1_000), false);
        serve(shares, Moment(millis * 1_000), payer)
    };
    (0..1_000).for_each(|_| _ = spend(0));
    ((1..=1_000).map(spend).sum::<usize>() + 500) / 1_000
}

#[test]
fn an_agencys_servers_divide_its_share_for_votes() {
    // The agency of server 1 has a second server in our groups, and three more that are not.
    let key_of = |number: u16| SecretKey::from_seed([number as u8; 32]).public();
    let siblings = |charter: &mut Charter| {
        charter.servers.extend((4..8).map(|number| Server {
            agency: AgencyId(1),
            key: key_of(number),
            address: format!("127.0.0.1:{number}"),
        }));
        charter.regions[1].servers = [0, 2, 3, 4].map(ServerId).into();
    };
    let world = Fixture::with(2, 1, 1, |_, _| Vec::new(), siblings).world;
    let rates = [2, 1, 4, 5].map(|n| rate(&mut shares_of(&world, 7), Payer::Votes(ServerId(n))));
    assert_eq!(rates, [80, 40, 40, 2]);
}

/// Each of f hostile agencies can give a leader commands through its clients and through its server.
#[test]
fn the_share_for_bulk_is_wider_than_what_f_agencies_clients_can_give_a_leader_twice_over() {
    for f in 1..=3 {
        let world = Fixture::grid(1, 1, f).world;
        let rate = |payer| rate(&mut shares_of(&world, 1), payer);
        let ways_in = 2 * usize::from(f) * rate(Payer::Requests(AgencyId(1)));
        assert!(rate(Payer::Bulk(AgencyId(1))) > ways_in, "f = {f}");
    }
}

#[test]
fn payers_get_further_turns_one_at_a_time_and_none_while_votes_wait() {
    let mut shares = shares_of(&Fixture::grid(1, 1, 1).world, 3);
    let payers = [1, 2].map(|agency| Payer::Bulk(AgencyId(agency)));
    let mut step = |now, is_voting| {
        shares.give_turns(now, is_voting);
        payers.map(|payer| serve(&mut shares, now, payer))
    };
    let steps = [true, true, false, false, false].map(|is_voting| step(Moment(0), is_voting));
    assert_eq!(steps, [[1_000, 1_000], [0, 0], [1_000, 0], [0, 1_000], [1_000, 0]]);
    // A server that always has votes to send still gives each what it has earned.
    assert_eq!(step(Moment(0) + TURN_OVERDUE, true), [10_000, 10_000]);
}

#[test]
fn a_task_of_an_agency_that_we_do_not_know_yet_waits_and_aborts_nothing() {
    let mut shares = shares_of(&Fixture::grid(1, 1, 1).world, 3);
    shares.line_up(Moment(0), Payer::Requests(AgencyId(10)), TASK);
    assert_eq!(shares.give_turns(Moment(0), false), []);
    assert_eq!(shares.alarm(Moment(0)), Moment::NEVER);
}
