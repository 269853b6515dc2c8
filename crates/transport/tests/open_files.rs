//! A server that may open few files. The limit is the whole process's, so no other test shares this one's.

#[allow(dead_code)]
mod support;

use std::{collections::VecDeque, net::TcpStream};

use baton_protocol::{LinkEvent::*, *};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use support::{Member, Stage, until};

const SERVER: ServerId = ServerId(1);
/// What the limit leaves for strangers and clients, beside the 128 for the disk and four for one peer.
const SPARE: usize = 17;
const GREEDY: usize = 0;

fn links_of(server: &Member, agency: usize) -> (usize, usize) {
    let is_theirs =
        |link: &Link| matches!(link, Link::Client { agency: it, .. } if it.index() == agency);
    let ups = server.events.iter().filter(|it| matches!(it, Up(link) if is_theirs(link))).count();
    let lost =
        server.events.iter().filter(|it| matches!(it, Down(link) if is_theirs(link))).count();
    (ups - lost, lost)
}

#[test]
fn an_agency_that_holds_the_open_files_gives_them_up_and_costs_no_other_a_link() {
    let files = Rlimit { current: Some(132 + SPARE as u64), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, files).unwrap();
    let (stage, mut server) = Stage::listening(SERVER.index());
    server.endpoint.keep_connected(ServerId(0));
    let dial = |key| {
        let mut member = stage.member(key);
        member.endpoint.keep_connected(SERVER);
        member
    };
    let mut members = Vec::new();
    let mut join = |server: &mut Member, key, done: &mut dyn FnMut(&Member) -> bool| {
        members.push(dial(key));
        until(&mut Vec::from_iter([server].into_iter().chain(&mut members)), |all| done(all[0]));
    };
    let (agencies, modest) = (&stage.fixture.agency_keys, 2);
    for count in 1..=SPARE - modest {
        join(&mut server, &agencies[GREEDY], &mut |it| links_of(it, GREEDY) == (count, 0));
    }
    for count in 1..=modest {
        join(&mut server, &agencies[1], &mut |it| links_of(it, 1) == (count, 0));
    }
    assert_eq!(links_of(&server, GREEDY), (SPARE - modest, 0), "all have had room");

    // Its clients dial again whenever they are cut off, and strangers come too.
    let mut strangers = VecDeque::new();
    join(&mut server, &agencies[2], &mut |it| links_of(it, 2).0 == 1);
    assert_ne!(links_of(&server, GREEDY).1, 0, "nobody has made way");
    join(&mut server, &stage.fixture.server_keys[0], &mut |it| {
        strangers.push_front(TcpStream::connect(stage.address).unwrap());
        strangers.truncate(4);
        it.saw(&Up(Link::Server(ServerId(0)))) && links_of(it, GREEDY).1 > 3
    });
    assert_eq!([1, 2].map(|agency| links_of(&server, agency)), [(modest, 0), (1, 0)]);
    assert!(links_of(&server, GREEDY).0 + modest < SPARE);
}
