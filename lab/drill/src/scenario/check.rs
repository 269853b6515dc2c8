//! What makes a scenario possible. Each complaint names its key, such as `crowd.2.speed_mps`.

use std::{collections::BTreeSet, fmt::Display, ops::RangeInclusive};

use baton_protocol::{ATTRIBUTE_BYTES_MAX, AgencyId, F_MAX, SPEED_MAX, WORLD_SIDE_MM_MAX};

use super::*;
use crate::report::Report;

/// A week, which at the highest tick rate still leaves a tick's number room to spare.
const SECONDS_MAX: f64 = 604_800.0;
const SIDE_M_MAX: f64 = WORLD_SIDE_MM_MAX as f64 / 1e3;
const ENTITIES_MAX: f64 = 1e9;
const PER_S_MAX: f64 = 1e7;
const ZIPF_MAX: f64 = 20.0;
const MBIT_S: RangeInclusive<f64> = 0.001..=1e6;

pub(super) struct Impossible {
    pub key: String,
    pub problem: String,
}

type Checked = Result<(), Impossible>;

/// One table of the scenario, named by the start of its keys.
struct Table<'a> {
    prefix: String,
    scenario: &'a Scenario,
}

pub(super) fn check(scenario: &Scenario) -> Checked {
    let table = |prefix: &str| Table { prefix: prefix.to_owned(), scenario };
    let nth = |name: &str, n: usize| table(&format!("{name}.{n}."));
    table("").within("warmup_s", scenario.warmup_s, 0.0..=SECONDS_MAX)?;
    table("").within("duration_s", scenario.duration_s, 0.001..=SECONDS_MAX)?;
    table("world.").members(&scenario.world)?;
    table("world.").lengths(&scenario.world)?;
    if let Some(network) = scenario.network {
        table("network.").network(network)?;
    }
    if let Some(disk) = scenario.disk {
        table("disk.").within("sync_ms", disk.sync_ms, 0.0..=60_000.0)?;
    }
    for (n, crowd) in scenario.crowds.iter().enumerate() {
        let first = scenario.crowd_named(&crowd.name) == Some(n);
        nth("crowd", n).require(first, "name", "is another crowd's name too")?;
        nth("crowd", n).crowd(crowd)?;
        nth("crowd", n).gait(crowd)?;
    }
    for (n, stampede) in scenario.stampedes.iter().enumerate() {
        nth("stampede", n).stampede(stampede)?;
    }
    for (n, flow) in scenario.commands.iter().enumerate() {
        nth("commands", n).flow(flow)?;
    }
    for (n, feed) in scenario.feeds.iter().enumerate() {
        nth("feed", n).feed(feed, &scenario.feeds[..n])?;
    }
    for (n, closure) in scenario.closures.iter().enumerate() {
        nth("closure", n).cell("region", closure.region)?;
        nth("closure", n).span(closure.at_s, closure.for_s)?;
    }
    if let Some(watchers) = scenario.watchers {
        table("watchers.").within("count", watchers.count, 0.0..=10_000.0)?;
        table("watchers.").require(watchers.regions_each > 0, "regions_each", "must not be 0")?;
        table("watchers.").within("slow_share", watchers.slow_share, 0.0..=1.0)?;
    }
    for (n, fault) in scenario.faults.iter().enumerate() {
        nth("fault", n).fault(fault)?;
        nth("fault", n).who(&fault.who, fault.at_s)?;
    }
    for (n, amend) in scenario.amendments.iter().enumerate() {
        nth("amend", n).amend(amend)?;
    }
    let newcomers = scenario.newcomers();
    for (n, amend) in scenario.amendments.iter().enumerate() {
        if let Some(Subject::Servers(named)) = &amend.who {
            let leaves = |id: &u16| {
                newcomers
                    .iter()
                    .any(|it| it.amendment == n && it.leaver.is_some_and(|it| it.0 == *id))
            };
            let problem = "names a server that has been replaced by then";
            nth("amend", n).require(named.iter().all(leaves), "who.servers", problem)?;
        }
    }
    for (n, entry) in scenario.clock.iter().enumerate() {
        nth("clock", n).clock(entry, &scenario.clock[..n])?;
    }
    scenario.expect.iter().try_for_each(|(key, bound)| table("expect.").bound(key, bound))
}

impl Table<'_> {
    fn require(&self, holds: bool, key: &str, problem: impl Display) -> Checked {
        if holds {
            return Ok(());
        }
        Err(Impossible { key: format!("{}{key}", self.prefix), problem: problem.to_string() })
    }

    fn within(&self, key: &str, value: impl Into<f64>, range: RangeInclusive<f64>) -> Checked {
        let problem = format!("must be from {} to {}", range.start(), range.end());
        self.require(range.contains(&value.into()), key, problem)
    }

    fn cell(&self, key: &str, [column, row]: Cell) -> Checked {
        let [columns, rows] = self.scenario.world.regions;
        let problem =
            format!("the world's regions go from [0, 0] to {:?}", [columns - 1, rows - 1]);
        self.require(column < columns && row < rows, key, problem)
    }

    fn agency(&self, key: &str, agency: u16) -> Checked {
        self.within(key, agency, 0.0..=f64::from(self.scenario.world.agencies - 1))
    }

    fn span(&self, at_s: f64, for_s: Option<f64>) -> Checked {
        let duration_s = self.scenario.duration_s;
        let problem = format!("must be at least 0, and before the run ends at {duration_s} s");
        self.require((0.0..duration_s).contains(&at_s), "at_s", problem)?;
        for_s.map_or(Ok(()), |for_s| self.within("for_s", for_s, 0.001..=SECONDS_MAX))
    }

    fn clock(&self, entry: &ClockEntry, earlier: &[ClockEntry]) -> Checked {
        self.span(entry.at_s, entry.for_s)?;
        let fastest = self.scenario.world.limits.fastest().as_f64();
        let is_allowed = entry.speed == 0.0 || (0.1..=fastest).contains(&entry.speed);
        self.require(is_allowed, "speed", format!("must be 0, or from 0.1 to {fastest}"))?;
        let span = |it: &ClockEntry| self.scenario.span(it.at_s, it.for_s);
        let overlaps =
            |other| span(other).start < span(entry).end && span(entry).start < span(other).end;
        self.require(!earlier.iter().any(overlaps), "at_s", "overlaps another [[clock]]")
    }

    fn members(&self, world: &Setting) -> Checked {
        self.within("tick_hz", world.tick_hz, 1.0..=1_000.0)?;
        self.within("f", world.f, 1.0..=F_MAX.into())?;
        let seats = 3 * u16::from(world.f) + 1;
        for (key, count) in [("agencies", world.agencies), ("servers", world.servers)] {
            let problem = format!(
                "f = {} needs at least {seats} {key}: each seat of a group is another agency's",
                world.f
            );
            self.require(count >= seats, key, problem)?;
        }
        let named = [0, world.agencies.into()].contains(&world.agency_names.len());
        self.require(named, "agency_names", format!("must name all {}", world.agencies))?;
        let distinct = BTreeSet::from_iter(&world.agency_names).len() == world.agency_names.len();
        self.require(distinct, "agency_names", "has a name twice")?;
        let [longitude, latitude] = world.origin;
        let problem = "must be a longitude within 180 and a latitude within 85 degrees";
        self.require(longitude.abs() <= 180.0 && latitude.abs() <= 85.0, "origin", problem)?;

        self.require(world.patches_per_server != Some(0), "patches_per_server", "must not be 0")?;
        let checked = world.quotas.or_defaults().check().and(world.limits.check());
        checked.or_else(|error| self.require(false, &error.key, error.problem))
    }

    fn lengths(&self, world: &Setting) -> Checked {
        let [columns, rows] = world.regions;
        let counted = columns.checked_mul(rows).is_some_and(|count| count > 0);
        self.require(counted, "regions", "must make from 1 to 65535 regions")?;
        let side = |key: &str, given: Option<&Vec<f64>>, count: u16| match given {
            Some(lengths) => self.side(key, lengths, count),
            None => {
                self.require(world.region_size_m.is_some(), "region_size_m", "is missing")?;
                let lengths = vec![world.region_size_m.unwrap_or_default(); count.into()];
                self.side("region_size_m", &lengths, count)
            }
        };
        side("row_heights_m", world.row_heights_m.as_ref(), rows)?;
        let Some(by_row) = &world.widths_by_row_m else {
            return side("column_widths_m", world.column_widths_m.as_ref(), columns);
        };
        let key = "widths_by_row_m";
        self.require(world.column_widths_m.is_none(), key, "cannot go with column_widths_m")?;
        self.require(by_row.len() == usize::from(rows), key, format!("must list {rows} rows"))?;
        let width = |row: &[f64]| row.iter().map(|m| i64::from(millimetres(*m))).sum::<i64>();
        by_row.iter().try_for_each(|row| {
            self.side(key, row, columns)?;
            self.require(width(row) == width(&by_row[0]), key, "each row must be as wide in all")
        })
    }

    fn side(&self, key: &str, lengths: &[f64], count: u16) -> Checked {
        self.require(
            lengths.len() == usize::from(count),
            key,
            format!("must list {count} lengths"),
        )?;
        self.require(lengths.iter().all(|m| *m >= 1.0), key, "a region is at least 1 m across")?;
        let fits = lengths.iter().sum::<f64>() <= SIDE_M_MAX;
        self.require(fits, key, format!("the world is at most {SIDE_M_MAX} m across"))
    }

    fn network(&self, network: Network) -> Checked {
        self.within("rtt_ms", network.rtt_ms, 0.0..=60_000.0)?;
        self.within("jitter_ms", network.jitter_ms, 0.0..=60_000.0)?;
        self.within("buffer_ms", network.buffer_ms, 0.001..=60_000.0)?;
        network.agency_mbit_s.map_or(Ok(()), |mbit_s| self.within("agency_mbit_s", mbit_s, MBIT_S))
    }

    fn crowd(&self, crowd: &Crowd) -> Checked {
        self.within("count", crowd.count, 0.0..=ENTITIES_MAX)?;
        if let Some([west, south, east, north]) = crowd.area {
            self.cell("area", [east, north])?;
            let ordered = west <= east && south <= north;
            self.require(ordered, "area", "must go from the south-west to the north-east")?;
        }
        self.within("zipf", crowd.zipf, 0.0..=ZIPF_MAX)?;
        let can_be_named =
            crowd.name_of(crowd.count).is_some() && !self.scenario.is_fed(&crowd.name);
        self.require(can_be_named || !crowd.named, "named", "needs a short name, and no feed")?;
        crowd.agency.map_or(Ok(()), |agency| self.agency("agency", agency))?;
        let bytes = crowd.attribute_bytes as f64;
        self.within("attribute_bytes", bytes, 0.0..=ATTRIBUTE_BYTES_MAX as f64)
    }

    fn gait(&self, crowd: &Crowd) -> Checked {
        let needs = |key, gaits: &[Gait], given: bool| {
            self.require(given || !gaits.contains(&crowd.motion), key, "is needed for this motion")
        };
        use Gait::*;
        needs("speed_mps", &[Wander, Flee, Converge, Patrol, Orbit], crowd.speed_mps.is_some())?;
        needs("turn_s", &[Wander], crowd.turn_s.is_some())?;
        needs("point_m", &[Flee, Converge, Orbit], crowd.point_m.is_some())?;
        needs("leg_m", &[Patrol], crowd.leg_m.is_some())?;
        let [slowest, fastest] = crowd.speed_mps.unwrap_or_default();
        self.within("speed_mps", fastest, 0.0..=f64::from(SPEED_MAX) / 1e3)?;
        let ordered = (0.0..=fastest).contains(&slowest);
        self.require(ordered, "speed_mps", "must be the lowest speed and then the highest")?;
        self.within("turn_s", crowd.turn_s.unwrap_or(1.0), 0.001..=SECONDS_MAX)?;
        self.within("leg_m", crowd.leg_m.unwrap_or(1.0), 0.002..=SIDE_M_MAX)?;
        self.within("start_s", crowd.start_s.unwrap_or(0.0), 0.0..=SECONDS_MAX)?;
        let corner = Map::of(&self.scenario.world).bounds().max;
        for (metres, edge) in crowd.point_m.into_iter().flatten().zip([corner.x, corner.y]) {
            // A fire may be outside the world, but nobody can walk to it or round it there.
            let outside = if crowd.motion == Flee { 100_000.0 } else { 0.0 };
            self.within("point_m", metres, 0.0 - outside..=f64::from(edge) / 1e3 + outside)?;
        }
        let has_border = crowd.motion != Patrol || self.scenario.world.regions != [1, 1];
        self.require(has_border, "motion", "a world of one region has no border to patrol")
    }

    fn stampede(&self, stampede: &Stampede) -> Checked {
        self.cell("from", stampede.from)?;
        self.cell("to", stampede.to)?;
        let map = Map::of(&self.scenario.world);
        let touch = map.touch(map.region(stampede.from), map.region(stampede.to));
        self.require(touch, "to", "must be a neighbour of `from`")?;
        self.span(stampede.at_s, Some(stampede.for_s))?;
        let bytes = stampede.attribute_bytes as f64;
        self.within("attribute_bytes", bytes, 0.0..=ATTRIBUTE_BYTES_MAX as f64)?;
        let Setting { agencies, servers, f, .. } = self.scenario.world;
        let needed = 2 * (3 * u16::from(f) + 1);
        let problem = format!("two groups with no agency in common need servers of {needed}");
        self.require(!stampede.apart || agencies.min(servers) >= needed, "apart", problem)?;
        self.within("per_s", stampede.per_s, 0.001..=PER_S_MAX.min(ENTITIES_MAX / stampede.for_s))
    }

    fn feed(&self, feed: &super::Feed, earlier: &[super::Feed]) -> Checked {
        let is_known = self.scenario.crowd_named(&feed.crowd).is_some();
        self.require(is_known, "crowd", format!("no crowd is named {:?}", feed.crowd))?;
        self.require(
            earlier.iter().all(|it| it.crowd != feed.crowd),
            "crowd",
            "has a feed already",
        )?;
        let tick_s = 1.0 / f64::from(self.scenario.world.tick_hz);
        self.within("every_s", feed.every_s, tick_s..=SECONDS_MAX)?;
        self.within("tolerance_m", feed.tolerance_m, 0.0..=1e6)
    }

    fn flow(&self, flow: &CommandFlow) -> Checked {
        let crowd = self.scenario.crowd_named(&flow.crowd).map(|n| &self.scenario.crowds[n]);
        self.require(crowd.is_some(), "crowd", format!("no crowd is named {:?}", flow.crowd))?;
        let has_targets = flow.per_s == 0.0 || crowd.is_some_and(|crowd| crowd.count > 0);
        self.require(!self.scenario.is_fed(&flow.crowd), "crowd", "that crowd has a feed")?;
        self.require(has_targets, "crowd", "that crowd has nobody to command")?;
        self.within("per_s", flow.per_s, 0.0..=PER_S_MAX)?;
        self.within("zipf", flow.zipf, 0.0..=ZIPF_MAX)?;
        self.within("bad_share", flow.bad_share, 0.0..=1.0)?;
        if let Some(mix) = flow.mix {
            let Mix { steer, set, spawn, retire } = mix;
            for (key, share) in
                [("steer", steer), ("set", set), ("spawn", spawn), ("retire", retire)]
            {
                self.within(&format!("mix.{key}"), share, 0.0..=1.0)?;
            }
            self.require((mix.total() - 1.0).abs() < 0.02, "mix", "the shares must add up to 1")?;
        }
        self.span(flow.at_s.unwrap_or(0.0), flow.for_s)
    }

    fn fault(&self, fault: &Fault) -> Checked {
        self.span(fault.at_s, fault.for_s)?;
        let paired = |key, given: bool, wanted: bool, with: &str| {
            self.require(given || !wanted, key, format!("is needed for {with}"))?;
            self.require(wanted || !given, key, format!("goes only with {with}"))
        };
        paired("how", fault.how.is_some(), fault.harm == Harm::Lie, r#"do = "lie""#)?;
        paired("skew_ms", fault.skew_ms.is_some(), fault.harm == Harm::Skew, r#"do = "skew""#)?;
        for (key, value, harm, name, range) in [
            ("mbit_s", fault.mbit_s, Harm::Throttle, "throttle", MBIT_S),
            ("sync_ms", fault.sync_ms, Harm::SlowDisk, "slow_disk", 0.0..=60_000.0),
            ("percent", fault.percent, Harm::Lose, "lose", 0.0..=100.0),
            ("rtt_ms", fault.rtt_ms, Harm::Distance, "distance", 0.0..=60_000.0),
        ] {
            paired(key, value.is_some(), fault.harm == harm, &format!("do = {name:?}"))?;
            value.map_or(Ok(()), |value| self.within(key, value, range))?;
        }
        self.ration(fault)?;
        let slow = matches!(fault.how, Some(Lie::Slow | Lie::Lurk | Lie::Relay));
        self.require(
            fault.delay_ms.is_none() || slow,
            "delay_ms",
            r#"goes only with how = "slow", "lurk" or "relay""#,
        )?;
        let at_once = fault.at_once.is_none() || fault.how == Some(Lie::Equivocate);
        self.require(at_once, "at_once", r#"goes only with how = "equivocate""#)?;
        let one_way = fault.one_way.is_none() || fault.harm == Harm::Split;
        self.require(one_way, "one_way", r#"goes only with do = "split""#)?;
        let within =
            fault.within.is_none() || (fault.harm == Harm::Split && fault.one_way.is_none());
        self.require(within, "within", r#"goes only with do = "split", and not with one_way"#)?;
        let most = SECONDS_MAX * 1e3;
        self.within("delay_ms", fault.delay_ms.unwrap_or(0.0), 0.0..=most)?;
        self.within("skew_ms", fault.skew_ms.unwrap_or(0.0), -most..=most)
    }

    fn ration(&self, fault: &Fault) -> Checked {
        let starves = fault.harm == Harm::Starve;
        for (key, value) in [("cores", fault.cores), ("share", fault.share)] {
            self.require(starves || value.is_none(), key, r#"goes only with do = "starve""#)?;
            self.within(key, value.unwrap_or(1.0), 0.001..=1_000.0)?;
        }
        self.require(fault.cores.and(fault.share).is_none(), "share", "cannot go with cores")?;
        let is_given = fault.cores.or(fault.share).is_some();
        self.require(is_given || !starves, "cores", r#"is needed for do = "starve", or else share"#)
    }

    fn amend(&self, amend: &Amend) -> Checked {
        self.span(amend.at_s, None)?;
        let admits = amend.change == Change::Admit;
        self.require(
            admits || amend.servers.is_none(),
            "servers",
            r#"goes only with do = "admit""#,
        )?;
        let agency = match (amend.change, &amend.who) {
            (Change::Admit, None) => {
                return self.within("servers", amend.servers.unwrap_or(0), 0.0..=1_000.0);
            }
            (Change::Move, Some(Subject::Region(cell))) => return self.cell("who.region", *cell),
            (Change::Replace, Some(Subject::Servers(servers))) => {
                return self.who(&Who::Servers(servers.clone()), amend.at_s);
            }
            (Change::Replace, &Some(Subject::Agency(it))) => {
                self.who(&Who::Agency(it), amend.at_s).map(|()| it)?
            }
            (Change::Expel | Change::Rekey, &Some(Subject::Agency(it))) => it,
            (change, _) => return self.require(false, "who", change.subject_wanted()),
        };
        self.within(
            "who.agency",
            agency,
            0.0..=f64::from(self.scenario.agencies_by(amend.at_s) - 1),
        )?;
        let in_turn = self.scenario.amendments_in_turn();
        let mut earlier = in_turn.iter().take_while(|(_, it)| !std::ptr::eq(*it, amend));
        let is_member = !earlier.any(|(_, it)| it.does(Change::Expel, AgencyId(agency)));
        self.require(is_member, "who.agency", "has been expelled by then")
    }

    fn who(&self, who: &Who, at_s: f64) -> Checked {
        let world = &self.scenario.world;
        match who {
            Who::All => Ok(()),
            Who::LeaderOf(region) => self.cell("who.leader_of", *region),
            Who::ReplicasOf { region, count } => {
                self.cell("who.replicas_of", *region)?;
                self.within("who.count", *count as f64, 1.0..=3.0 * f64::from(world.f) + 1.0)
            }
            Who::Agency(agency) => {
                self.within(
                    "who.agency",
                    *agency,
                    0.0..=f64::from(self.scenario.agencies_by(at_s) - 1),
                )?;
                let has_one =
                    self.scenario.first_servers_by(at_s).iter().any(|(_, it)| it.0 == *agency);
                self.require(has_one, "who.agency", "that agency has no server")
            }
            Who::Servers(servers) => {
                self.require(!servers.is_empty(), "who.servers", "must name a server")?;
                let known = 0.0..=f64::from(world.servers - 1);
                servers.iter().try_for_each(|n| self.within("who.servers", *n, known.clone()))
            }
            Who::ShareOfServers(share) => self.within("who.share_of_servers", *share, 0.001..=1.0),
            Who::ShareOfRegions(share) => self.within("who.share_of_regions", *share, 0.001..=1.0),
        }
    }

    fn bound(&self, key: &str, bound: &Bound) -> Checked {
        let known = Report::has_figure(key, self.scenario);
        self.require(known, key, "the report has no such figure")?;
        self.require(bound.min.is_some() || bound.max.is_some(), key, "needs a min or a max")?;
        let possible = bound.min.unwrap_or(f64::MIN) <= bound.max.unwrap_or(f64::MAX);
        self.require(possible, key, "its min is above its max")
    }
}
