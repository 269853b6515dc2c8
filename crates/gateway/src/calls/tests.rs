use std::time::Duration;

use baton_client::{Failure, KeyRow, Reply, RowFailure, Statement, Tally, Terms};
use baton_protocol::{Kind, Plan, Point, Spawn};

use super::*;
use crate::{Gateway, commands::tests::client};

const PATIENCE: Duration = Duration::from_secs(60);

impl Call {
    pub fn open_writes(&self) -> usize {
        lock(&self.live).as_ref().map_or(0, |live| live.writes.len())
    }
}

fn headers(given: &[(&'static str, &str)]) -> HeaderMap {
    let header = |&(name, value): &(_, &str)| {
        (axum::http::HeaderName::from_static(name), value.parse().unwrap())
    };
    given.iter().map(header).collect()
}

fn begin(gateway: &Gateway, given: &[(&'static str, &str)]) -> Result<OpenCall> {
    gateway.begin_call(crate::Role::Command.into(), &headers(given))
}

fn named(gateway: &Gateway, caller: &str, generation: u64) -> Result<OpenCall> {
    begin(gateway, &[(CALLER_HEADER, caller), (GENERATION_HEADER, &generation.to_string())])
}

/// No server is up, so only giving it up can end it.
fn write(call: &Call) -> Result<Reply<Tally, Failure>> {
    let spawn = Spawn::unlabelled(Kind::Person, Point { x: 5, y: 5 }, 0, Plan::Stop, [][..].into());
    let row = KeyRow { key: "a".parse().unwrap(), statement: Statement::Spawn(spawn.into()) };
    let started = call.start(|client, _, _| {
        let terms = Terms::new(Tick(0), client.schedule(), 100 * PATIENCE);
        client.report_on(vec![row], terms).map(|(batch, reply)| (Write::Rows(batch), reply))
    });
    started.map(|(_, reply)| reply)
}

fn assert_given_up(call: &Call, started: Reply<Tally, Failure>) {
    assert_eq!(started.wait_for(PATIENCE).unwrap().failures, [(0, RowFailure::Unknown)]);
    assert_eq!(write(call).err().map(|it| it.code), Some(Code::Expired));
}

#[tokio::test]
async fn a_hang_up_gives_up_what_a_call_has_started_and_it_starts_no_more() {
    let gateway = Gateway::new(client(), PATIENCE);
    let open = begin(&gateway, &[]).unwrap();
    let (call, started) = (Arc::clone(&open), write(&open).unwrap());
    drop(open);
    assert_given_up(&call, started);
}

#[tokio::test]
async fn a_higher_generation_gives_up_the_lower_ones_of_its_own_caller_alone() {
    let gateway = Gateway::new(client(), PATIENCE);
    let [old, beside] = [(); 2].map(|()| named(&gateway, "a", 3).unwrap());
    let others = [named(&gateway, "b", 0).unwrap(), begin(&gateway, &[]).unwrap()];
    let started = [&old, &beside].map(|call| write(call).unwrap());
    let new = named(&gateway, "a", 4).unwrap();
    [old, beside].iter().zip(started).for_each(|(call, started)| assert_given_up(call, started));
    assert!(others.iter().chain([&new]).all(|call| write(call).is_ok()));
    drop((others, new));
    assert!(lock(&gateway.calls.named).open.is_empty());
    assert_eq!(named(&gateway, "a", 3).err().map(|it| it.code), Some(Code::Expired));
}

#[tokio::test]
async fn a_prolongation_reaches_its_callers_open_and_delayed_calls_and_no_others() {
    let gateway = Gateway::new(client(), PATIENCE);
    let short = |caller| begin(&gateway, &[(CALLER_HEADER, caller), (LAST_TICK_HEADER, "10")]);
    let (open, other) = (short("a"), short("b"));
    let longer = [(CALLER_HEADER, "a"), (LAST_TICK_HEADER, "10"), (PROLONG_HEADER, "20")];
    gateway.calls.prolong(&headers(&longer)).unwrap();
    assert_eq!([open, short("a"), other].map(last), [20, 20, 10]);
}

fn last(call: Result<OpenCall>) -> u32 {
    lock(&call.unwrap().live).as_ref().unwrap().ticks.last.0
}

#[tokio::test]
async fn a_prolongation_reaches_no_call_that_may_have_been_made_after_it() {
    for replaced in [&[][..], &[(LAST_TICK_HEADER, "10")]] {
        let gateway = Gateway::new(client(), PATIENCE);
        let call = |generation, last| {
            let name = [(CALLER_HEADER, "a"), (GENERATION_HEADER, generation)];
            begin(&gateway, &[&name[..], &[(LAST_TICK_HEADER, last)]].concat())
        };
        let longer = headers(&[&[(CALLER_HEADER, "a"), (PROLONG_HEADER, "20")], replaced].concat());
        let open = call("0", "10");
        gateway.calls.prolong(&longer).unwrap();
        assert_eq!([last(open), last(call("0", "12"))], [20, 12]);
        let newer = call("1", "10");
        gateway.calls.prolong(&longer).unwrap();
        assert_eq!(last(newer), 10, "a delayed prolongation reached a later generation");
    }
}

#[tokio::test]
async fn a_bad_header_is_refused_by_name() {
    let gateway = Gateway::new(client(), PATIENCE);
    for (header, blamed) in [
        ((CALLER_HEADER, ""), CALLER_HEADER),
        ((CALLER_HEADER, &"x".repeat(65)), CALLER_HEADER),
        ((GENERATION_HEADER, "1"), CALLER_HEADER),
        ((GENERATION_HEADER, "-1"), GENERATION_HEADER),
        ((LAST_TICK_HEADER, "soon"), LAST_TICK_HEADER),
        ((FIRST_TICK_HEADER, "-1"), FIRST_TICK_HEADER),
    ] {
        let error = begin(&gateway, &[header]).err().unwrap();
        assert!(error.code == Code::Invalid && error.message.starts_with(blamed), "{error}");
    }
}

#[tokio::test]
async fn only_calls_that_name_one_writer_pass_each_others_marks() {
    let gateway = Gateway::new(client(), PATIENCE);
    let since = gateway.calls.moments.now(gateway.client().unwrap());
    let are_alike = |more: &[(&'static str, &str)]| {
        let given = [&[(CALLER_HEADER, "a"), (SINCE_HEADER, &*since)], more].concat();
        let caller = || lock(&begin(&gateway, &given).unwrap().live).as_ref().unwrap().caller;
        caller() == caller()
    };
    assert!(!are_alike(&[]) && are_alike(&[(WRITER_HEADER, "w")]));
}
