//! Counts, lists and searches by name, from regions' indexes. No replica can hide an entity from any.

use std::collections::BTreeSet;

use super::*;

const ALL: [RegionId; 3] = [WEST, MIDDLE, EAST];

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn named(text: &str, entity: Entity) -> Entity {
    Entity { attributes: text.as_bytes().into(), ..entity }
}

fn labelled(mut entity: Entity) -> Entity {
    let label = LabelParts { priority: Priority::High, ..Default::default() };
    entity.extras.edit(|parts| parts.label = label.into());
    entity
}

/// Buses with two riders each patrol three regions. A third of both have labels. Borders are slow, and regions are
/// nearly full.
fn busy_row() -> Bench {
    let populate = |region: RegionId, _| {
        let west = 100 * i32::from(region.0);
        let bus = |n: i32| {
            let plan = Plan::Patrol(at(1 + n), at(299 - n));
            named(&format!("Bus {region}-{n}"), vehicle(west + 3 * n + 1, 20 + n as u32, plan))
        };
        let rider = |n: u32| Entity {
            status: Status::Aboard(EntityId::new(region, n / 2)),
            ..Entity::still(Kind::Person, US, at(west + 1))
        };
        let riders = (0..60).map(|n| named(&format!("Rider {region}-{n}"), rider(n)));
        let all = (0..30).map(bus).chain(riders).enumerate();
        all.map(|(n, it)| if n.is_multiple_of(3) { labelled(it) } else { it }).collect()
    };
    let mut bench = Bench::new(Fixture::with(3, 1, 1, populate, |charter| {
        charter.agencies[0].quotas.entities_max = 93;
        (charter.limits.checkpoint_ticks, charter.limits.checkpoint_delay_ticks) = (40, 5);
    }));
    bench.groups.iter_mut().for_each(|group| group.border_ticks = 7);
    bench
}

impl Bench {
    fn snapshot_at(&mut self, tick: Tick) -> Snapshot {
        let ticket = self.ask(|it, now| it.snapshot(now, &ALL, Some(tick), TIMEOUT)).unwrap();
        let News::Snapshot(_, snapshot) = self.wait_for(ticket) else { panic!("no snapshot") };
        snapshot.clone()
    }

    fn counts_at(&mut self, tick: Tick) -> RegionCounts {
        let ticket = self.ask(|it, now| it.counts(now, &ALL, tick, TIMEOUT)).unwrap();
        let News::Counts(_, counts) = self.wait_for(ticket) else { panic!("no counts") };
        counts.clone()
    }

    fn lists_at(&mut self, tick: Tick, known: RegionLists) -> RegionLists {
        let ticket = self.ask(|it, now| it.lists(now, &ALL, tick, known, TIMEOUT)).unwrap();
        let News::Lists(_, lists) = self.wait_for(ticket) else { panic!("no lists") };
        lists.clone()
    }

    fn narrowed(&mut self, text: &str, tick: Tick) -> Vec<RegionId> {
        self.search(text, tick).regions
    }

    fn search(&mut self, text: &str, tick: Tick) -> Narrowed {
        let ticket = self.ask(|it, now| it.narrow(now, &ALL, &[name(text)], tick)).unwrap();
        let News::Narrowed(_, narrowed) = self.wait_for(ticket) else { panic!("no regions") };
        narrowed.clone()
    }

    fn excerpt(&self, region: RegionId, lookup: &IndexLookup) -> Excerpt {
        self.groups[region.index()].indexes.excerpt(lookup).unwrap()
    }

    /// The replica that was asked last gives this answer. Returns who that was.
    fn send_excerpts(&mut self, excerpts: Vec<Excerpt>) -> ServerId {
        self.run_ms(INDEX_PAUSES_MS);
        let mut asked = self.requests.iter().rev().filter_map(|(server, request)| match request {
            Request::Index { query, .. } => Some((*server, *query)),
            _ => None,
        });
        let (server, query) = asked.next().unwrap();
        let packed = Excerpts(excerpts).packed(&self.fixture.world);
        self.say(server.0, &Response::Index { query, packed });
        server
    }
}

/// Enough for the session to turn to the next replica after an answer, and too short for it to do so without.
const INDEX_PAUSES_MS: u64 = 20;

#[test]
fn counts_have_each_entity_once_under_its_owner_whether_it_is_accepted_refused_or_unjudged() {
    let (mut bench, mut seen) = (busy_row(), BTreeSet::new());
    let world = bench.fixture.world.clone();
    for tick in (1..=40).map(|n| Tick(1 + n * world.count_ticks())) {
        bench.run_until(|bench| bench.tick() > tick);
        let (counts, snapshot) = (bench.counts_at(tick.next()), bench.snapshot_at(tick));
        for (region, owned) in &snapshot.regions {
            let layout = Squares::of(world.region(*region).bounds);
            let mut due = vec![KindCounts::default(); layout.count()];
            for listed in owned {
                due[usize::from(layout.at(listed.position))][listed.entity.kind as usize] += 1;
            }
            assert_eq!(counts.owned_by(&world, *region), Some((tick, due)));
        }
        let (out, back) = (&counts.0[&WEST].borders[0], &counts.0[&MIDDLE].borders[0]);
        let state = |number| (number < back.judged, back.refused.contains(&number));
        seen.extend((out.settled..).take(out.open.len()).map(state));
    }
    assert_eq!(seen, [(false, false), (true, false), (true, true)].into());
}

#[test]
fn a_search_is_narrowed_to_the_regions_that_hold_the_name_wherever_it_has_got_to() {
    let (mut bench, mut sizes, mut proven) = (busy_row(), BTreeSet::new(), 0);
    for round in 0..150 {
        bench.run_ticks(1);
        let tick = bench.tick();
        let snapshot = bench.snapshot_at(tick);
        let all = snapshot.regions.iter().flat_map(|(at, all)| all.iter().map(move |it| (at, it)));
        let crossing = all.clone().filter(|(_, it)| it.crossing_to.is_some());
        for (owner, listed) in crossing.take(2).chain(all.skip(round).take(1)) {
            let Narrowed { regions, bearers, .. } =
                bench.search(&listed.entity.name().unwrap().to_uppercase(), tick);
            let found =
                bearers.map(|all| Vec::from_iter(all.into_iter().map(|it| (it.region, it.listed))));
            let is_proven = listed.entity.is_notable() && listed.crossing_to.is_none();
            assert!(
                found.is_none() || (is_proven && found == Some(vec![(*owner, listed.clone())]))
            );
            proven += usize::from(found.is_some());
            assert!(regions.contains(owner), "{listed:?} at tick {tick}");
            sizes.insert(regions.len());
        }
    }
    assert!(sizes.contains(&1) && sizes.contains(&2) && proven > 20, "{sizes:?} {proven}");
    let now = bench.tick();
    assert_eq!(bench.narrowed("Bus 9-9", now), []);
}

#[test]
fn a_bearer_in_a_list_does_not_hide_a_namesake_that_is_in_none() {
    let engine = |x| named("Engine 7", vehicle(x, 0, Plan::Stop));
    for (others, is_proven) in [(vec![], true), (vec![engine(9)], false)] {
        let mut bench = Bench::new(row(3, [vec![labelled(engine(5))], others].concat(), |_| {}));
        bench.run_ticks(5);
        let Narrowed { regions, bearers, .. } = bench.search("engine 7", Tick(4));
        assert_eq!((regions, bearers.is_some()), (vec![WEST], is_proven));
    }
}

#[test]
fn a_bearers_lists_are_fetched_while_a_slow_region_has_yet_to_answer() {
    let engine = labelled(named("Engine 7", vehicle(5, 0, Plan::Stop)));
    let mut bench = Bench::new(row(3, vec![engine], |_| {}));
    bench.group(EAST).is_stalled = true;
    bench.run_ticks(5);
    let ticket = bench.ask(|it, now| it.narrow(now, &ALL, &[name("engine 7")], Tick(4))).unwrap();
    bench.run_ticks(4);
    let is_for_lists =
        |it: &Request| matches!(it, Request::Index { lookup: IndexLookup::Lists { .. }, .. });
    assert_eq!((bench.count_requests(is_for_lists), bench.last_word(ticket).is_none()), (1, true));
    bench.group(EAST).is_stalled = false;
    let News::Narrowed(_, narrowed) = bench.wait_for(ticket) else { panic!("no regions") };
    assert_eq!(narrowed.bearers.as_ref().map(Vec::len), Some(1));
    assert_eq!(bench.count_requests(is_for_lists), 1);
}

#[test]
fn a_bearer_in_a_crowded_class_is_left_to_a_snapshot() {
    let one = |n: usize| labelled(named(&format!("Engine {n}"), vehicle(5, 0, Plan::Stop)));
    let mut bench = Bench::new(row(3, (0..=LIST_MEMBERS_MAX).map(one).collect(), |_| {}));
    bench.run_ticks(5);
    let Narrowed { regions, bearers, .. } = bench.search("engine 7", Tick(4));
    assert_eq!((regions, bearers), (vec![WEST], None));
}

#[test]
fn lists_that_are_sent_as_changes_have_each_notable_entity_where_a_snapshot_has_it() {
    let classes = ClassChoice { kinds: Kinds::from_iter([Kind::Person]), agencies: vec![US] };
    let (mut bench, mut lists) = (busy_row(), RegionLists::none_of(classes.clone()));
    let world = bench.fixture.world.clone();
    // The last is so far on that servers have forgotten what the reader has.
    for ticks in (0..60).map(|n| 1 + n % 5).chain([60]) {
        bench.run_ticks(ticks);
        let tick = bench.tick();
        lists = bench.lists_at(tick, lists);
        for (region, owned) in bench.snapshot_at(tick).regions {
            let at = Reckoning { bounds: world.region(region).bounds, tick_hz: 20, tick };
            let members = Vec::from_iter(lists.regions[&region].lists.members(&classes));
            let due =
                owned.iter().filter(|it| it.entity.is_notable() && classes.has(it.entity.class()));
            for Listed { entity, position, velocity, .. } in due.clone() {
                let member = members.iter().find(|it| *it.entity == *entity).unwrap();
                assert_eq!(at.of_member(member), (*position, *velocity));
            }
            let live = members.iter().filter(|it| it.held_as == HeldAs::Live);
            assert_eq!(live.count(), due.filter(|it| it.crossing_to.is_none()).count());
        }
    }
}

#[test]
fn a_name_is_listed_for_every_tick_of_a_long_block_in_which_it_passes_through() {
    let jet = named("Jet", vehicle(90, 200, Plan::Goto(at(250))));
    let mut bench = Bench::new(row(3, vec![jet], |_| {}));
    bench.group(WEST).is_stalled = true;
    bench.run_ticks(30);
    bench.group(WEST).is_stalled = false;
    bench.run_ticks(6);
    let long = bench.groups[WEST.index()].blocks[0].header().clone();
    assert!(long.last_tick >= Tick(25));
    assert_eq!(bench.narrowed("jet", Tick(1)), [WEST]);

    // It leaves the middle, and is settled there, while that region is catching up.
    bench.run_until(|it| it.groups[1].events().any(|(_, it)| matches!(it, Event::Released { .. })));
    let released = bench.groups[1].region.tip().tick;
    bench.group(MIDDLE).is_stalled = true;
    bench.run_ticks(10);
    bench.group(MIDDLE).is_stalled = false;
    bench.run_ticks(3);
    assert!(bench.narrowed("jet", released.next()).contains(&MIDDLE));
    assert_eq!(bench.narrowed("jet", released.plus(12)).last(), Some(&EAST));
    bench.run_ticks(NAME_PARTS.into());
    let now = bench.tick();
    assert_eq!(bench.narrowed("jet", now), [EAST]);
}

#[test]
fn a_region_that_proves_nothing_is_kept_in_a_search_and_has_its_older_counts() {
    let mut bench = busy_row();
    bench.run_ticks(230);
    bench.group(EAST).is_stalled = true;
    bench.run_ticks(15);
    assert_eq!(bench.narrowed("Nobody", Tick(244)), [EAST]);
    let ticks = bench.counts_at(Tick(244)).0.into_values().map(|counts| counts.tick.0);
    assert_eq!(Vec::from_iter(ticks), [241, 241, 201]);
}

#[test]
fn one_honest_replica_is_enough_beside_silent_ones() {
    for honest in 0..4 {
        let mut bench = busy_row();
        bench.run_ticks(125);
        assert_eq!(bench.narrowed("Nobody", Tick(124)), []);
        for server in (0..4).filter(|it| *it != honest) {
            bench.set(ServerId(server), Conduct::Puppet);
        }
        assert_eq!(bench.narrowed("Nobody", Tick(124)), []);
        assert_eq!(bench.counts_at(Tick(124)).0.len(), 3);
    }
}

/// A hundred named vehicles, ten with labels, stand in the west, at about tick 255.
fn depot() -> Bench {
    let one = |n: i32| named(&format!("Engine {n}"), vehicle(n, 0, Plan::Stop));
    let all = (0..90).map(one).chain((90..100).map(one).map(labelled)).collect();
    let mut bench = puppets_of(row(2, all, |charter| {
        (charter.limits.checkpoint_ticks, charter.limits.checkpoint_delay_ticks) = (40, 5);
    }));
    bench.run_ticks(155);
    bench
}

fn engine_at(tick: u32) -> IndexLookup {
    IndexLookup::Names(Tick(tick), vec![NameKey::of("Engine 7")])
}

/// The first replica gives a false excerpt of the west, and the second the true one. The answer must be what
/// the true one alone gives. Returns whether the first was shunned.
fn is_shunned_for(lookup: &IndexLookup, forge: impl Fn(&Bench, Excerpt) -> Excerpt) -> bool {
    let mut bench = depot();
    let ticket = bench.ask(|session, now| match lookup {
        IndexLookup::Counts(tick) => session.counts(now, &[WEST], *tick, TIMEOUT),
        IndexLookup::Names(tick, _) => session.narrow(now, &[WEST], &[name("engine 7")], *tick),
        IndexLookup::Lists { tick, classes, .. } => {
            session.lists(now, &[WEST], *tick, RegionLists::none_of(classes.clone()), TIMEOUT)
        }
    });
    let (ticket, truth) = (ticket.unwrap(), bench.excerpt(WEST, lookup));
    let liar = bench.send_excerpts(vec![forge(&bench, truth.clone())]);
    assert!(bench.last_word(ticket).is_none());
    assert_ne!(bench.send_excerpts(vec![truth.clone()]), liar);
    match (bench.last_word(ticket).unwrap(), truth.part) {
        (News::Narrowed(_, it), IndexPart::Names(_)) => assert_eq!(it.regions, [WEST]),
        (News::Lists(_, all), IndexPart::Lists(changes)) => {
            assert_eq!(*all.regions[&WEST], changes.applied_to(None, lookup.tick()).unwrap());
        }
        (News::Counts(_, all), IndexPart::Counts(counts)) => assert_eq!(all.0[&WEST], counts),
        other => panic!("{other:?}"),
    }
    bench.ask(|session, _| session.refusals()) > 0
}

fn with_paths(mut excerpt: Excerpt, edit: impl FnOnce(&mut Vec<NamePath>)) -> Excerpt {
    let IndexPart::Names(proof) = &mut excerpt.part else { panic!("it has no names") };
    edit(&mut proof.paths);
    excerpt
}

fn lists_at(tick: u32) -> IndexLookup {
    IndexLookup::Lists { tick: Tick(tick), classes: ClassChoice::all(), known: None }
}

#[test]
fn nobody_can_be_left_out_of_a_list() {
    let edits: [fn(&mut ListChange, Hash); 6] = [
        |it, _| *it = ListChange::Gone,
        |it, _| *it = ListChange::Crowded,
        |it, hash| *it = ListChange::Unread(hash),
        |it, _| *it = ListChange::Read(Vec::new()),
        |it, _| *it = ListChange::Read(vec![MemberChange::Kept(0)]),
        |it, _| {
            let ListChange::Read(members) = it else { panic!("{it:?}") };
            members.pop();
        },
    ];
    for edit in edits {
        assert!(is_shunned_for(&lists_at(249), |_, mut excerpt| {
            let IndexPart::Lists(all) = &mut excerpt.part else { panic!("it has no lists") };
            let hash = all.applied_to(None, Tick(0)).unwrap().lists.classes[0].1.hash();
            edit(&mut all.changes[0].1, hash);
            excerpt
        }));
    }
    assert!(is_shunned_for(&lists_at(249), |bench, _| bench.excerpt(WEST, &lists_at(250))));
    assert!(!is_shunned_for(&lists_at(249), |bench, _| bench.excerpt(WEST, &lists_at(248))));
}

#[test]
fn a_ticks_root_must_be_among_those_of_its_header() {
    assert!(is_shunned_for(&lists_at(249), |_, truth| {
        let none = ListChanges { names: Some(Hash::ZERO), ..Default::default() };
        let roots = vec![hash_tick(Hash::ZERO, ClassLists::default().hash())];
        Excerpt { roots, part: IndexPart::Lists(none), ..truth }
    }));
}

#[test]
fn a_name_that_has_just_come_cannot_be_hidden() {
    let jet = named("Jet", vehicle(90, 20, Plan::Goto(at(150))));
    let mut bench = Bench::new(row(3, vec![jet], |_| {}));
    bench.run_until(|it| it.groups[1].events().any(|(_, it)| matches!(it, Event::Arrived { .. })));
    let lookup = IndexLookup::Names(bench.groups[1].region.tip().tick, vec![NameKey::of("jet")]);
    let (mut excerpt, mut verifier) =
        (bench.excerpt(MIDDLE, &lookup), Verifier::new(bench.fixture.world.clone()));
    assert_eq!(
        *verifier.excerpt((&lookup, None), &excerpt).unwrap(),
        IndexAnswer::Names(Bearers::Anyone)
    );
    let IndexPart::Names(proof) = &mut excerpt.part else { panic!("it has no names") };
    assert!(proof.paths[0].leaf.is_empty(), "the trie has yet to take it");
    proof.recent.clear();
    assert!(verifier.excerpt((&lookup, None), &excerpt).is_err());
}

fn with_counts(mut excerpt: Excerpt, edit: impl FnOnce(&mut SquareCounts)) -> Excerpt {
    let IndexPart::Counts(counts) = &mut excerpt.part else { panic!("it has no counts") };
    edit(Arc::make_mut(counts));
    excerpt
}

#[test]
fn an_excerpt_needs_a_whole_certificate() {
    for (flaw, lookup) in
        FLAWS.into_iter().zip([engine_at(249), IndexLookup::Counts(Tick(241))].iter().cycle())
    {
        assert!(is_shunned_for(lookup, |_, mut excerpt| {
            flaw(Arc::make_mut(&mut excerpt.commit));
            excerpt
        }));
    }
}

#[test]
fn a_name_cannot_be_hidden_by_another_path() {
    let key = NameKey::of("Engine 7").borne_by(false);
    assert!(is_shunned_for(&engine_at(249), |_, it| with_paths(it, |paths| {
        paths[0].leaf.retain(|it| *it != key)
    })));
    assert!(is_shunned_for(&engine_at(249), |_, it| with_paths(it, Vec::clear)));
    assert!(is_shunned_for(&engine_at(249), |bench, _| {
        bench.excerpt(WEST, &IndexLookup::Names(Tick(249), vec![NameKey(!key.0)]))
    }));
    assert!(is_shunned_for(&engine_at(249), |_, it| with_paths(it, |paths| {
        paths[0].beside.resize(KEY_DIGITS + 1, Default::default())
    })));
}

#[test]
fn a_name_cannot_be_hidden_by_another_tick_or_region() {
    assert!(is_shunned_for(&engine_at(249), |bench, _| bench.excerpt(WEST, &engine_at(248))));
    assert!(is_shunned_for(&engine_at(249), |bench, _| bench.excerpt(WEST, &engine_at(250))));
    assert!(!is_shunned_for(&engine_at(249), |bench, _| bench.excerpt(MIDDLE, &engine_at(249))));
}

#[test]
fn nobody_can_be_left_out_of_the_counts() {
    let lookup = IndexLookup::Counts(Tick(241));
    assert!(is_shunned_for(&lookup, |_, it| with_counts(it, |it| it.squares.fill([0; 4]))));
    assert!(is_shunned_for(&lookup, |_, it| with_counts(it, |it| it.borders[0].judged += 1)));
    assert!(is_shunned_for(&lookup, |bench, _| bench.excerpt(WEST, &engine_at(240))));
    let (older, newer) = (IndexLookup::Counts(Tick(201)), lookup.clone());
    assert!(!is_shunned_for(&newer, |bench, _| bench.excerpt(WEST, &older)));
    assert!(is_shunned_for(&older, |bench, _| bench.excerpt(WEST, &newer)));
}

#[test]
fn counts_that_colluders_certify_must_still_fit_their_region() {
    let outside = OpenRelease { square: 999, kind: Kind::Person, riders: 0 };
    let edits: [&dyn Fn(&mut SquareCounts); 3] =
        [&|it| it.squares.push([1; 4]), &|it| it.borders.clear(), &|it| {
            it.borders[0].open.push(outside)
        }];
    for edit in edits {
        assert!(is_shunned_for(&IndexLookup::Counts(Tick(241)), |bench, truth| {
            let Excerpt { commit, roots, part } = with_counts(truth, edit);
            let IndexPart::Counts(counts) = &part else { panic!("it has no counts") };
            let index =
                commit.header.index.map(|it| IndexRoots { counts: Some(counts.hash()), ..it });
            let commit = bench.fixture.certify(Header { index, ..Header::clone(&commit.header) });
            Excerpt { commit: commit.into(), roots, part }
        }));
    }
}

#[test]
fn a_world_that_plays_an_older_format_is_not_asked() {
    let fixture = row(3, vec![vehicle(50, 0, Plan::Stop)], |charter| charter.format = Format(10));
    let mut bench = Bench::new(fixture);
    bench.run_ticks(125);
    assert!(bench.groups[0].blocks.iter().all(|block| block.header().index.is_none()));
    assert_eq!(bench.narrowed("Nobody", Tick(124)), ALL);
    assert_eq!(bench.counts_at(Tick(124)), RegionCounts::default());
    assert!(bench.lists_at(Tick(124), RegionLists::none_of(ClassChoice::all())).regions.is_empty());
    assert_eq!(bench.count_requests(|it| matches!(it, Request::Index { .. })), 0);
}
