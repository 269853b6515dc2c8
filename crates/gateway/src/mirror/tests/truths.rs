//! Every answer equals the truth at its tick, or names each region that it lacks.
//!
//! Trucks cross borders, are retagged and are retired, while the network splits, regions stall and the clock stops.
//! `WATCH_SEEDS=100..500 cargo test -p baton-gateway --lib truths` tries other seeds.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::{StreamExt, future::join_all};
use tokio::time::{sleep, timeout};

use super::{simulation::*, *};
use crate::{
    mirror::{Mirror, Patience},
    watch::{Timekeeper, Watches, wide_snapshot},
    world_clock::WorldClock,
};

const COLUMNS: u16 = 4;
const REGIONS: u16 = 2 * COLUMNS;
const TAG: &str = "available";
const READERS: u64 = 4;

/// Each entity's region, its hops, and where it is crossing to.
type Shown = BTreeMap<EntityId, (RegionId, u32, Option<RegionId>)>;

struct Exercise {
    seed: u64,
    history: Arc<History>,
    /// By tick from 0, those that have lost the tag or never had it.
    untagged: Vec<BTreeSet<EntityId>>,
    outside: Arc<Outside>,
    mirror: Arc<Mirror>,
}

/// One region has too many vehicles to list them.
fn town_and_trucks(town: RegionId) -> Fixture {
    let populate = |region, bounds: Rect| {
        let vehicle = |serial: u32| {
            let is_truck = (serial as usize) < EACH;
            let mut entity = Entity {
                id: EntityId::new(region, serial),
                speed: 200_000,
                plan: if is_truck { Plan::Wander { turn_ticks: 12 } } else { Plan::Stop },
                ..Entity::still(Kind::Vehicle, AgencyId(0), bounds.min)
            };
            let label = tagged(if is_truck { TAG } else { "parked" }).applied_to(&Label::BLANK);
            entity.extras.edit(|it| it.label = label);
            StandardRules::set_off(entity, Tick(0), 20)
        };
        let count = EACH + if region == town { LIST_MEMBERS_MAX } else { 0 };
        (0..count as u32).map(vehicle).collect()
    };
    Fixture::with(COLUMNS, 2, 1, populate, |_| {})
}

fn tagged(tags: &str) -> LabelChange {
    LabelChange { tags: Some(tags.parse().unwrap()), ..LabelChange::default() }
}

/// For a while, verdicts do not get back over a line between two columns, though releases may get over.
fn play_a_split(dice: &mut Dice) -> History {
    let town = RegionId(dice.random_range(0..REGIONS));
    let (line, is_both_ways) = (dice.random_range(1..COLUMNS), dice.random_bool(0.3));
    let from = dice.random_range(0..TICKS);
    let split = Tick(from)..Tick(from + dice.random_range(0..TICKS));
    let is_cut = |from: RegionId, to: RegionId, tick| {
        let [from, to] = [from, to].map(|it| it.0 % COLUMNS < line);
        split.contains(&tick) && from != to && (to || is_both_ways)
    };
    let mut commander = Dice::seed_from_u64(dice.random());
    let orders = |region, _, owners: &Owners| {
        let travelled = owners.iter().filter(|(_, (owner, hops))| *owner == region && *hops > 0);
        let order = |(id, _): (&EntityId, _)| {
            let action = match commander.random_range(0..600) {
                0 => Action::Retire,
                1..4 => Action::Label(tagged("busy").into()),
                4 => Action::Label(tagged("").into()),
                5..20 => Action::Label(tagged(TAG).into()),
                _ => return None,
            };
            Some(Order::Entity(*id, action))
        };
        travelled.filter_map(order).collect()
    };
    play_with(town_and_trucks(town), dice, is_cut, orders)
}

fn untagged_by_tick(history: &History) -> Vec<BTreeSet<EntityId>> {
    let parked = history.owners[0].keys().filter(|id| id.0 as u32 as usize >= EACH);
    let mut all = vec![BTreeSet::from_iter(parked.copied())];
    for at in 0..TICKS as usize {
        let mut now = all[at].clone();
        for (_, event) in history.blocks.iter().flat_map(|blocks| blocks[at].events()) {
            if let Event::Changed(entity) = event {
                now.remove(&entity.id);
                now.extend((entity.extras.label.tags.to_list() != TAG).then_some(entity.id));
            }
        }
        all.push(now);
    }
    all
}

impl Exercise {
    fn new(seed: u64) -> Self {
        let history = Arc::new(play_a_split(&mut Dice::seed_from_u64(seed)));
        let outside = Outside::new(&history, Dice::seed_from_u64(!seed));
        let (mirror, untagged) = (Mirror::new(outside.clone()), untagged_by_tick(&history));
        tokio::spawn(mirror.clone().keep_sweeping());
        Self { seed, history, untagged, outside, mirror }
    }

    /// A reader's dice, and what it asks for: the tag, in all regions or in some.
    fn reader(&self, number: u64) -> (Dice, Filter) {
        let mut dice = Dice::seed_from_u64(self.seed << 8 | number);
        let share = [1.0, 0.7, 0.3][dice.random_range(0..3)];
        let regions = (0..REGIONS.into()).filter(|_| dice.random_bool(share)).collect();
        let given = api::Filter { regions, tags: vec![TAG.into()], ..api::Filter::default() };
        (dice, Filter::new(&self.history.fixture.world, Some(given)).unwrap())
    }

    fn check(&self, filter: &Filter, tick: Tick, shown: &Shown, stale: &[api::Stale]) {
        let is_named = |region: RegionId| stale.iter().any(|it| it.region == u32::from(region.0));
        let (at, regions) = (tick.0 as usize, &filter.regions);
        let when = format!("seed {}, tick {tick}, in {regions:?} with {stale:?}", self.seed);
        let mut truth = self.history.owners[at].clone();
        truth.retain(|id, (owner, _)| filter.reads(*owner) && !self.untagged[at].contains(id));
        for (id, owner) in truth.iter().filter(|(_, (region, _))| !is_named(*region)) {
            let told = shown.get(id).map(|(region, hops, _)| (*region, *hops));
            assert_eq!(told, Some(*owner), "{when}: {id} is not under its owner");
        }
        for (id, it @ (region, hops, to)) in shown {
            let is_in_doubt = is_named(*region) || to.is_some_and(is_named);
            let is_true = truth.get(id) == Some(&(*region, *hops));
            assert!(is_true || is_in_doubt, "{when}: {id} is shown as {it:?}, which it is not");
        }
    }

    /// Gives how many of its answers named no region.
    async fn watch(&self, watches: &Arc<Watches>, time: &Arc<Timekeeper>, number: u64) -> u32 {
        let (mut dice, filter) = self.reader(number);
        let (mut table, mut resume, mut exact) = (Shown::new(), None, 0);
        sleep(Duration::from_millis(dice.random_range(0..12_000))).await;
        loop {
            let watch = watches.admit(filter.clone(), [1, 7][dice.random_range(0..2)]).await;
            let mut updates = watch.unwrap().follow(time, resume).await.unwrap();
            loop {
                let update = updates.next().await.unwrap().unwrap();
                table.retain(|id, _| !update.reset && !update.gone.contains(&id.0));
                let region = |number: u32| RegionId(number as u16);
                table.extend(update.entities.iter().map(|it| {
                    let to = it.to.filter(|_| it.state() == api::State::Crossing);
                    (EntityId(it.id), (region(it.region), it.hops, to.map(region)))
                }));
                let (tick, mut sure) = (Tick(update.tick), table.clone());
                sure.retain(|id, _| !update.uncertain.contains(&id.0));
                assert!(update.uncertain.is_empty() || !update.stale.is_empty());
                assert!(update.set_aside.is_empty(), "seed {}, tick {tick}", self.seed);
                self.check(&filter, tick, &sure, &update.stale);
                exact += u32::from(update.stale.is_empty());
                resume = (update.cursor != 0).then_some(tick);
                if resume == Some(Tick(TICKS)) {
                    return exact;
                } else if dice.random_bool(0.01) {
                    break;
                }
            }
        }
    }

    /// Asks about now, over and over until the clock has stopped. Gives how many answers named no region.
    async fn ask(
        &self,
        number: u64,
        read: impl AsyncFn(&Filter) -> Option<(Tick, Vec<Seen>, Vec<api::Stale>)>,
    ) -> u32 {
        let ((mut dice, filter), mut exact) = (self.reader(number), 0);
        loop {
            sleep(Duration::from_millis(dice.random_range(100..1_000))).await;
            let Some((tick, all, stale)) = read(&filter).await else { continue };
            let shown = |it: &Seen| (it.entity.id, (it.region, it.entity.hops, it.crossing_to));
            let shown = Shown::from_iter(all.iter().map(shown));
            assert_eq!(shown.len(), all.len(), "seed {}, tick {tick}: one is twice", self.seed);
            self.check(&filter, tick, &shown, &stale);
            exact += u32::from(stale.is_empty());
            if (tick, stale.len()) == (Tick(TICKS), 0) {
                return exact;
            }
        }
    }

    async fn watch_all(&self, readers: u64, narrow_max: usize) -> Vec<u32> {
        let time = Timekeeper::new(self.outside.clone(), TIMEOUT);
        tokio::spawn(time.clone().keep_time());
        let watches = Watches::wide_beyond(narrow_max, self.mirror.clone(), TIMEOUT);
        join_all((0..readers).map(|number| self.watch(&watches, &time, number))).await
    }
}

/// In this one a sheet forgets an exit while a wide snapshot waits for a judge.
const FORGETFUL_SEED: u64 = 149;

fn in_each_exercise(read: impl AsyncFn(&Exercise) -> Vec<u32>) {
    for seed in seeds(24).chain([FORGETFUL_SEED]) {
        let exact = in_made_up_time(async {
            let exact = timeout(Duration::from_secs(90), read(&Exercise::new(seed))).await;
            exact.unwrap_or_else(|_| panic!("seed {seed}: a reader never had the last tick whole"))
        });
        assert!(exact.iter().all(|count| *count > 0), "seed {seed} tried too little");
    }
}

#[test]
fn a_watch_is_true_or_names_what_it_lacks() {
    in_each_exercise(async |it| it.watch_all(READERS, usize::MAX).await);
}

#[test]
fn a_wide_watch_is_true_or_names_what_it_lacks() {
    in_each_exercise(async |it| it.watch_all(READERS, 0).await);
}

#[test]
fn many_wide_watches_have_each_regions_lists_sent_once_for_all() {
    let given = in_made_up_time(async {
        let exercise = Exercise::new(0);
        timeout(Duration::from_secs(90), exercise.watch_all(40, 0)).await.unwrap();
        exercise.outside.lists_given.load(Relaxed)
    });
    let every_other_tick = usize::from(REGIONS) * TICKS as usize / 2;
    assert!(given < every_other_tick, "{given} lists were sent");
}

#[test]
fn a_wide_snapshot_is_true_or_fails() {
    in_each_exercise(async |it| {
        let read = async |filter: &Filter| {
            let tick = it.outside.beat().time.tick;
            let all = wide_snapshot::take(&it.mirror, filter, tick, TIMEOUT).await.ok()?;
            Some((tick, all.expect("no two share an id"), Vec::new()))
        };
        join_all((0..READERS).map(|number| it.ask(number, &read))).await
    });
}

/// As GeoJSON, Cursor-on-Target, a view and a count that allows stale regions take it.
#[test]
fn a_glance_is_true_or_names_what_it_lacks() {
    in_each_exercise(async |it| {
        let read = async |filter: &Filter| {
            let now = it.outside.present(&filter.regions, TIMEOUT).await.ok()?;
            let patience = Patience { schedule: &it.outside.beat().schedule, load_time: TIMEOUT };
            let picture = Picture::latest(&it.mirror, &filter.regions, &now, patience).await;
            let picture = picture.judged(&it.mirror, filter, patience).await;
            let ((all, _), stale) = (picture.all(filter, 10_000), picture.stale(filter));
            assert!(picture.count(filter) == all.len() || !stale.is_empty(), "seed {}", it.seed);
            Some((picture.tick(), all, stale))
        };
        join_all((0..READERS).map(|number| it.ask(number, &read))).await
    });
}
