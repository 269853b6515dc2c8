//! A liar asks for an honest agency's lists, which every server has, so as to get that agency held back.

use std::time::Duration;

use baton_group::{Envelope, Lacking, Message, Want};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;

use crate::{
    meddler::{AT_ONCE, Filter, meddle, open},
    net::{Net, TICK, padding},
};

const HONEST: u16 = 1;
const LIAR: u16 = 3;
const TICKS: u32 = 200;
/// Each is led by another of the honest servers.
const REGIONS: [RegionId; 3] = [RegionId(0), RegionId(1), RegionId(2)];

/// Whatever the liar asks, it asks of every mate.
fn ask(net: &mut Net, region: RegionId, commands: Vec<Hash>) {
    let lacking = Lacking { forks: Vec::new(), borders: Vec::new(), commands };
    let envelopes = vec![Envelope { region, message: Message::Want(Want::Inputs(lacking)) }];
    let frame = encode(&PeerFrame { heartbeat: None, envelopes });
    for mate in (0..LIAR).map(ServerId) {
        let from = Link::Server(ServerId(LIAR));
        net.testnet.deliver(mate, LinkEvent::Frame(from, frame.clone().into()));
    }
}

/// The agency sends each region a list in every tick, and the liar asks as often for the `newest` of
/// those that are unanswered. Returns how many in a hundred are answered, and the ticks that the median one waited.
fn pester(
    chains: fn(Fixture) -> Fixture,
    list_bytes: usize,
    newest: usize,
    votes: bool,
) -> (usize, u32) {
    let lifted = |charter: &mut Charter| charter.agencies[1].quotas = Quotas::LIFTED;
    let mut net = Net::new(chains(Fixture::with(4, 1, 1, |_, _| Vec::new(), lifted)), 30);
    net.run(40 * TICK);
    let says: Filter = Box::new(move |_, _, envelope| match envelope.message {
        Message::Vote(_) if !votes && REGIONS.contains(&envelope.region) => None,
        Message::Commands(_) => None,
        _ => AT_ONCE,
    });
    meddle(&mut net, LIAR, open(), says);
    for region in REGIONS {
        net.request(HONEST, HONEST, &Request::Subscribe { region, from: None });
    }
    let (mut unanswered, mut waits) = (Vec::<Hashed<Commands>>::new(), Vec::new());
    for _ in 0..TICKS {
        for region in REGIONS {
            let list = net.sign(HONEST, region, net.present().plus(2), padding(list_bytes));
            (0..=LIAR).for_each(|server| net.submit(server, &list));
            unanswered.push(list.commands);
        }
        let mut events = net.run(Duration::from_millis(1));
        for region in REGIONS {
            let lists = unanswered.iter().filter(|it| it.region == region);
            ask(&mut net, region, lists.rev().take(newest).map(Hashed::hash).collect());
        }
        events.extend(net.run(TICK - Duration::from_millis(1)));
        for (_, tick, event) in events {
            let Event::Answered { command, .. } = event else { continue };
            let answered = unanswered.extract_if(.., |it| it.client == command.client);
            waits.extend(answered.map(|it| tick.since(it.tick)));
        }
    }
    waits.sort();
    (100 * waits.len() / (TICKS as usize * REGIONS.len()), waits[waits.len() / 2])
}

#[test]
fn a_liar_that_asks_for_lists_before_they_are_named_holds_no_agency_back() {
    let results =
        [true, false].map(|votes| [10_000, 60_000].map(|it| pester(Fixture::solo, it, 1, votes)));
    let is_prompt = |(answered, wait): &(usize, u32)| *answered >= 95 && *wait <= 1;
    assert!(results.as_flattened().iter().all(is_prompt), "{results:?}");
}

/// That is 0.4 and 1.2 MB a second for each leader, of which `journal/floods.md` allows 0.5.
#[test]
fn a_liar_that_asks_for_every_list_leaves_an_agency_half_a_megabyte_a_second() {
    for (list_bytes, least) in [(20_000, 95), (60_000, 40)] {
        let (answered, _) = pester(Fixture::solo, list_bytes, usize::MAX, false);
        assert!(answered >= least, "{answered} in a hundred lists of {list_bytes} bytes");
    }
}

/// One leader has all three regions, so its half megabyte is reached by lists of a third of the length.
#[test]
fn a_liar_that_asks_for_lists_gains_no_more_on_a_shared_chain() {
    let results = [true, false].map(|votes| pester(|it| it, 60_000, 1, votes));
    assert!(results.iter().all(|(answered, wait)| *answered >= 95 && *wait <= 1), "{results:?}");
    for (list_bytes, least) in [(20_000 / 3, 95), (20_000, 40)] {
        let (answered, _) = pester(|it| it, list_bytes, usize::MAX, false);
        assert!(answered >= least, "{answered} in a hundred lists of {list_bytes} bytes");
    }
}
