use baton_protocol::testing::Fixture;

use super::*;

const ME: ServerId = ServerId(0);
const MATE: ServerId = ServerId(1);

/// What a payer may spend in a second once its burst is gone, in thousandths of a core.
fn rate(limits: &mut RateLimits, payer: Account) -> usize {
    let spend = |limits: &mut RateLimits, now| {
        let paid = (0..2_000_000).take_while(|_| {
            limits.allows(payer, now).then(|| limits.charge(payer, now, Work::micros(1))).is_some()
        });
        paid.count()
    };
    spend(limits, Moment(0));
    (1..=100).map(|n| spend(limits, Moment(n * 10_000))).sum::<usize>() / 1_000
}

#[test]
fn an_agencys_servers_divide_its_shares_except_those_that_an_honest_sender_counts_on() {
    // The agency of server 1 has a second server in our groups, and three more among our neighbours.
    let key_of = |number: u16| SecretKey::from_seed([number as u8; 32]).public();
    let fixture = Fixture::with(
        2,
        1,
        1,
        |_, _| Vec::new(),
        |charter| {
            charter.servers.extend((4..8).map(|number| Server {
                agency: AgencyId(1),
                key: key_of(number),
                address: format!("127.0.0.1:{number}"),
            }));
            charter.regions[1].servers = [0, 2, 3, 4].map(ServerId).into();
        },
    );
    let mut limits = RateLimits::new(&fixture.world, ME, &Vec::from_iter((1..8).map(ServerId)));
    let mut rates = |server| {
        Vec::from_iter(lanes().map(|lane| rate(&mut limits, Account::Server(server, lane))))
    };
    // Votes, proposals, wanted commands, forwards, catching up, borders and evidence.
    assert_eq!(rates(ServerId(2)), [80, 40, 80, 30, 100, 50, 2]);
    assert_eq!(rates(MATE), [40, 20, 80, 30, 50, 10, 2]);
}

/// Each of f hostile agencies can give a leader commands through its clients and through its server.
#[test]
fn the_lane_for_wanted_commands_is_wider_than_all_the_ways_into_a_leaders_mempool() {
    for f in 1..=3 {
        let mut limits = RateLimits::new(&Fixture::grid(1, 1, f).world, ME, &[MATE]);
        let mut rate = |payer| rate(&mut limits, payer);
        let ways_in =
            rate(Account::Commands(AgencyId(1))) + rate(Account::Server(MATE, Lane::Forwards));
        assert!(rate(Account::Server(MATE, Lane::Wanted)) > usize::from(f) * ways_in, "f = {f}");
    }
}

#[test]
fn a_server_that_is_no_mate_has_one_lane_for_evidence_and_one_for_all_else() {
    for kind in (0..).map_while(MessageKind::from_repr) {
        let lane = if kind == MessageKind::Evidence { Lane::Evidence } else { Lane::Borders };
        assert_eq!(Lane::of(kind, false), lane);
    }
}
