//! The report as one HTML page, with no script and nothing to fetch. Maud escapes all that is put in.

use baton_audit::{Schedules, Span};
use baton_protocol::{Tick, World};
use maud::{DOCTYPE, Html, html};

use super::{
    Review,
    census::{Area, Count},
    order_book::{Bulk, Order},
    plot::{Axis, grouped},
    wording::plural,
};
use crate::{
    output::{listed, word},
    recording_path::cut_short_note,
    view::utc,
};

/// In each section. They take up to 5 KB each, and further shapes have only their figures.
const PLOTS_MAX: usize = 300;

struct Page<'a> {
    review: &'a Review,
    schedules: &'a Schedules,
    axis: Axis<'a>,
}

pub fn of(world: &World, schedules: &Schedules, review: &Review) -> String {
    let ticks = Span { start: review.first_tick, end: review.last_tick };
    let page =
        Page { review, schedules, axis: Axis { world, ticks, gaps: &review.omissions.gaps } };
    let markup = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (world.name()) ": exercise report" }
                style { (Html::from_already_escaped_const(include_str!("page.css"))) }
            }
            body {
                (page.summary())
                (page.timeline())
                (page.counts())
                (page.orders())
                (page.audit())
            }
        }
    };
    // One of these in a name would turn the words that follow it backwards.
    markup
        .into_string()
        .replace(|it| matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}'), "")
}

impl Page<'_> {
    fn summary(&self) -> Html {
        let (Review { orders, audit, omissions, stopped, .. }, axis) = (self.review, &self.axis);
        let (findings, Span { start, end }) = (&audit.findings, axis.ticks);
        let agencies = listed(axis.world.edition().agencies().iter().map(|it| &it.name));
        let figures = [
            (axis.time(Tick(end.since(start))), "of exercise time"),
            (grouped(findings.entities), "entities at the end"),
            (grouped(orders.applied), "orders applied"),
            (grouped(findings.reports), "position reports"),
            (grouped(findings.handoffs.done), "handoffs between regions"),
        ];
        html! {
            header {
                p.quiet { "Exercise report" }
                h1 { (axis.world.name()) }
                p { "Agencies: " (agencies) }
                dl.figures { @for (figure, what) in figures { div { dt { (figure) } dd { (what) } } } }
                p.notice.passed[findings.ok].failed[findings.shows_a_breach()] #verdict {
                    (self.review.verdict()) " " a href="#audit" { "Details" }
                }
                @for gap in &omissions.gaps {
                    p.notice.omission {
                        "Gap from " (axis.time(gap.after)) " to " (axis.time(gap.until)) ": " (gap)
                        ". This report has no orders or counts for that time."
                    }
                }
                @if omissions.cut_short { p.notice.omission { (cut_short_note(omissions.unread_bytes)) } }
                @if let Some(why) = stopped {
                    p.notice.omission { "This report ends at " (axis.time(end)) ", since " (why) "." }
                }
            }
        }
    }

    fn timeline(&self) -> Html {
        let wall_time = |tick| self.schedules.due(tick).map(|it| utc(it).replace(['T', 'Z'], " "));
        html! {
            section #timeline {
                h2 { "Timeline" }
                table {
                    thead { tr { th { "Exercise time" } th { "UTC" } th { "What happened" } } }
                    @for it in &self.review.milestones {
                        tr {
                            td { (self.axis.time(it.tick)) }
                            td.when { (wall_time(it.tick).unwrap_or_default()) }
                            td { (it.words) }
                        }
                    }
                }
                @if let Some(doubt) = &self.review.doubt_of_times { p.quiet { "Note that " (doubt) "." } }
            }
        }
    }

    fn counts(&self) -> Html {
        let chosen = |test: fn(&Area) -> bool| {
            Vec::from_iter(self.review.areas.iter().filter(|it| test(it)))
        };
        let sections = [
            ("zones", "People left in each zone", chosen(Area::is_zone)),
            ("shelters", "People arrived at each shelter", chosen(Area::is_shelter)),
            ("others", "People in other areas", chosen(|it| !it.is_zone() && !it.is_shelter())),
        ];
        let every_s = self.review.counted_every / self.axis.world.tick_hz();
        html! {
            @if self.review.areas.is_empty() {
                section { h2 { "Zones and shelters" } p { "The recording has none, so nobody was counted." } }
            }
            @for (id, heading, areas) in sections.iter().filter(|it| !it.2.is_empty()) {
                section id=(id) {
                    h2 { (heading) }
                    p.quiet {
                        span.people { "People" } ", with those in vehicles, and " span.vehicles { "vehicles" }
                        ", counted every " (grouped(every_s.into())) " s."
                        @if *id == "shelters" { " Those who are inside have arrived, and so have those who were removed there." }
                    }
                    div.areas { @for (n, area) in areas.iter().enumerate() { (self.area(area, n < PLOTS_MAX)) } }
                }
            }
        }
    }

    fn area(&self, area: &Area, has_plot: bool) -> Html {
        let runs = |value: fn(&Count) -> u64| {
            let run = |run: &Vec<Count>| run.iter().map(|it| (it.tick, value(it))).collect();
            area.counts.iter().map(run).collect()
        };
        let [people, vehicles]: [fn(&Count) -> u64; 2] = match area.is_shelter() {
            true => [Count::people_arrived, Count::vehicles_arrived],
            false => [|it| it.people, |it| it.vehicles],
        };
        let ends = area.all_counts().next().zip(area.all_counts().next_back());
        html! {
            figure {
                figcaption {
                    h3 { (area.name) " " small { (area.agency) } }
                    @if let Some((first, last)) = ends {
                        (grouped(people(first))) " at " (self.axis.time(first.tick)) ", and "
                        b { (grouped(people(last))) } " at " (self.axis.time(last.tick)) "."
                    }
                    @if let Some(tick) = area.redrawn_by.last() { " Last redrawn by " (self.axis.time(*tick)) "." }
                    @if let Some(tick) = area.empty_by().filter(|_| !area.is_shelter()) {
                        " It had no people by " (self.axis.time(tick)) "."
                    }
                }
                @if has_plot {
                    (self.axis.plot(&[("vehicles", runs(vehicles)), ("people", runs(people))]))
                }
            }
        }
    }

    fn orders(&self) -> Html {
        let orders = &self.review.orders;
        html! {
            section #orders {
                h2 { "Orders" }
                figure {
                    figcaption { (grouped(orders.applied)) " were applied, and " (grouped(orders.rejected)) " rejected." }
                    (self.axis.plot(&[("people", orders.totals.clone())]))
                }
                (self.table(&orders.listed))
                @if !orders.bulk.is_empty() {
                    h3 { "Long series, such as a simulator's" }
                    @for bulk in &orders.bulk { (self.bulk(bulk)) }
                }
            }
        }
    }

    fn bulk(&self, bulk: &Bulk) -> Html {
        let unlisted = bulk.count - bulk.listed.len() as u64;
        html! {
            details {
                summary {
                    (bulk.agency) @if let Some(person) = &bulk.person { " (" (person) ")" } ": "
                    b { (grouped(bulk.count)) } " × " (word(bulk.action).replace('_', " "))
                    @if let Some(kind) = bulk.kind { ", for " (plural(kind)) }
                    ", from " (self.axis.time(bulk.first_tick)) " to " (self.axis.time(bulk.last_tick))
                }
                @if unlisted > 0 { p.quiet { (grouped(unlisted)) " of these are too many to list." } }
                (self.table(&bulk.listed))
            }
        }
    }

    fn table(&self, orders: &[Order]) -> Html {
        let has_people = orders.iter().any(|it| it.person.is_some());
        html! {
            @if !orders.is_empty() {
                table {
                    thead { tr { th { "Exercise time" } th { "Agency" } @if has_people { th { "Given by" } } th { "Order" } } }
                    @for order in orders {
                        tr {
                            td title={ "tick " (order.tick) } { (self.axis.time(order.tick)) }
                            td { (order.agency) }
                            @if has_people { td { (order.person.as_deref().unwrap_or_default()) } }
                            td { (order.words) }
                        }
                    }
                }
            }
        }
    }

    /// In the words of `baton audit`, which puts a tab between a figure's name and the figure.
    fn audit(&self) -> Html {
        let said = self.review.audit.to_string();
        html! {
            section #audit {
                h2 { "Audit" }
                table {
                    @for (name, figure) in said.lines().filter_map(|it| it.split_once('\t')) {
                        tr { td { (name) } td { (figure) } }
                    }
                }
                @for line in said.lines().filter(|it| !it.is_empty() && !it.contains('\t')) { p { (line) } }
            }
        }
    }
}
