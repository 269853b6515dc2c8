use std::time::Duration;

use baton_client::Client;
use baton_protocol::{Action, EntityId, Order, testing::Fixture};
use futures_util::FutureExt;
use tokio::time::timeout;

use super::*;
use crate::{Role, calls::OpenCall, limits::UNANSWERED_MAX};

/// Of a world whose servers are all down.
fn fixture() -> Fixture {
    let nowhere = |charter: &mut baton_protocol::Charter| {
        let ports = charter.servers.iter_mut().zip(1..);
        ports.for_each(|(server, port)| server.address = format!("127.0.0.1:{port}"));
    };
    Fixture::with(1, 1, 1, |_, _| Vec::new(), nowhere)
}

pub fn client() -> Client {
    let fixture = fixture();
    Client::connect(fixture.world.clone(), &fixture.agency_keys[0]).unwrap()
}

pub fn call(gateway: &Gateway) -> OpenCall {
    gateway.begin_call(Role::Command.into(), &Default::default()).unwrap()
}

fn full_batch(gateway: &Gateway) -> Batch {
    let orders =
        vec![Ok(Instruction::Order(Order::Entity(EntityId(0), Action::Retire))); COMMANDS_MAX];
    Batch { orders, memory: gateway.batch_bytes.take_now().unwrap() }
}

/// Trimmed history ends a reply with an error too, and takes the same way through the gateway.
#[tokio::test]
async fn a_command_whose_answer_is_lost_is_unknown_and_not_rejected() {
    let (gateway, stopping) = (Gateway::new(client(), Duration::from_secs(600)), client());
    let (issued, reply) = stopping.send(Order::Entity(EntityId(0), Action::Retire)).unwrap();
    drop(stopping);
    let issued = Ok((Write::Command(issued.id), Taken::Sent(issued.id, reply)));
    let answer = told(gateway.await_answer(&call(&gateway), issued, Instant::now()).await);
    assert_eq!((answer.outcome(), &*answer.code), (api::Outcome::Unknown, Code::Unknown.word()));
}

#[tokio::test]
async fn a_ticket_is_open_only_at_the_gateway_that_gave_it() {
    let [ours, other] = [(); 2].map(|()| Gateway::new(client(), Duration::from_millis(100)));
    let call = call(&ours);
    let issued =
        ours.issue(&call, Ok(Instruction::Order(Order::Entity(EntityId(0), Action::Retire))));
    let ticket = told(ours.await_answer(&call, issued, Instant::now()).await).ticket.unwrap();
    for (gateway, kept) in [(&ours, Some(ticket.clone())), (&other, None)] {
        let answer = gateway.look_up(&ticket).await.unwrap();
        assert_eq!((answer.outcome(), answer.ticket), (api::Outcome::Unknown, kept));
    }
    for bad in ["", "7", "x-1", "1-", "1-2-3"] {
        assert_eq!(ours.look_up(bad).await.unwrap_err().code, Code::Invalid, "{bad}");
    }
}

#[tokio::test]
async fn a_batch_waits_for_room_until_those_before_it_have_ended_though_nobody_reads_them() {
    let timeout = Duration::from_secs(2);
    let gateway = Gateway::new(client(), timeout);
    let (began, call, mut sent) = (Instant::now(), call(&gateway), Vec::new());
    for _ in 0..=UNANSWERED_MAX / COMMANDS_MAX {
        sent.push(gateway.clone().send_many(call.clone(), full_batch(&gateway)).await.unwrap());
    }
    assert!(began.elapsed() >= timeout);
    let answers = sent.pop().unwrap().answers().await.answers;
    assert!(answers.iter().all(|answer| answer.outcome() == api::Outcome::Unknown));
}

#[tokio::test]
async fn a_batch_keeps_its_room_until_it_has_ended_though_its_caller_hangs_up_at_once() {
    let gateway = Gateway::new(client(), Duration::from_secs(3));
    let room = &gateway.room_for_commands;
    let call = call(&gateway);
    _ = gateway.clone().send_many(call.clone(), full_batch(&gateway)).now_or_never();
    let issued = async {
        while call.open_writes() < COMMANDS_MAX {
            sleep(GLANCE).await;
        }
    };
    timeout(Duration::from_secs(60), issued).await.unwrap();
    drop(call);
    assert_eq!(room.available_permits(), UNANSWERED_MAX - COMMANDS_MAX);
    let all = timeout(Duration::from_secs(60), room.acquire_many(UNANSWERED_MAX as u32)).await;
    assert!(all.is_ok(), "the room was never given back");
}

#[tokio::test]
async fn a_retired_key_leaves_what_was_taken_in_doubt_and_has_the_rest_refused() {
    use baton_protocol::{AgencyId, Amendment, Clause, SecretKey, Verifier};

    let (gateway, fixture) = (Gateway::new(client(), Duration::from_secs(60)), fixture());
    let retire = || Ok(Instruction::Order(Order::Entity(EntityId(0), Action::Retire)));
    let call = call(&gateway);
    let json = br#"{"spawn": {"kind": "person", "key": "a", "at": {"x_m": 5, "y_m": 5}}}"#;
    let spawn = gateway.order(&Role::Command.into(), api::json::from_json(json).unwrap());
    let earlier = [retire(), spawn].map(|order| gateway.issue(&call, order));
    let rekey = Clause::Rekey { agency: AgencyId(0), key: SecretKey::from_seed([60; 32]).public() };
    let bill = fixture.bill(Amendment::to(fixture.world.edition(), vec![rekey]), &[0, 1, 2, 3]);
    Verifier::new(gateway.client().unwrap().world().clone()).learn(fixture.enact(bill)).unwrap();
    gateway.client().unwrap().ask_for_frontier();
    for issued in earlier {
        let answer = told(gateway.await_answer(&call, issued, Instant::now()).await);
        assert_eq!(answer.code, "unknown");
        let looked_up = gateway.look_up(&answer.ticket.expect("it has a ticket")).await.unwrap();
        assert!(!looked_up.message.contains("forgotten"), "{looked_up:?}");
    }
    let later = gateway.issue(&call, retire());
    assert_eq!(told(gateway.await_answer(&call, later, Instant::now()).await).code, "forbidden");
}

#[tokio::test]
async fn a_spawn_with_a_key_that_is_unknown_has_a_ticket() {
    let gateway = Gateway::new(client(), Duration::from_millis(100));
    let json = br#"{"spawn": {"kind": "person", "key": "a", "at": {"x_m": 5, "y_m": 5}}}"#;
    let spawn = gateway.order(&Role::Command.into(), api::json::from_json(json).unwrap());
    let call = call(&gateway);
    let answer =
        told(gateway.await_answer(&call, gateway.issue(&call, spawn), Instant::now()).await);
    assert_eq!(answer.code, "unknown");
    let code = async || gateway.look_up(answer.ticket.as_ref().unwrap()).await.unwrap().code;
    let ends = async {
        while code().await == "unknown" {
            sleep(GLANCE).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), ends).await.unwrap();
    assert_eq!(code().await, "expired");
}
