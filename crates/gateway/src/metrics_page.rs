//! A page of metrics, of a gateway or of a server, whose size need not grow with the world.
//!
//! A world may have 4,096 regions and 800 servers, and Prometheus keeps every series in memory. So the
//! usual page leaves out the labels that have many values, and has one figure for all of them together.

use std::collections::BTreeMap;

use prometheus::{
    Registry, TextEncoder,
    proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType},
};

/// The labels that only [`Detail::All`] has.
const FINE_LABELS: [&str; 3] = ["region", "neighbour", "peer_agency"];
/// The most series of a gauge that a summary has. Those with the largest values are kept.
const GAUGE_SERIES_MAX: usize = 10;
/// The gauge that says which region is stuck. A summary lists the regions that are furthest behind.
const REGION_TICK: &str = "baton_server_region_tick";
const REGION_TICKS_MAX: usize = 21;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detail {
    /// What `/metrics` gives.
    Summary,
    /// What `/metrics/all` gives.
    All,
}

impl Detail {
    /// In Prometheus's text format.
    pub fn render(self, registry: &Registry) -> String {
        let mut families = registry.gather();
        if self == Self::Summary {
            families.iter_mut().for_each(summarise);
        }
        TextEncoder::new().encode_to_string(&families).expect("the names are our own")
    }
}

/// Counts are added up. Of any other figure the worst is given.
fn fold_for(name: &str) -> fn(f64, f64) -> f64 {
    let is_any = |endings: &[&str]| endings.iter().any(|ending| name.ends_with(ending));
    if is_any(&["_tick", "_ok"]) {
        f64::min
    } else if is_any(&["_seconds", "_ratio", "_throttled", "_leader_changes"]) {
        f64::max
    } else {
        |a, b| a + b
    }
}

fn summarise(family: &mut MetricFamily) {
    if family.name() == REGION_TICK {
        let (regions, tick) = (family.mut_metric(), |it: &Metric| it.get_gauge().get_value());
        regions.sort_by(|a, b| tick(a).total_cmp(&tick(b)));
        return regions.truncate(REGION_TICKS_MAX);
    }
    let is_counter = match family.get_field_type() {
        MetricType::COUNTER => true,
        MetricType::GAUGE => false,
        _ => return,
    };
    let fold = fold_for(family.name());
    let mut series = BTreeMap::<Vec<String>, (Vec<LabelPair>, f64)>::new();
    for mut metric in family.take_metric() {
        let mut labels = metric.take_label();
        labels.retain(|label| !FINE_LABELS.contains(&label.name()));
        let value = if is_counter {
            metric.get_counter().get_value()
        } else {
            metric.get_gauge().get_value()
        };
        let key = Vec::from_iter(labels.iter().map(|label| label.value().to_owned()));
        series.entry(key).and_modify(|(_, it)| *it = fold(*it, value)).or_insert((labels, value));
    }
    let mut series = Vec::from_iter(series.into_values());
    if !is_counter && series.len() > GAUGE_SERIES_MAX {
        series.sort_by(|(_, a), (_, b)| b.total_cmp(a));
        series.truncate(GAUGE_SERIES_MAX);
    }
    family.set_metric(series.into_iter().map(|it| metric(it, is_counter)).collect());
}

fn metric((labels, value): (Vec<LabelPair>, f64), is_counter: bool) -> Metric {
    let mut metric = Metric::from_label(labels);
    if is_counter {
        let mut counter = Counter::default();
        counter.set_value(value);
        metric.set_counter(counter);
    } else {
        let mut gauge = Gauge::default();
        gauge.set_value(value);
        metric.set_gauge(gauge);
    }
    metric
}

#[test]
fn a_summary_lists_the_ticks_of_the_regions_that_are_furthest_behind() {
    let opts = prometheus::Opts::new(REGION_TICK, "The newest committed tick");
    let ticks = prometheus::GaugeVec::new(opts, &["region"]).unwrap();
    (0..100).for_each(|n| ticks.with_label_values(&[n.to_string()]).set(f64::from(1_000 - n)));
    let registry = Registry::new();
    registry.register(Box::new(ticks)).unwrap();
    let page = Detail::Summary.render(&registry);
    let series = Vec::from_iter(page.lines().filter(|line| !line.starts_with('#')));
    assert_eq!(series.len(), REGION_TICKS_MAX);
    assert_eq!(series[0], format!(r#"{REGION_TICK}{{region="99"}} 901"#));
}
