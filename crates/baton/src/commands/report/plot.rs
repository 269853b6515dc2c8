//! A small plot of some numbers over exercise time, as SVG.

use baton_audit::{Gap, Span};
use baton_protocol::{Tick, World};
use baton_setup::ExerciseTime;
use maud::{Html, html};

/// The runs of one line, with its class in the style sheet.
pub type Line = (&'static str, Vec<Vec<(Tick, u64)>>);

/// What all the plots of a page share.
pub struct Axis<'a> {
    pub world: &'a World,
    pub ticks: Span,
    pub gaps: &'a [Gap],
}

impl Axis<'_> {
    /// To the second.
    pub fn time(&self, tick: Tick) -> String {
        let exact = ExerciseTime::of(self.world, tick).to_string();
        exact.split('.').next().unwrap_or_default().to_owned()
    }

    /// Its points are ticks and counts as they are, and the browser scales them.
    pub fn plot(&self, lines: &[Line]) -> Html {
        let values = lines.iter().flat_map(|(_, runs)| runs.iter().flatten());
        let top = round_above(values.map(|(_, value)| *value).max().unwrap_or(0));
        let (Span { start, end }, width) = (self.ticks, self.ticks.ticks().max(1));
        let gaps = self.gaps.iter().map(|it| Span { start: it.after, end: it.until });
        let gaps = gaps.map(|it| it.shared_with(self.ticks)).filter(|it| !it.is_none());
        html! {
            div.plot {
                div.up { span { (grouped(top)) } span { (grouped(top / 2)) } span { "0" } }
                svg viewBox={ (start.0) " 0 " (width) " " (top) } preserveAspectRatio="none" {
                    @for gap in gaps {
                        rect.gap x=(gap.start.0) width=(gap.ticks()) height=(top) {}
                    }
                    @for (class, runs) in lines {
                        @for run in runs { polyline class=(class) points=(points(run)) {} }
                    }
                }
                div.along {
                    @for tick in [start, start.plus(width / 2).min(end), end] { span { (self.time(tick)) } }
                }
            }
        }
    }
}

/// Those within a level stretch are left out. A lone point comes twice, or it would not be drawn.
fn points(run: &[(Tick, u64)]) -> String {
    let is_corner = |[a, b, c]: &&[(Tick, u64); 3]| a.1 != b.1 || b.1 != c.1;
    let corners = run.array_windows().filter(is_corner).map(|[_, point, _]| point);
    let kept = run.first().into_iter().chain(corners).chain(run.last());
    Vec::from_iter(kept.map(|(tick, value)| format!("{tick},{value}"))).join(" ")
}

/// An even number with few digits, for the top of a scale.
fn round_above(most: u64) -> u64 {
    let unit = 10_u64.pow(most.max(1).ilog10());
    most.max(1).next_multiple_of(unit.max(2))
}

/// As in `12,345`.
pub fn grouped(number: u64) -> String {
    match number {
        ..1_000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1_000), number % 1_000),
    }
}
