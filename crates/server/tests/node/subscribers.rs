//! A client sees each tick once and in order, or is told that it cannot (P4).

use std::{ops::RangeInclusive, time::Duration};

use crate::cluster::*;

fn subscribe(from: u32) -> Request {
    Request::Subscribe { region: HOME, from: Some(Tick(from)) }
}

fn ticks(range: RangeInclusive<u32>) -> Vec<u32> {
    range.collect()
}

#[test]
fn a_subscriber_gets_every_tick_from_the_one_that_it_names_whether_past_or_future() {
    for (from, first) in
        [(Some(0), 1), (Some(3), 3), (Some(8), 8), (Some(9), 9), (Some(12), 12), (None, 8)]
    {
        let mut cluster = Cluster::new();
        cluster.request(CLIENT, Request::Subscribe { region: HOME, from: from.map(Tick) });
        assert_eq!(cluster.run_ms(500).tick_numbers(CLIENT), ticks(first..=18));
    }
}

#[test]
fn a_subscriber_to_summaries_gets_that_of_every_block_old_and_new() {
    let mut cluster = Cluster::new();
    cluster.request(CLIENT, Request::SubscribeToSummaries { region: HOME, from: Some(Tick(3)) });
    cluster.request(OTHER_AGENCY, subscribe(3));
    let sent = cluster.run_ms(500);
    let summed_up = sent.responses(OTHER_AGENCY).into_iter().map(|response| match response {
        Response::Block(block) => Response::Summary((&block).into()),
        other => panic!("{other:?}"),
    });
    assert_eq!(sent.tick_numbers(OTHER_AGENCY), ticks(3..=18));
    assert_eq!(sent.responses(CLIENT), Vec::from_iter(summed_up));
}

#[test]
fn old_blocks_are_sent_though_no_new_one_comes() {
    let mut cluster = Cluster::new();
    cluster.cut_off = Some(ME);
    cluster.request(CLIENT, subscribe(3));
    assert_eq!(cluster.run_ms(5).tick_numbers(CLIENT), ticks(3..=8));
}

#[test]
fn a_window_holds_back_the_blocks_that_were_there_already_and_no_later_ones() {
    let mut cluster = Cluster::new();
    let window = |blocks| Request::Window { region: HOME, blocks };
    cluster.request(CLIENT, subscribe(2));
    cluster.request(CLIENT, window(2));
    assert_eq!(cluster.run_ms(200).tick_numbers(CLIENT), ticks(2..=3));
    cluster.request(CLIENT, window(5));
    assert_eq!(cluster.run_ms(200).tick_numbers(CLIENT), ticks(4..=6));
    cluster.request(CLIENT, window(7));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(7..=18));

    cluster.request(CLIENT, subscribe(1));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(1..=20), "it ends with its request");
}

#[test]
fn a_window_may_come_without_a_subscription_or_late_or_with_any_number() {
    let mut cluster = Cluster::new();
    let window = |region, blocks| Request::Window { region, blocks };
    cluster.request(CLIENT, window(HOME, 0));
    cluster.request(CLIENT, window(RegionId(u16::MAX), u32::MAX));
    cluster.request(CLIENT, subscribe(2));
    cluster.request(CLIENT, window(HOME, 0));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), []);
    cluster.request(CLIENT, window(HOME, 3));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(2..=4));
    cluster.request(CLIENT, window(HOME, 1));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), []);
    cluster.request(CLIENT, window(HOME, u32::MAX));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(5..=16));
    cluster.request(CLIENT, window(HOME, 0));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(17..=18));
}

#[test]
fn old_blocks_go_as_a_download_and_recent_ones_wait_until_they_have_left() {
    /// The ticks that went as ordinary frames and as heavy ones, and those that were downloads.
    #[derive(Default)]
    struct Lanes([Vec<u32>; 3], usize);
    fn tick_in(frame: &[u8]) -> Option<u32> {
        let Ok(Response::Block(block)) = decode(frame) else { return None };
        Some(block.header().last_tick.0)
    }
    impl Outlet for Lanes {
        fn send(&mut self, to: Link, frame: &[u8]) {
            self.0[0].extend(tick_in(frame).filter(|_| to == CLIENT));
        }
        fn send_heavy(&mut self, _: Link, frame: &[u8]) {
            self.0[1].extend(tick_in(frame));
            self.1 += frame.len();
        }
        fn note_download(&mut self, _: Link) {
            let last = self.0[1].last().copied();
            self.0[2].extend(last);
        }
        fn backlog(&self, to: Link) -> usize {
            self.heavy_backlog(to)
        }
        fn heavy_backlog(&self, _: Link) -> usize {
            self.1
        }
    }
    let (mut cluster, mut out) = (Cluster::new(), Lanes::default());
    cluster.run_ms(2_100);
    cluster.request(CLIENT, subscribe(3));
    let (world, mut now) = (cluster.fixture.world.clone(), cluster.testnet.now);
    let mut run = |out: &mut Lanes| {
        for _ in 0..9 {
            now = now + Duration::from_millis(2);
            cluster.testnet.machines[ME.index()]
                .node
                .step(baton_server::testing::at(&world, now), out)
                .unwrap();
        }
    };
    run(&mut out);
    assert_eq!(out.0, [vec![], ticks(3..=10), ticks(3..=10)]);
    out.1 = 0;
    run(&mut out);
    assert_eq!(out.0, [ticks(11..=50), ticks(3..=10), ticks(3..=10)]);
}

#[test]
fn a_subscriber_gets_the_block_that_holds_its_tick_though_that_begins_earlier() {
    let mut cluster = Cluster::new();
    cluster.request(CLIENT, subscribe(15));
    cluster.testnet.now = cluster.testnet.now + Duration::from_millis(500);
    let seen = cluster.run_ms(500).tick_numbers(CLIENT);
    assert_eq!(seen, ticks(9..=28));
    cluster.request(CLIENT, subscribe(15));
    assert_eq!(cluster.run_ms(10).tick_numbers(CLIENT), seen);
}

#[test]
fn a_subscriber_that_stops_reading_is_sent_nothing_and_later_misses_nothing() {
    let mut cluster = Cluster::new();
    [CLIENT, OTHER_AGENCY].into_iter().for_each(|client| cluster.request(client, subscribe(9)));
    assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), [9, 10]);
    for (stalled_ms, next) in [(50, 11..=13), (1_000, 14..=35)] {
        cluster.me().backlogs.insert(CLIENT, 1 << 20);
        let sent = cluster.run_ms(stalled_ms);
        assert!(sent.responses(CLIENT).is_empty() && !sent.responses(OTHER_AGENCY).is_empty());
        cluster.me().backlogs.clear();
        assert_eq!(cluster.run_ms(100).tick_numbers(CLIENT), ticks(next));
    }
}

#[test]
fn a_second_subscription_takes_the_place_of_the_first() {
    for (first, second) in [(9, 5), (5, 11)] {
        let mut cluster = Cluster::new();
        [first, second].into_iter().for_each(|from| cluster.request(CLIENT, subscribe(from)));
        assert_eq!(cluster.run_ms(200).tick_numbers(CLIENT), ticks(second..=12));
    }
}

#[test]
fn a_subscriber_that_leaves_is_sent_no_more_and_the_others_are() {
    let unsubscribe = encode(&Request::Unsubscribe { region: HOME });
    let same_agency = Link::Client { agency: AgencyId(0), connection: 1 };
    for leaves in [LinkEvent::Frame(CLIENT, unsubscribe.into()), LinkEvent::Down(CLIENT)] {
        for from in [1, 9] {
            let mut cluster = Cluster::new();
            [CLIENT, same_agency]
                .into_iter()
                .for_each(|client| cluster.request(client, subscribe(from)));
            cluster.deliver(leaves.clone());
            let sent = cluster.run_ms(100);
            assert_eq!(sent.responses(CLIENT), []);
            assert_eq!(sent.tick_numbers(same_agency), ticks(from..=10));
        }
    }
}

#[test]
fn many_subscribers_that_are_behind_are_served_a_few_at_a_time_and_all_catch_up() {
    let mut cluster = Cluster::new();
    let client = |n: u16| Link::Client { agency: AgencyId(n % 4), connection: n.into() };
    let clients = Vec::from_iter((0..120).map(client));
    clients.iter().for_each(|client| cluster.request(*client, subscribe(1)));
    let outputs = [cluster.step(), cluster.step(), cluster.run_ms(30)];
    let sent = |output: &Output| clients.iter().map(|it| output.ticks(*it).len()).sum::<usize>();
    // Each of the four agencies has one turn, and then they have one at a time.
    for agency in 0..4 {
        let theirs = clients.iter().skip(agency).step_by(4);
        let first_turn: usize = theirs.map(|it| outputs[0].ticks(*it).len()).sum();
        assert!(first_turn < 100, "agency {agency}: {first_turn}");
    }
    assert!(sent(&outputs[0]) > 0 && sent(&outputs[1]) < 100);
    for client in clients {
        assert!(outputs.iter().flat_map(|output| output.tick_numbers(client)).eq(1..=8));
    }
}

#[test]
fn a_subscriber_of_a_tick_that_is_gone_is_told_so_once() {
    let mut cluster = Cluster::new();
    cluster.run_ms(20_000);
    cluster.request(CLIENT, subscribe(1));
    let told = cluster.run_ms(200).responses(CLIENT);
    assert!(matches!(told[..], [Response::Unavailable { why: Unavailable::Trimmed { .. }, .. }]));
}

#[test]
fn a_subscriber_is_not_sent_past_a_gap_when_its_server_leaps_to_a_checkpoint() {
    let mut cluster = Cluster::new();
    cluster.request(CLIENT, subscribe(9));
    cluster.cut_off = Some(ME);
    cluster.run_ms(20_000);
    cluster.cut_off = None;
    let told = cluster.run_ms(2_000).responses(CLIENT);
    assert!(cluster.took(Path::CheckpointInstalled) > 0);
    assert!(matches!(told[..], [Response::Unavailable { .. }]), "{told:?}");
}
