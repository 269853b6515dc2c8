//! The gateway's errors, and its answers to commands.

use baton_protocol::{EntityId, RegionId, Tick, World};
use serde::Deserialize;
use serde_json::{Value, json};

use super::Certificate;
use crate::{
    judge::{chains::Chains, replay::Replay},
    promise::{Promise, Verdict},
    record::{Fact, RunRecord},
    stage::GATEWAY,
};

type Effect = (EntityId, RegionId, Tick);

pub fn judge(record: &RunRecord, replay: &Replay, chains: &Chains, verdict: &mut Verdict) {
    let world = &*record.world;
    let mut unexplained = replay.gateway_effects.clone();
    for entry in &record.entries {
        if let Fact::Trespassed { what, deserved, status } = &entry.fact {
            verdict.case(Promise::GatewayTokens, status == deserved, || {
                format!("{what} got {status}")
            });
        }
        let Fact::Http { path, sent, status, body } = &entry.fact else { continue };
        let due = world.first_schedule().tick_at(entry.unix_us);
        let what = || format!("at tick {due}, {path} got {status} {body:.200}");
        if let Some(rest) = path.strip_prefix("/v1/entities/") {
            // Only entities of genesis are asked for.
            let id = rest.split('?').next().and_then(|id| id.parse().ok());
            let retired = id.is_some_and(|id| replay.retired.contains_key(&id));
            let denied = *status == 404 || (*status == 410 && !retired);
            verdict.case(Promise::GatewayDenial, !denied, what);
        }
        let expected = match &**path {
            "/v1/command" => matches!(status, 200 | 403 | 410 | 504),
            "/v1/commands" | "/v1/status" => *status == 200,
            _ if path.starts_with("/v1/entities/") => matches!(status, 200 | 404 | 410 | 503),
            _ => matches!(status, 200 | 503),
        };
        verdict.require(Promise::FailsOpenly, expected, what);

        for (command, answer) in answered(sent, *status, body) {
            let order = command.get("set").unwrap_or(&command["spawn"]);
            let effect =
                order["attributes"].as_str().and_then(|sequence| unexplained.remove(sequence));
            let target = order["id"].as_u64().map(EntityId);
            let what = || format!("{command} was answered {answer}, and history has {effect:?}");
            verdict.case(Promise::GatewayCommands, is_true(&answer, target, effect, replay), what);
            if path == "/v1/command" && *status == 200 {
                let proven = proves(&answer["certificate"], effect, world, chains);
                verdict.case(Promise::GatewayCertificate, proven, what);
            }
        }
    }
    for (sequence, effect) in unexplained {
        verdict.breach(Promise::Caused, format!("nobody sent {sequence}, which did {effect:?}"));
    }
    for start in ["/v1/command", "/v1/snapshot", "/v1/entities/"] {
        let works = record.after_healing().any(
            |fact| matches!(fact, Fact::Http { path, status: 200, .. } if path.starts_with(start)),
        );
        verdict.case(Promise::GatewayHeals, works, || format!("{start} never worked again"));
    }
}

/// Each command with its answer, in the form that answers have in bulk.
pub(super) fn answered(sent: &str, status: u16, body: &str) -> Vec<(Value, Value)> {
    let Ok(sent) = serde_json::from_str::<Value>(sent) else { return Vec::new() };
    let body = serde_json::from_str::<Value>(body).unwrap_or_default();
    if let Some(commands) = sent["commands"].as_array() {
        return (0..).zip(commands).map(|(n, c)| (c.clone(), body["answers"][n].clone())).collect();
    }
    let answer = match status {
        200 => body,
        504 => json!({"outcome": "unknown"}),
        _ => json!({"outcome": "rejected", "code": body["error"]["code"]}),
    };
    vec![(sent, answer)]
}

fn is_true(
    answer: &Value,
    target: Option<EntityId>,
    effect: Option<Effect>,
    replay: &Replay,
) -> bool {
    let on_target = effect.zip(target).is_none_or(|((id, ..), target)| id == target);
    let as_said = match (answer["outcome"].as_str(), effect) {
        (Some("applied"), Some((id, region, tick))) => {
            answer["id"] == id.0 && answer["region"] == region.0 && answer["tick"] == tick.0
        }
        (Some("rejected"), None) => target.is_some_and(|id| match answer["code"].as_str() {
            Some("forbidden") => replay.agency_of(id).is_some_and(|agency| agency != GATEWAY),
            Some("retired") => replay.retired.contains_key(&id),
            _ => false,
        }),
        (outcome, _) => outcome == Some("unknown"),
    };
    on_target && as_said
}

fn proves(certificate: &Value, effect: Option<Effect>, world: &World, chains: &Chains) -> bool {
    Certificate::deserialize(certificate).is_ok_and(|certificate| {
        effect.is_some_and(|(_, region, tick)| {
            (region, tick) == (certificate.region, certificate.tick)
        }) && certificate.is_true(world, chains)
    })
}
