//! What the gateway promises about when: which tick is "now", and when a command may be `unknown`.
//!
//! An exchange goes on record when it ends. But reads are made one at a time, and so are requests
//! with commands, so each began after the last of its kind had ended.

use std::ops::Range;

use baton_protocol::Tick;
use serde_json::Value;

use super::{answers::answered, shown::Query};
use crate::{
    clients::GATEWAY_TIMEOUT_S,
    promise::{Promise, Verdict},
    record::{Fact, RunRecord},
};

pub fn judge(record: &RunRecord, verdict: &mut Verdict) {
    let (schedule, lags) = (record.world.first_schedule(), lags(record));
    let (mut newest_answer, mut before_read, mut asked_us) = (0, 0, i64::MIN);
    for entry in &record.entries {
        let Fact::Http { path, sent, status, body } = &entry.fact else { continue };
        if sent.is_empty() {
            if let Some(tick) = tick_of_now(path, body) {
                verdict.case(Promise::GatewayNow, tick >= before_read, || {
                    format!("{path} was of tick {tick}, after an answer of tick {before_read}")
                });
            }
            before_read = newest_answer;
            continue;
        }
        let healthy = !lags.iter().any(|lag| lag.start < entry.unix_us && asked_us < lag.end);
        for (command, answer) in answered(sent, *status, body) {
            newest_answer = newest_answer.max(answer["tick"].as_u64().unwrap_or(0));
            if healthy {
                verdict.case(Promise::GatewayKnows, answer["outcome"] != "unknown", || {
                    let [from, to] = [asked_us, entry.unix_us].map(|us| schedule.tick_at(us));
                    format!("all regions kept up in ticks {from} to {to}; {command} got {answer}")
                });
            }
        }
        asked_us = entry.unix_us;
    }
}

/// The tick of a snapshot or a find that succeeded, and that named no tick.
fn tick_of_now(path: &str, body: &str) -> Option<u64> {
    let exact = path.starts_with("/v1/snapshot") || path.starts_with("/v1/entities/");
    let now = exact && Query::of(path).get("tick").is_none();
    let read: Value = now.then(|| serde_json::from_str(body).ok())??;
    read.get("entity").unwrap_or(&read)["tick"].as_u64()
}

/// The times at which no subscriber had some region's tick that was due a quarter of the gateway's
/// timeout before. Outside them nothing stalls, and no handoff of three steps takes the whole timeout.
fn lags(record: &RunRecord) -> Vec<Range<i64>> {
    let late_from = |head: Tick| {
        record.world.first_schedule().due_us(head.next()) + GATEWAY_TIMEOUT_S * 250_000
    };
    let mut heads = vec![Tick(0); record.world.regions().len()];
    let before_start = i64::MIN..record.world.first_schedule().due_us(Tick(1));
    let mut lags = vec![before_start];
    for entry in &record.entries {
        let Fact::Block { block, .. } = &entry.fact else { continue };
        let Some(head) = heads.get_mut(block.header().region.index()) else { continue };
        if block.header().last_tick > *head {
            lags.extend(Some(late_from(*head)..entry.unix_us).filter(|lag| !lag.is_empty()));
            *head = block.header().last_tick;
        }
    }
    lags.extend(heads.into_iter().map(|head| late_from(head)..i64::MAX));
    lags
}
