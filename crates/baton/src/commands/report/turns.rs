//! The orders that change the exercise's course, noted for the timeline as they happen.

use std::{cmp::Reverse, collections::BTreeMap};

use baton_audit::Span;
use baton_protocol::{AgencyId, ClientId, Tick};

use super::wording::Action;

const TURNS_MAX: usize = 10_000;

type Series = (AgencyId, ClientId, Action);

/// If there are too many, the longest series lose their last ones, and the timeline says so.
#[derive(Default)]
pub struct Turns {
    /// Each with its number among all.
    series: BTreeMap<Series, Vec<(usize, Tick, String)>>,
    noted: usize,
    dropped: usize,
    dropped_in: Option<Span>,
}

impl Turns {
    pub fn note(&mut self, series: Series, tick: Tick, words: String) {
        self.series.entry(series).or_default().push((self.noted, tick, words));
        self.noted += 1;
        if self.noted - self.dropped > 2 * TURNS_MAX {
            self.make_room();
        }
    }

    pub fn into_milestones(mut self) -> Vec<(Tick, String)> {
        self.make_room();
        let mut kept = Vec::from_iter(self.series.into_values().flatten());
        kept.sort();
        let rest = self.dropped_in.map(|Span { start, end }| {
            let count = self.dropped;
            (
                start,
                format!(
                    "From here to tick {end}, there is no room for {count} drawings and closures"
                ),
            )
        });
        kept.into_iter().map(|(_, tick, words)| (tick, words)).chain(rest).collect()
    }

    fn make_room(&mut self) {
        let excess = (self.noted - self.dropped).saturating_sub(TURNS_MAX);
        let all =
            self.series.iter().flat_map(|(series, turns)| (0..turns.len()).map(|it| (it, *series)));
        let mut deepest = Vec::from_iter(all);
        deepest.sort_by_key(|(depth, _)| Reverse(*depth));
        for (_, series) in &deepest[..excess] {
            let (_, tick, _) =
                self.series.get_mut(series).and_then(Vec::pop).expect("it was counted");
            self.dropped_in =
                Some(self.dropped_in.unwrap_or(Span::NONE).joined_with(Span::at(tick)));
        }
        self.dropped += excess;
        self.series.retain(|_, turns| !turns.is_empty());
    }
}

#[test]
fn a_simulators_drawings_crowd_out_nobody_elses_and_are_counted() {
    let mut turns = Turns::default();
    for tick in 0..30_000 {
        let client = ClientId((tick == 25_000).into());
        turns.note((AgencyId(0), client, Action::Draw), Tick(tick), String::new());
    }
    let milestones = turns.into_milestones();
    let [.., (other, _), (from, notice)] = &milestones[..] else { panic!("there are none") };
    assert_eq!((milestones.len(), *other, *from), (TURNS_MAX + 1, Tick(25_000), Tick(9_999)));
    assert!(notice.contains("tick 29999, there is no room for 20000 "), "{notice}");
}
