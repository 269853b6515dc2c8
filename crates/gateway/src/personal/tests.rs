use std::{fs, path::Path, sync::Arc, time::Duration};

use super::*;
use crate::{
    LoggedOrder, Role, api::json::from_json, commands::tests::client, people::Listed,
    roster::Roster,
};

fn ann(units: Option<Units>) -> Bearer {
    let (roster, token_blake3) = (Roster::default(), blake3::hash(b"token").into());
    let person = Person { name: "Ann".into(), role: Role::Command, units, expires_unix_s: !0 };
    roster.admit_only(&[Listed { person, token_blake3 }]);
    roster.bearer_of(b"token").unwrap()
}

fn logging_in(tokens: &Path) -> Arc<Gateway> {
    let gateway = Gateway::new(client(), Duration::from_millis(100));
    gateway.order_log.get_or_init(|| OrderLog::start(gateway.client().unwrap().clone(), tokens));
    gateway
}

fn orders(gateway: &Gateway, bearer: &Bearer, json: &[&str]) -> Vec<Result<Instruction>> {
    json.iter().map(|it| gateway.order(bearer, from_json(it.as_bytes())?)).collect()
}

fn codes(orders: &[Result<Instruction>]) -> Vec<Option<Code>> {
    orders.iter().map(|it| it.as_ref().err().map(|it| it.code)).collect()
}

const RETIRE_7: &str = r#"{"retire": {"id": 7}}"#;
const RETIRE_8: &str = r#"{"retire": {"id": 8}}"#;
const KEYED: &str = r#"{"spawn": {"kind": "person", "key": "a", "at": {"x_m": 5, "y_m": 5}}}"#;

#[tokio::test]
async fn each_order_is_in_the_log_under_its_own_id_before_it_can_be_issued() {
    let tokens = tempfile::tempdir().unwrap();
    let (gateway, ann) = (logging_in(tokens.path()), ann(None));
    let folder = LoggedOrder::folder_in(tokens.path(), gateway.world());
    let given = orders(&gateway, &ann, &[RETIRE_7, r#"{"retire": {}}"#, KEYED, RETIRE_8]);
    let look = move |orders| {
        let file = fs::read_dir(folder).unwrap().next().unwrap().unwrap().path();
        (orders, fs::read_to_string(file).unwrap())
    };
    let (orders, log) = gateway.once_logged(&ann, given, look).await.unwrap();
    let id = |it: &Instruction| if let Instruction::Logged(id, _) = it { Some(*id) } else { None };
    let ids = Vec::from_iter(orders.iter().flatten().map(id));
    let lines = Vec::from_iter(log.lines().map(|it| serde_json::from_str(it).unwrap()));
    let command = |it: &LoggedOrder| it.command(gateway.agency().unwrap());
    assert_eq!(ids, Vec::from_iter(lines.iter().map(command)));
    assert!(ids[0].is_some() && ids[1].is_none() && ids[0] < ids[2]);
    assert_eq!((&*lines[2].person, lines[2].order["retire"]["id"].as_u64()), ("Ann", Some(8)));
}

#[tokio::test]
async fn an_order_that_cannot_be_logged_is_not_issued_and_a_shared_token_goes_on() {
    let tokens = tempfile::tempdir().unwrap();
    let gateway = logging_in(tokens.path());
    let outcome = async |bearer: Bearer| {
        let given = orders(&gateway, &bearer, &[RETIRE_7, KEYED]);
        codes(&gateway.once_logged(&bearer, given, |it| it).await.unwrap())
    };
    fs::write(tokens.path().join("orders"), "").unwrap();
    assert_eq!(outcome(ann(None)).await, [Some(Code::Unavailable); 2]);
    assert_eq!(outcome(Role::Command.into()).await, [None; 2]);
    fs::remove_file(tokens.path().join("orders")).unwrap();
    assert_eq!(outcome(ann(None)).await, [None; 2]);
}

#[tokio::test]
async fn a_limit_refuses_all_but_its_units_and_whatever_cannot_be_looked_up() {
    let tokens = tempfile::tempdir().unwrap();
    let gateway = logging_in(tokens.path());
    for (names, other) in [(vec![], Code::Forbidden), (vec!["Bus".into()], Code::Unavailable)] {
        let ann = ann(Some(Units { names, ids: vec![7] }));
        let mut given = orders(&gateway, &ann, &[RETIRE_7, RETIRE_8, KEYED]);
        gateway.keep_to_units(&ann, &mut given).await;
        assert_eq!(codes(&given), [None, Some(other), Some(Code::Forbidden)]);
        assert_eq!(gateway.log_deed(&ann, "a table").await.unwrap_err().code, Code::Forbidden);
    }
}
