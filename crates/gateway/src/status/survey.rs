//! One status, and its changes since an earlier one.
//!
//! Every region's tick, lag and count of entities change all the time. They are no news, so a reader
//! gets them only for the regions that it names, and as totals.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use serde_json::json;

use crate::api;

pub struct Survey {
    pub status: Arc<api::Status>,
    /// The number of this run's first survey, and its own. The first is random.
    first: u64,
    pub number: u64,
    /// By region, the number of the last survey that had news of it.
    news_in: Vec<u64>,
    /// The JSON of all but the regions, which ends where their list begins, and of each region.
    parts: OnceLock<(String, Vec<String>)>,
}

fn to_json(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("our own messages are JSON")
}

/// All that is news when it changes. A count is, once it has changed by about a tenth.
fn gist(region: &api::RegionStatus) -> api::RegionStatus {
    let entities = region.entities.map(|count| ((count as f64).ln_1p() * 10.0) as u64);
    api::RegionStatus { tick: None, lag_ms: None, entities, ..region.clone() }
}

impl Survey {
    pub fn new(status: api::Status, last: Option<&Self>) -> Self {
        // JavaScript's numbers have 53 bits.
        let first = last.map_or_else(|| rand::random_range(1..1 << 52), |it| it.first);
        let number = last.map_or(first, |it| it.number + 1);
        let news_in = status.regions.iter().enumerate().map(|(place, region)| {
            let last = last.filter(|it| gist(&it.status.regions[place]) == gist(region));
            last.map_or(number, |it| it.news_in[place])
        });
        let news_in = news_in.collect();
        Self { status: status.into(), first, number, news_in, parts: OnceLock::new() }
    }

    /// The beginning of the JSON, with the regions that have news since the survey `known`. If that is not
    /// one of this run's, all have news.
    pub fn news(&self, known: u64) -> String {
        let (head, regions) = self.parts.get_or_init(|| self.encode_parts());
        let listed = regions.iter().enumerate().filter(|(place, _)| self.has_news(*place, known));
        head.clone() + &Vec::from_iter(listed.map(|(_, json)| json.as_str())).join(",")
    }

    /// What follows that, for a reader who also wants these regions.
    pub fn rest(&self, known: u64, wanted: Vec<u32>) -> String {
        let (_, regions) = self.parts.get_or_init(|| self.encode_parts());
        let wanted = BTreeSet::from_iter(wanted.into_iter().map(|region| region as usize));
        let others = wanted.range(..regions.len()).filter(|it| !self.has_news(**it, known));
        let gap = (0..regions.len()).any(|it| self.has_news(it, known)).then_some("");
        let listed = gap.into_iter().chain(others.map(|place| regions[*place].as_str()));
        Vec::from_iter(listed).join(",") + "]}"
    }

    fn has_news(&self, place: usize, known: u64) -> bool {
        !(self.first..=self.number).contains(&known) || self.news_in[place] > known
    }

    fn encode_parts(&self) -> (String, Vec<String>) {
        let mut rest = api::Status::clone(&self.status);
        let regions = std::mem::take(&mut rest.regions);
        let live = regions.iter().filter_map(|it| it.entities);
        let crossing = regions.iter().flat_map(|it| &it.held_borders).map(|it| it.open);
        let totals = json!({
            "entities": live.chain(crossing).fold(0, u64::saturating_add),
            "worst_lag_ms": regions.iter().filter_map(|it| it.lag_ms).max(),
        });
        let (known, rest) = (self.number, to_json(&rest));
        let head = format!(r#"{{"known":{known},"totals":{totals},"status":{rest},"regions":["#);
        (head, regions.iter().map(to_json).collect())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn status(tick: u32, edit: impl FnOnce(&mut [api::RegionStatus])) -> api::Status {
        let region = |region| api::RegionStatus {
            region,
            tick: Some(tick),
            lag_ms: Some(tick + region),
            entities: Some(1_000 + u64::from(tick)),
            ..Default::default()
        };
        let mut regions = Vec::from_iter((0..4).map(region));
        edit(&mut regions);
        api::Status { regions, ..Default::default() }
    }

    fn changes(survey: &Survey, known: u64, wanted: &[u32]) -> Value {
        serde_json::from_str(&(survey.news(known) + &survey.rest(known, wanted.into()))).unwrap()
    }

    fn listed(survey: &Survey, known: u64, wanted: &[u32]) -> Value {
        let told = changes(survey, known, wanted);
        assert_eq!(told["known"], survey.number);
        told["regions"].as_array().unwrap().iter().map(|it| it["region"].clone()).collect()
    }

    #[test]
    fn a_reader_gets_all_the_news_that_it_has_missed_and_the_regions_that_it_names() {
        let first = Survey::new(status(1, |_| {}), None);
        let second = Survey::new(status(2, |all| all[2].voting = 3), Some(&first));
        let third = Survey::new(status(3, |all| all[0].entities = Some(2_000)), Some(&second));
        let fourth = Survey::new(status(4, |all| all[0].entities = Some(2_001)), Some(&third));
        assert_eq!(listed(&second, first.number, &[]), json!([2]));
        assert_eq!(listed(&fourth, first.number, &[]), json!([0, 2]));
        assert_eq!(listed(&fourth, third.number, &[3, 1]), json!([1, 3]));
        for of_another_run in [0, first.number - 1, fourth.number + 1] {
            assert_eq!(listed(&fourth, of_another_run, &[]), json!([0, 1, 2, 3]));
        }
        assert_eq!(listed(&fourth, first.number, &[3, 2, 3, 9]), json!([0, 2, 3]));
        let told = changes(&fourth, fourth.number, &[]);
        assert_eq!(told["totals"], json!({"entities": 5_013, "worst_lag_ms": 7}));
    }
}
