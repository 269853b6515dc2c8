//! An agency tries to make a server read or send far more than it has sent itself.

use baton_group::{Message, Path};
use baton_protocol::{testing::Fixture, *};
use baton_server::PeerFrame;

use crate::group::{Group, REGION, TICK};

const LEADER: ServerId = ServerId(0);
const HOSTILE: u16 = 3;

/// The bytes that the leader sends on this link in the next tick.
fn sent_to(group: &mut Group, link: Link) -> usize {
    let mut bytes = 0;
    group.testnet.run_for(TICK, |from, to, frame| {
        bytes += if (from, to) == (LEADER, link) { frame.len() } else { 0 };
    });
    bytes
}

#[test]
fn a_chunk_that_is_read_and_then_not_sent_is_paid_for() {
    let crowd = |_, area: Rect| vec![Entity::still(Kind::Person, AgencyId(0), area.min); 30_000];
    let chunk = |offset| ChunkRequest { region: REGION, height: Height(0), offset };
    let (server, client) = (
        Link::Server(ServerId(HOSTILE)),
        Link::Client { agency: AgencyId(HOSTILE), connection: 0 },
    );
    // No chunk begins at these offsets, which the server notices only when it has read one.
    for (useless, is_answered) in [(1, true), (100, false)] {
        let mut group = Group::new(Fixture::with(1, 1, 1, crowd, |_| {}));
        let requests = Vec::from_iter((1..=useless).chain([0]).map(chunk));

        let messages = requests.iter().copied().map(Message::FetchChunk).collect();
        group.tell(HOSTILE, LEADER.0, REGION, messages);
        assert_eq!(sent_to(&mut group, server) > CHUNK_BYTES_MAX, is_answered);

        for request in requests {
            let frame = encode(&Request::Chunk(request));
            group.testnet.deliver(LEADER, LinkEvent::Frame(client, frame.into()));
        }
        assert_eq!(sent_to(&mut group, client) > CHUNK_BYTES_MAX, is_answered);
    }
}

#[test]
fn a_status_is_paid_for_by_its_replicas() {
    let mut group = Group::new(Fixture::grid(6, 6, 1));
    let client = Link::Client { agency: AgencyId(HOSTILE), connection: 0 };
    for _ in 0..1_000 {
        group.testnet.deliver(LEADER, LinkEvent::Frame(client, encode(&Request::Status).into()));
    }
    let mut answers = 0;
    group.testnet.run_for(TICK, |_, to, _| answers += usize::from(to == client));
    // A client may spend 10 ms at once on such questions, and each of 36 replicas takes 1 µs.
    assert!((1..10_000 / 36).contains(&answers), "{answers}");
}

#[test]
fn a_replica_catches_up_though_every_answer_is_padded() {
    let junk: Packed<Commands> = decode(&encode(&vec![0xff_u8])).unwrap();
    let mut group = Group::new(Fixture::grid(1, 1, 1));
    group.switch(1, false);
    group.run(400);
    group.switch(1, true);
    let mut padded = 0;
    group.testnet.run_altering(40 * TICK, |_, _, bytes| {
        let mut frame: PeerFrame = decode(bytes).unwrap();
        for envelope in &mut frame.envelopes {
            if let Message::Fetched { blocks, .. } = &mut envelope.message
                && !blocks.is_empty()
            {
                // A block that has been committed by then is skipped.
                let mut again = blocks[0].clone();
                again.inputs.commands = vec![junk.clone(); 45_000];
                blocks.push(again);
                padded += 1;
            }
        }
        *bytes = encode(&frame).into();
    });
    assert!(padded > 1 && group.keeps_time(1));
}

const LONG_BYTES: usize = 200_000;

fn long_list(group: &Group, region: RegionId, number: u64) -> SignedCommands {
    let (tick, agency) = (group.present().next(), AgencyId(HOSTILE));
    let order = Order::Entity(EntityId(0), Action::Set(vec![0; LONG_BYTES][..].into()));
    let list = vec![Command { number, after: None, valid_from: tick, valid_until: tick, order }];
    let commands = Hashed::new(Commands { region, agency, client: ClientId(0), tick, list });
    let (key, world) = (&group.fixture.agency_keys[agency.index()], group.fixture.world.id());
    SignedCommands { seal: Seal::all(key, world, 1, &[commands.hash()]).remove(0), commands }
}

/// In each, the leader leads nine regions: each on its own chain, or all on one.
fn worlds() -> [Fixture; 2] {
    [Fixture::grid(6, 6, 1).solo(), Fixture::grid(3, 3, 1)]
}

/// The regions that the leader leads, in a world that has many.
fn many_regions(fixture: Fixture) -> (Group, Vec<RegionId>) {
    let group = Group::new(fixture);
    let replicas = group.node(LEADER.0).status().replicas.into_iter();
    let world = &group.fixture.world;
    let led = replicas.filter(|it| world.edition().server_at(it.region, it.leader) == Some(LEADER));
    let led = Vec::from_iter(led.map(|it| it.region));
    assert!(led.len() >= 8);
    (group, led)
}

#[test]
fn commands_that_only_a_leader_was_given_are_proposed_no_faster_than_it_can_send_them() {
    for (mut group, led) in worlds().map(many_regions) {
        for region in &led {
            group.submit(LEADER.0, vec![long_list(&group, *region, 1)]);
            let forwarded = Message::Commands(long_list(&group, *region, 2));
            group.tell(HOSTILE, LEADER.0, *region, vec![forwarded]);
        }
        let mut given = [0; 20];
        for in_this_tick in &mut given {
            group.testnet.run_for(TICK, |from, to, frame| {
                if (from, to) == (LEADER, Link::Server(ServerId(1))) {
                    let all = decode::<PeerFrame>(frame).unwrap().envelopes;
                    let lists = all.iter().filter(|it| matches!(it.message, Message::Wanted(_)));
                    *in_this_tick += lists.count();
                }
            });
        }
        // Two for the agency and two for its server, in any one tick. None is lost.
        assert!(given.iter().all(|lists| *lists <= 4), "{given:?}");
        assert_eq!(given.iter().sum::<usize>(), 2 * led.len());
        assert!(group.node(1).status().replicas.iter().all(|it| it.leader_changes == 0));
    }
}

#[test]
fn a_leader_proposes_what_a_mate_passes_on_though_the_agency_has_used_up_its_rate() {
    for (mut group, led) in worlds().map(many_regions) {
        let (last, others) = led.split_last().unwrap();
        // The regions that propose first have lists enough to take all of the agency's rate.
        for region in others {
            group.submit(LEADER.0, (1..3).map(|n| long_list(&group, *region, n)).collect());
        }
        let everywhere = long_list(&group, *last, 1);
        (0..3).for_each(|server| group.submit(server, vec![everywhere.clone()]));
        group.run(20);
        assert!(group.took(1, Path::InputForwarded) > 0);
        assert_eq!(group.took(1, Path::LeaderCensored) + group.took(2, Path::LeaderCensored), 0);
        assert_eq!(group.node(1).held_bytes(), 0);
    }
}
