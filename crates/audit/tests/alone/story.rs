//! Three regions in a row, a few entities in the west, and whatever events a test writes down.

use std::{collections::BTreeMap, sync::Arc};

use baton_audit::*;
use baton_protocol::{testing::Fixture, *};
use tempfile::TempDir;

pub const WEST: RegionId = RegionId(0);
pub const EAST: RegionId = RegionId(1);
/// The east's other neighbour, which does not touch the west.
pub const FAR: RegionId = RegionId(2);
/// The entities that a story begins with are numbered from 0.
pub const FIRST: EntityId = EntityId(0);
pub const SECOND: EntityId = EntityId(1);
pub const OWNER: AgencyId = AgencyId(1);
pub const BLOCK_TICKS: u32 = 5;
pub const END: u32 = 40;

pub type Change<T> = fn(&mut T);
/// A breach, and part of the line that reports it.
pub type Due<'a> = (Breach, &'a str);

pub fn changed<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut value = value.clone();
    change(&mut value);
    value
}

pub fn standing(kind: Kind, x: i32, y: i32) -> Entity {
    Entity { speed: 2_000, ..Entity::still(kind, OWNER, Point { x, y }) }
}

/// It goes east from here for good, by 100 mm a tick.
pub fn eastbound(x: i32) -> Entity {
    let velocity = Velocity { x: 2_000, y: 0 };
    let entity = standing(Kind::Vehicle, x, 50_000);
    Entity { plan: Plan::Coast(velocity), motion: Motion { velocity, ..entity.motion }, ..entity }
}

/// It is first outside the west at tick 5.
pub fn truck() -> Entity {
    eastbound(99_550)
}

pub fn rider() -> Entity {
    Entity { id: SECOND, status: Status::Aboard(FIRST), ..standing(Kind::Person, 500, 500) }
}

/// The same path, as a leg that begins at this tick.
pub fn restarted(motion: Motion, tick: u32) -> Motion {
    Motion { from: motion.position(Tick(tick), 20), since: Tick(tick), ..motion }
}

pub fn command_id(number: u64) -> CommandId {
    CommandId { agency: OWNER, client: ClientId(7), number }
}

pub fn offer(id: CommandId, order: Order, intent: Intent) -> Entry {
    let (number, valid_from, valid_until) = (id.number, Tick(3), Tick(30));
    let command = Command { number, after: None, valid_from, valid_until, order };
    Entry::Offered { id, command, intent }
}

#[derive(Clone)]
pub struct Story {
    pub fixture: Arc<Fixture>,
    pub coverage: Coverage,
    /// Each region's last tick.
    pub ends: [u32; 3],
    /// Entries that come after all the blocks.
    pub extra: Vec<Entry>,
    pub events: BTreeMap<(RegionId, u32), Vec<Event>>,
}

impl Story {
    pub fn new(west: impl IntoIterator<Item = Entity>) -> Self {
        Self::with(west, |_| {})
    }

    pub fn with(west: impl IntoIterator<Item = Entity>, adjust: impl FnOnce(&mut Charter)) -> Self {
        let mut west = Some(Vec::from_iter(west));
        let fixture = Fixture::with(3, 1, 1, |_, _| west.take().unwrap_or_default(), adjust).into();
        let (extra, events) = Default::default();
        Self { fixture, coverage: Coverage::Complete, ends: [END; 3], extra, events }
    }

    /// The same, where the owner may have this many entities in each region.
    pub fn with_quota(west: impl IntoIterator<Item = Entity>, entities_max: u32) -> Self {
        Self::with(west, |charter| {
            charter.agencies[OWNER.index()].quotas.entities_max = entities_max
        })
    }

    pub fn at(&self, region: RegionId, tick: u32, events: impl IntoIterator<Item = Event>) -> Self {
        changed(self, |story| story.events.entry((region, tick)).or_default().extend(events))
    }

    pub fn and(&self, entries: impl IntoIterator<Item = Entry>) -> Self {
        changed(self, |story| story.extra.extend(entries))
    }

    /// Stops every region after this tick.
    pub fn until(&self, tick: u32) -> Self {
        Self { ends: [tick; 3], ..self.clone() }
    }

    /// A command that is offered, applied with these events, and acknowledged.
    pub fn obeying(
        &self,
        id: CommandId,
        order: Order,
        (region, tick): (RegionId, u32),
        events: impl IntoIterator<Item = Event>,
    ) -> Self {
        let events = Vec::from_iter(events);
        let target = match (&order, events.first()) {
            (Order::Entity(target, _), _) => Some(*target),
            (_, Some(Event::Spawned(entity))) => Some(entity.id),
            _ => None,
        };
        let answer = Event::Answered { command: id, outcome: Outcome::Applied(target) };
        let told = Entry::Told { id, fate: Fate::Applied { region, tick: Tick(tick) } };
        let answered = self.at(region, tick, [answer]).at(region, tick, events);
        answered.and([offer(id, order, Intent::Good), told])
    }

    /// The steward closes a region to one kind at tick 3.
    pub fn closing(&self, region: RegionId, kind: Kind) -> Self {
        let (id, kinds) =
            (CommandId { agency: AgencyId(0), ..command_id(99) }, Kinds::from_iter([kind]));
        self.obeying(id, Order::Close { region, kinds }, (region, 3), [Event::Closed(kinds)])
    }

    pub fn blocks(&self, region: RegionId) -> Vec<CertifiedBlock> {
        let (mut parent, end) = (Hash::ZERO, self.ends[region.index()]);
        let block = |(first, height): (u32, u32)| {
            let last = end.min(first + BLOCK_TICKS - 1);
            let events = |tick| self.events.get(&(region, tick)).cloned().unwrap_or_default();
            let (height, first_tick, last_tick) = (Height(height), Tick(first), Tick(last));
            let header =
                Header { region, height, parent, first_tick, last_tick, ..Header::default() };
            let block = self.certify(header, (first..=last).map(events).collect());
            parent = block.header().hash();
            block
        };
        (1..=end).step_by(BLOCK_TICKS as usize).zip(1..).map(block).collect()
    }

    pub fn certify(&self, header: Header, changes: Changes) -> CertifiedBlock {
        let changes = encode(&changes);
        let header = Header { changes: hash_changes(&changes), ..header };
        CertifiedBlock { commit: self.fixture.certify(header).into(), changes: changes.into() }
    }

    /// The block that holds this tick.
    pub fn block(&self, region: RegionId, tick: u32) -> CertifiedBlock {
        self.blocks(region).remove(((tick - 1) / BLOCK_TICKS) as usize)
    }

    /// A region's first state, labelled as the state after the block that holds this tick.
    pub fn state(&self, region: RegionId, tick: u32) -> Checkpoint {
        let header = Some(self.block(region, tick).header().clone());
        Checkpoint { header, ..decode(&self.fixture.genesis[region.index()]).unwrap() }
    }

    /// Vouches for any bytes as the state after this block, in a header from after the story.
    pub fn vouch(&self, after: &Header, bytes: Vec<u8>) -> Entry {
        let checkpoint = CheckpointId::of(after.height, after.last_tick, &bytes);
        let (height, first_tick, last_tick) = (Height(99), Tick(500), Tick(500));
        let header = Header { checkpoint, height, first_tick, last_tick, ..after.clone() };
        Entry::Checkpoint { proof: self.fixture.certify(header).into(), bytes: bytes.into() }
    }

    pub fn served(&self, state: &Checkpoint) -> Entry {
        self.vouch(state.header.as_ref().unwrap(), encode(state))
    }

    pub fn entries(&self) -> Vec<Entry> {
        let regions = || self.fixture.world.region_ids();
        let genesis = |region: RegionId| Entry::Genesis {
            region,
            bytes: self.fixture.genesis[region.index()].clone().into(),
        };
        let blocks = regions().flat_map(|region| self.blocks(region)).map(Entry::Block);
        regions().map(genesis).chain(blocks).chain(self.extra.clone()).collect()
    }

    /// The entries of one who began to watch a region at this checkpoint, and the others at genesis.
    pub fn entries_from(&self, region: RegionId, tick: u32, checkpoint: Entry) -> Vec<Entry> {
        let mut entries = self.entries();
        entries[region.index()] = checkpoint;
        let missed = |header: &Header| header.region == region && header.last_tick <= Tick(tick);
        entries.retain(|entry| !matches!(entry, Entry::Block(block) if missed(block.header())));
        entries
    }

    pub fn record(&self, entries: &[Entry]) -> TempDir {
        let dir = TempDir::new().unwrap();
        let mut recorder =
            Recorder::create(&self.fixture.world, dir.path(), self.coverage).unwrap();
        entries.iter().for_each(|entry| recorder.append(entry).unwrap());
        recorder.finish().unwrap();
        dir
    }

    #[track_caller]
    pub fn passes(&self) -> Findings {
        self.breaks(&[])
    }

    #[track_caller]
    pub fn breaks(&self, due: &[Due]) -> Findings {
        self.audit(self.entries(), due)
    }

    /// The audit must report exactly these violations, in any order.
    #[track_caller]
    pub fn audit(&self, entries: Vec<Entry>, due: &[Due]) -> Findings {
        let mut auditor = Auditor::with_coverage(self.fixture.world.clone(), self.coverage);
        entries.into_iter().for_each(|entry| auditor.feed(entry));
        let findings = auditor.finish();
        let mut found = Vec::from_iter(findings.violations.iter().map(|v| (v.kind, v.to_string())));
        let all = format!("{found:#?}");
        for (kind, part) in due {
            let place = found.iter().position(|it| it.0 == *kind && it.1.contains(part));
            let Some(place) = place else { panic!("no {kind:?} with `{part}` among {all}") };
            found.remove(place);
        }
        assert!(found.is_empty(), "these were not due: {found:#?}");
        assert_eq!((findings.ok, findings.violation_count), (due.is_empty(), due.len() as u64));
        findings
    }
}

/// The west releases an entity that reached the border at tick 5.
pub fn release(entity: &Entity, number: u64) -> Event {
    Event::Released { to: EAST, number, id: entity.id, reached: Tick(5), motion: entity.motion }
}

pub fn hopped(entity: &Entity) -> Entity {
    Entity { hops: entity.hops + 1, ..entity.clone() }
}

/// These arrive from the west just as they are given: an entity, and then its riders.
pub fn arrival(party: &[Entity], number: u64) -> Event {
    Event::Arrived {
        from: WEST,
        number,
        entity: party[0].clone().into(),
        riders: party[1..].into(),
    }
}

pub fn settlement(id: EntityId, number: u64, verdict: Verdict) -> Event {
    Event::Settled { to: EAST, number, id, verdict }
}

/// The truck and its rider are released at tick 5, accepted at 7, and forgotten at 12.
pub fn handoff() -> Story {
    Story::new([truck(), rider()])
        .at(WEST, 5, [release(&truck(), 0)])
        .at(EAST, 7, [arrival(&[hopped(&truck()), hopped(&rider())], 0)])
        .at(WEST, 12, [settlement(FIRST, 0, Verdict::Accept)])
}

pub fn spoil_signature(commit: &mut Arc<Commit>) {
    Arc::make_mut(commit).certificate.seals[2].1.signature.0[9] ^= 1;
}
