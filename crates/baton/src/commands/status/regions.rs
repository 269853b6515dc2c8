//! What `baton status` says of the regions.

use std::{collections::BTreeMap, fmt};

use baton_client::{GroupReport, GroupStall, Progress, in_ranges};
use baton_protocol::*;
use serde::Serialize;

use crate::{
    output::{listed, word},
    view::{ServerView, agency_name},
};

/// A longer table is summed up.
const ROWS_MAX: usize = 64;

#[derive(Serialize)]
#[serde(transparent)]
pub struct Regions {
    pub rows: Vec<RegionRow>,
    /// Whether the text shows only the regions with something to report.
    #[serde(skip)]
    pub is_summed_up: bool,
    /// A second's ticks. A region that lags by more is worth a line.
    #[serde(skip)]
    late_ticks: u32,
}

#[derive(Serialize)]
pub struct RegionRow {
    region: RegionId,
    pub quorum: bool,
    /// How many members of the roster that sits have answered, and vote.
    voting: usize,
    pub stall: Option<StallView>,
    /// Absent unless f+1 replicas answered.
    #[serde(flatten)]
    pub progress: Option<ProgressView>,
    replicas: Vec<ReplicaRow>,
    /// The servers that are being replaced, and vote until the region has handed their seats over.
    leavers: Vec<ReplicaRow>,
}

#[derive(Serialize)]
pub struct StallView {
    seconds: u32,
    /// Null unless f+1 replicas give the same one.
    reason: Option<StallReason>,
}

#[derive(Serialize)]
pub struct ProgressView {
    tick: Tick,
    pub lag_ticks: u32,
    leader: Option<ServerView>,
    leader_changes: u64,
    entities: u64,
    held_borders: Vec<BorderStatus>,
    throttled: Vec<ThrottleView>,
    closed: Vec<Kind>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct ThrottleView {
    agency: String,
    quota: Quota,
    advice: String,
}

#[derive(Serialize)]
struct ReplicaRow {
    #[serde(flatten)]
    server: ServerView,
    /// Both are null if it did not answer.
    standing: Option<Standing>,
    tick: Option<Tick>,
    /// Null unless it says that it is stalled, which it may be while its group goes on.
    stall: Option<Stall>,
    /// Null unless it has answered, and its group cannot count on it.
    trouble: Option<String>,
    /// The mates that have answered us, and that it does not hear.
    unheard: Vec<ServerId>,
}

impl Regions {
    pub fn new(world: &World, rows: Vec<RegionRow>) -> Self {
        Self { is_summed_up: rows.len() > ROWS_MAX, rows, late_ticks: world.tick_hz() }
    }

    /// The rows of which the same can be said, in order of their first region.
    fn alike<K: Ord>(&self, said: impl Fn(&RegionRow) -> Option<K>) -> Vec<(K, Vec<&RegionRow>)> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for row in &self.rows {
            said(row).into_iter().for_each(|key| groups.entry(key).or_default().push(row));
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(_, rows)| rows[0].region);
        groups
    }

    fn sum_up(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unwell = self.alike(|row| {
            let is_late = row.progress.as_ref().is_some_and(|it| it.lag_ticks > self.late_ticks);
            let notes =
                Vec::from_iter(is_late.then(|| "LATE".into()).into_iter().chain(row.notes()));
            (row.voting < row.replicas.len() || !notes.is_empty()).then(|| (row.voters(), notes))
        });
        let known = || self.rows.iter().filter_map(|row| row.progress.as_ref());
        let entities: u64 = known().map(|it| it.entities).sum();
        let (all, lag) = (self.rows.len(), worst_lag(&self.rows));
        writeln!(
            f,
            "{} of {all} regions answer, with {entities} entities and a lag of at most {lag} ticks.",
            known().count()
        )?;
        let well = all - unwell.iter().map(|(_, rows)| rows.len()).sum::<usize>();
        writeln!(f, "{well} have nothing to report. `--all` lists every region.")?;
        if !unwell.is_empty() {
            writeln!(f, "\nlag (ticks)\tvoting\tregions and notes")?;
        }
        unwell.iter().try_for_each(|((voters, notes), rows)| {
            let (lag, colon) =
                (worst_lag(rows.iter().copied()), if notes.is_empty() { "" } else { ": " });
            writeln!(f, "{lag}\t{voters}\t{}{colon}{}", in_ranges(&ids(rows)), notes.join("; "))
        })
    }

    fn explain_stalls(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Siblings stall together, so a summary names them together.
        let apart = |row: &RegionRow| (!self.is_summed_up).then_some(row.region);
        for (((seconds, reasons), _), rows) in
            self.alike(|it| Some((it.stall_in_words()?, apart(it))))
        {
            let (regions, has) = (named(&ids(&rows)), if rows.len() > 1 { "have" } else { "has" });
            writeln!(f, "\nSTALLED: {regions} {has} committed nothing for {seconds} s")?;
            reasons.iter().try_for_each(|reason| writeln!(f, "  {reason}"))?;
        }
        Ok(())
    }

    pub fn explain_throttles(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut places = BTreeMap::<&ThrottleView, Vec<RegionId>>::new();
        for RegionRow { region, progress, .. } in &self.rows {
            for throttle in progress.iter().flat_map(|it| &it.throttled) {
                places.entry(throttle).or_default().push(*region);
            }
        }
        places.iter().try_for_each(|(ThrottleView { agency, quota, advice }, regions)| {
            writeln!(f, "\nTHROTTLED: {agency} has met {} in {}", quota.name(), named(regions))?;
            writeln!(f, "  {advice}")
        })
    }
}

fn ids(rows: &[&RegionRow]) -> Vec<RegionId> {
    rows.iter().map(|row| row.region).collect()
}

fn named(regions: &[RegionId]) -> String {
    format!("region{} {}", if regions.len() > 1 { "s" } else { "" }, in_ranges(regions))
}

/// `?` if none of them has answered.
fn worst_lag<'a>(rows: impl IntoIterator<Item = &'a RegionRow>) -> String {
    let lags = rows.into_iter().filter_map(|row| Some(row.progress.as_ref()?.lag_ticks));
    lags.max().map_or("?".into(), |lag| lag.to_string())
}

impl RegionRow {
    pub fn new(world: &World, tick_due: Tick, group: &GroupReport) -> Self {
        let replica = |server: &ServerId| ReplicaRow {
            server: ServerView::new(world, *server),
            standing: group.standing(*server),
            tick: group.replicas.get(server).map(|said| said.tick),
            stall: group.replicas.get(server).and_then(|said| said.stall.clone()),
            trouble: group.trouble(world, *server).map(|trouble| trouble.to_string()),
            unheard: group.unheard_by(*server).collect(),
        };
        Self {
            region: group.region,
            quorum: group.has_quorum(world),
            voting: group.voting(),
            stall: group
                .stall(world)
                .map(|GroupStall { seconds, reason }| StallView { seconds, reason }),
            progress: group.progress(world).map(|it| ProgressView::new(world, tick_due, it)),
            replicas: world.edition().group(group.region).iter().map(replica).collect(),
            leavers: group.leavers(world).map(|server| replica(&server)).collect(),
        }
    }

    fn members(&self) -> impl Iterator<Item = &ReplicaRow> {
        self.replicas.iter().chain(&self.leavers)
    }

    /// If the group is stalled: for how long, and what each replica gives as its reason.
    fn stall_in_words(&self) -> Option<(u32, Vec<String>)> {
        let says = |it: &ReplicaRow| Some(format!("{} says: {}", it.server, it.stall.as_ref()?));
        Some((self.stall.as_ref()?.seconds, self.members().filter_map(says).collect()))
    }

    /// What is wrong with the group, or unusual in the region.
    fn notes(&self) -> Vec<String> {
        let Some(progress) = &self.progress else {
            let note = if self.replicas.iter().all(|row| row.standing.is_none()) {
                "no replica answers"
            } else {
                "NO QUORUM; too few replicas answer to be believed"
            };
            return vec![note.into()];
        };
        let mut notes = Vec::from_iter((!self.quorum).then(|| "NO QUORUM".to_owned()));
        notes.extend(self.stall.as_ref().map(|stall| match stall.reason {
            Some(reason) => format!("STALLED ({})", word(reason).replace('_', " ")),
            None => "STALLED".to_owned(),
        }));
        if !progress.closed.is_empty() {
            notes.push(format!("CLOSED to {}", listed(progress.closed.iter().map(word))));
        }
        for BorderStatus { neighbour, held, severed, .. } in &progress.held_borders {
            let border = if *severed { "severed border" } else { "border" };
            notes.push(format!("{held} held at the {border} with {neighbour}"));
        }
        notes.extend(self.leavers.iter().map(|row| format!("{} has yet to hand over", row.server)));
        notes.extend(self.members().filter_map(|row| row.note(self.stall.is_some())));
        notes
    }

    fn voters(&self) -> String {
        format!("{}/{}", self.voting, self.replicas.len())
    }
}

impl ReplicaRow {
    /// What is wrong with it, unless that is a stall which it shares with its group.
    fn note(&self, is_group_stalled: bool) -> Option<String> {
        let Self { server, standing, stall, trouble, unheard, .. } = self;
        Some(match (standing.filter(|it| *it != Standing::Voting), stall, trouble) {
            (Some(standing), ..) => format!("{server} is {}", word(standing).replace('_', " ")),
            (_, Some(_), _) if is_group_stalled => return None,
            (_, Some(stall), _) => format!("{server} says that it is stalled: {stall}"),
            (.., Some(trouble)) => format!("{server} is {trouble}"),
            _ if unheard.is_empty() => return None,
            _ => format!("{server} does not hear server {}", listed(unheard)),
        })
    }
}

impl ProgressView {
    fn new(world: &World, tick_due: Tick, progress: Progress) -> Self {
        let Progress { tick, leader, leader_changes, entities, held_borders, throttled, closed } =
            progress;
        let view = |Throttle { agency, quota }| ThrottleView {
            agency: agency_name(world, agency),
            quota,
            advice: quota.advice(),
        };
        let leader = leader.map(|server| ServerView::new(world, server));
        Self {
            tick,
            lag_ticks: tick_due.since(tick),
            leader,
            leader_changes,
            entities,
            held_borders,
            throttled: throttled.into_iter().map(view).collect(),
            closed: closed.iter().collect(),
        }
    }
}

impl fmt::Display for Regions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_summed_up {
            self.sum_up(f)?;
        } else {
            writeln!(f, "region\ttick\tlag (ticks)\tentities\tleader\tchanges\tvoting\tnotes")?;
            self.rows.iter().try_for_each(|row| writeln!(f, "{row}"))?;
        }
        self.explain_stalls(f)
    }
}

impl fmt::Display for RegionRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\t", self.region)?;
        match &self.progress {
            Some(ProgressView { tick, lag_ticks, leader, leader_changes, entities, .. }) => {
                write!(f, "{tick}\t{lag_ticks}\t{entities}\t{}\t{leader_changes}", listed(leader))?
            }
            None => write!(f, "\t\t\t\t")?,
        }
        write!(f, "\t{}\t{}", self.voters(), self.notes().join("; "))
    }
}
