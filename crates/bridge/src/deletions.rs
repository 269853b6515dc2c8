//! Deleted TAK markers, which the world remembers for the next bridge. It has no IO.
//!
//! A server may greet a new bridge with a marker that was deleted. So the marker's last event gets
//! a key of its own, which never has an entity, and that key is removed. Its home then keeps a
//! tombstone, which is renewed until the event is stale. A removal from tick 0 asks for it, since
//! only a tombstone supersedes that.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    mem,
    time::Duration,
};

use baton_client::{KeyRow, Statement};
use baton_protocol::{COMMAND_LIFETIME_TICKS_MAX, EntityKey, Tick, World};

/// With twelve renewals each, so many take under half of what the default `records_max` gives. More
/// are renewed less often, and take no more.
const TOMBSTONES_AT_FULL_PACE: usize = 20_000;
const TOMBSTONES_MAX: usize = 100_000;
const RENEWAL_TICKS: u32 = COMMAND_LIFETIME_TICKS_MAX / 12;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct EventId {
    pub key: EntityKey,
    pub digest: u64,
}

impl EventId {
    /// The row that is superseded if the event's marker was deleted.
    pub fn question(&self, world: &World) -> KeyRow {
        KeyRow { key: self.own_key(world), statement: Statement::Removal(Tick(0)) }
    }

    /// It has the marker's home. So while a question gets no answer, the marker could get no entity.
    fn own_key(&self, world: &World) -> EntityKey {
        let home = |key: &EntityKey| key.digest().home(world.regions().len());
        let (wanted, bridge) = (home(&self.key), self.key.split('/').next().unwrap_or_default());
        let first = BuildHasherDefault::<DefaultHasher>::new().hash_one(self);
        let key = |step| format!("{bridge}/deleted/{:016x}", first.wrapping_add(step)).parse();
        let mut keys = (0..).map(|step| key(step).expect("a bridge's name is short"));
        keys.find(|key| home(key) == wanted).expect("each region is some key's home")
    }
}

pub struct Deletions {
    kept: HashMap<EntityKey, Tombstone>,
    questions_max: usize,
    asked: HashSet<EventId>,
    to_ask: Vec<EventId>,
}

struct Tombstone {
    expires: Duration,
    renewed: Option<Tick>,
    rests_until: Duration,
}

impl Deletions {
    pub fn new(questions_max: usize) -> Self {
        Self { kept: HashMap::new(), questions_max, asked: HashSet::new(), to_ask: Vec::new() }
    }

    pub fn keep(&mut self, world: &World, event: EventId, expires: Duration) {
        if self.kept.len() < TOMBSTONES_MAX {
            let tombstone = Tombstone { expires, renewed: None, rests_until: Duration::ZERO };
            self.kept.entry(event.own_key(world)).or_insert(tombstone);
        }
    }

    /// Says whether it will be asked about. That is never done twice, since the client would
    /// call the second question superseded by the first.
    pub fn ask(&mut self, event: EventId) -> bool {
        let is_new = self.asked.len() < self.questions_max && self.asked.insert(event.clone());
        self.to_ask.extend(is_new.then_some(event));
        is_new
    }

    pub fn take_questions(&mut self) -> Vec<EventId> {
        mem::take(&mut self.to_ask)
    }

    pub fn rows(&mut self, now: Duration, tick: Tick) -> Vec<KeyRow> {
        self.kept.retain(|_, it| now < it.expires);
        let renewal_ticks =
            RENEWAL_TICKS * self.kept.len().div_ceil(TOMBSTONES_AT_FULL_PACE) as u32;
        let row = |(key, it): (&EntityKey, &mut Tombstone)| {
            let is_due = it.renewed.is_none_or(|last| tick.since(last) >= renewal_ticks);
            (is_due && it.rests_until <= now).then(|| {
                it.renewed = Some(tick);
                KeyRow { key: key.clone(), statement: Statement::Removal(tick) }
            })
        };
        self.kept.iter_mut().filter_map(row).collect()
    }

    pub fn on_failed(&mut self, row: &KeyRow, retry_at: Duration) {
        if let Some(it) = self.kept.get_mut(&row.key) {
            (it.renewed, it.rests_until) = (None, retry_at);
        }
    }
}
