//! However a history is reached, it is the same history.

use baton_protocol::*;
use baton_region::{Committed, InvalidBlock, Region};
use proptest::{collection::vec, prelude::*, sample::select};

use crate::land::*;

#[derive(Clone, Debug)]
enum Happening {
    Wait(u32),
    CutOrHeal(RegionId, RegionId),
    /// Sent to every region, as a client that does not know the owner might.
    Order(u64, Order),
}

/// Near the middle, where all four regions meet.
fn point() -> impl Strategy<Value = Point> {
    (92_000..108_000, 92_000..108_000).prop_map(|(x, y)| Point { x, y })
}

fn heading() -> impl Strategy<Value = Velocity> {
    (-3..3, -3..3).prop_map(|(x, y)| Velocity { x: 2 * x + 1, y })
}

fn plan() -> impl Strategy<Value = Plan> {
    prop_oneof![
        Just(Plan::Stop),
        heading().prop_map(Plan::Coast),
        (1..9_u32).prop_map(|turn_ticks| Plan::Wander { turn_ticks }),
        vec(point(), 1..6).prop_map(|points| Plan::Route(points.into())),
        (point(), point()).prop_map(|(a, b)| Plan::Patrol(a, b)),
        (point(), 0..9_000_u32).prop_map(|(centre, radius)| Plan::Orbit { centre, radius }),
    ]
}

fn spawn() -> impl Strategy<Value = Spawn> {
    let kind = select(&[Kind::Person, Kind::Vehicle][..]);
    (kind, point(), 0..90_000_u32, plan()).prop_map(|(kind, at, speed, plan)| Spawn {
        kind,
        at,
        speed,
        plan,
        attributes: Attributes::default(),
        label: Default::default(),
    })
}

fn happening() -> impl Strategy<Value = Happening> {
    let region = || (0..4_u16).prop_map(RegionId);
    let id = || (region(), 0..6_u32).prop_map(|(birth, serial)| EntityId::new(birth, serial));
    let action = prop_oneof![
        3 => heading().prop_map(Action::Steer),
        2 => (0..90_000_u32, plan()).prop_map(|(speed, plan)| Action::Drive { speed, plan }),
        1 => vec(any::<u8>(), 0..24).prop_map(|bytes| Action::Set(bytes[..].into())),
        9 => id().prop_map(|vehicle| Action::Board { vehicle }),
        1 => Just(Action::Alight),
        1 => Just(Action::Retire),
    ];
    let kinds = vec(select(&Kind::ALL[..]), 0..3).prop_map(Kinds::from_iter);
    let order = prop_oneof![
        12 => (id(), action).prop_map(|(id, action)| Order::Entity(id, action)),
        1 => spawn().prop_map(|spawn| Order::Spawn(Box::new(spawn))),
        1 => (region(), kinds).prop_map(|(region, kinds)| Order::Close { region, kinds }),
    ];
    prop_oneof![
        3 => (1..5_u32).prop_map(Happening::Wait),
        1 => (region(), region()).prop_map(|(from, to)| Happening::CutOrHeal(from, to)),
        8 => (0..5_u64, order).prop_map(|(client, order)| Happening::Order(client, order)),
    ]
}

/// The first entities, what happens, and the motion budget for a second and for a tick.
type Story = (Vec<Spawn>, Vec<Happening>, (u32, u32));

fn story() -> impl Strategy<Value = Story> {
    let budget = || select(&[100, 1_000, u32::MAX][..]);
    (vec(spawn(), 1..40), vec(happening(), 1..200), (budget(), budget()))
}

/// With limits so tight that holds, refusals and throttling are common.
fn play((first, happenings, budget): Story) -> Land {
    let born = |it: Spawn| at_speed(it.kind, it.at, it.speed, it.plan);
    let mut land = Land::with(&first.into_iter().map(born).collect::<Vec<_>>(), |charter| {
        (charter.limits.open_releases, charter.limits.open_ticks) = (5, 6);
        charter.limits.border_bytes_per_s = 8_000;
        let quotas = &mut charter.agencies[0].quotas;
        quotas.entities_max = 12;
        (quotas.motion_bytes_per_s, quotas.motion_bytes_per_tick) = budget;
    });
    for happening in happenings {
        match happening {
            Happening::Wait(ticks) => land.run(ticks),
            Happening::CutOrHeal(from, to) => {
                if !land.cut.remove(&(from, to)) {
                    land.cut.insert((from, to));
                }
            }
            Happening::Order(client, order) => {
                let command = Command { valid_until: land.now.plus(9), ..land.command(order) };
                [A, B, C, D].into_iter().for_each(|to| land.queue(to, 0, client, &command));
            }
        }
    }
    land.cut.clear();
    land.run(30);
    land
}

fn stage_step(region: &mut Region, step: &Step) {
    assert_eq!(region.stage(Seat(0), &block([step.inputs.clone()])).as_ref(), Ok(&step.staged));
}

/// All that the region shows of its tip.
fn as_committed(region: &Region, world: &World) -> impl PartialEq + std::fmt::Debug + use<> {
    let border = |it: &RegionId| (region.border(*it).cloned(), region.oldest_open(*it));
    let borders = Vec::from_iter(world.neighbours(region.id()).iter().map(border));
    (region.tip(), region.accounts().to_vec(), region.heads().clone(), borders)
}

fn replay(region: &mut Region, step: &Step) {
    stage_step(region, step);
    let checkpoint = region.commit().checkpoint.map(|capture| capture.encode().1);
    assert_eq!(checkpoint, step.checkpoint);
}

proptest! {
    #[test]
    fn staging_other_blocks_first_changes_nothing(story in story(), ahead in 1..40_usize) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            let mut region = restore(&fixture, id, &fixture.genesis[id.index()]);
            for (n, step) in steps.iter().enumerate() {
                let future = steps[n..].iter().take(ahead).map(|step| step.inputs.clone());
                let forks = fixture.world.neighbours(id).to_vec();
                let forked = TickInputs { forks, batches: Vec::new(), ..step.inputs.clone() };
                let others = [block(future), block([forked, TickInputs::default()])];
                for other in &others[..n % 3] {
                    region.stage(Seat(1), other).unwrap();
                }
                replay(&mut region, step);
            }
        }
    }

    #[test]
    fn each_block_can_be_staged_before_the_last_is_committed(story in story()) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            let [mut region, mut plain] = [(); 2].map(|()| restore(&fixture, id, &fixture.genesis[id.index()]));
            stage_step(&mut region, &steps[0]);
            for (step, next) in steps.iter().zip(&steps[1..]) {
                prop_assert!(region.pin());
                stage_step(&mut region, next);
                prop_assert!(!region.pin(), "only the block after the tip is pinned");
                prop_assert_eq!(as_committed(&region, &fixture.world), as_committed(&plain, &fixture.world));
                prop_assert_eq!(region.check(Seat(0), &block([step.inputs.clone()])), Ok(()));
                stage_step(&mut plain, step);
                let Committed { sent, checkpoint } = region.commit();
                prop_assert_eq!(sent, plain.commit().sent);
                prop_assert_eq!(&checkpoint.map(|capture| capture.encode().1), &step.checkpoint);
            }
        }
    }

    /// Its parent is committed between two of its ticks, or it is given up for other inputs.
    #[test]
    fn a_sketch_changes_no_result_however_far_it_has_got(story in story(), ticks in 1..6_usize, played in 0..6_usize) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            let [mut region, mut plain] = [(); 2].map(|()| restore(&fixture, id, &fixture.genesis[id.index()]));
            let blocks = Vec::from_iter(steps.chunks(ticks).map(|it| block(it.iter().map(|step| step.inputs.clone()))));
            prop_assert_eq!(region.stage(Seat(0), &blocks[0]), plain.stage(Seat(0), &blocks[0]));
            for (n, next) in blocks.iter().enumerate().skip(1) {
                prop_assert!(region.pin());
                let mut sketched = next.clone();
                sketched.ticks.extend((n % 3 == 0).then(TickInputs::default));
                region.begin_sketch(&sketched).ok();
                (0..played).for_each(|_| _ = region.play_sketch());
                if n % 5 == 0 {
                    region.unpin();
                }
                let [ours, theirs] = [&mut region, &mut plain].map(|it| {
                    let Committed { sent, checkpoint } = it.commit();
                    (sent, checkpoint.map(|capture| capture.encode().1))
                });
                prop_assert_eq!(ours, theirs);
                region.play_sketch();
                prop_assert_eq!(region.stage(Seat(0), next), plain.stage(Seat(0), next));
            }
        }
    }

    #[test]
    fn two_staged_blocks_are_undone_without_a_trace(story in story(), ahead in 1..20_usize) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            let mut region = restore(&fixture, id, &fixture.genesis[id.index()]);
            for (n, step) in steps.iter().enumerate() {
                // Every other time the first block is the true one, which is then only committed.
                let is_true = n % 2 == 0;
                let mut future = steps[n..].iter().map(|step| step.inputs.clone());
                let first = block(future.by_ref().take(if is_true { 1 } else { ahead }));
                region.stage(Seat(0), &first).unwrap();
                prop_assert!(region.pin());
                let mut second = block(future.take(ahead).chain([TickInputs::default()]));
                if region.stage(Seat(0), &second) == Err(InvalidBlock::VouchesTooSoon) {
                    second.ticks.truncate(fixture.world.limits().checkpoint_delay_ticks as usize - 1);
                }
                region.stage(Seat(0), &second).unwrap();
                region.unpin();
                if !is_true {
                    stage_step(&mut region, step);
                }
                let checkpoint = region.commit().checkpoint.map(|capture| capture.encode().1);
                prop_assert_eq!(&checkpoint, &step.checkpoint);
                prop_assert_eq!(region.tip().hash, step.staged.header.hash());
            }
        }
    }

    #[test]
    fn a_restored_region_continues_with_the_same_headers(story in story()) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            for (n, step) in steps.iter().enumerate() {
                let Some(checkpoint) = &step.checkpoint else { continue };
                let mut region = restore(&fixture, id, checkpoint);
                steps[n + 1..].iter().take(30).for_each(|step| replay(&mut region, step));
            }
        }
    }

    #[test]
    fn several_ticks_in_a_block_do_what_they_do_one_by_one(story in story(), size in 2..=40_usize) {
        let Land { fixture, history, .. } = play(story);
        for (steps, id) in history.iter().zip([A, B, C, D]) {
            let mut region = restore(&fixture, id, &fixture.genesis[id.index()]);
            for steps in steps.chunks(size) {
                let inputs = block(steps.iter().map(|step| step.inputs.clone()));
                let staged = region.stage(Seat(0), &inputs).unwrap();
                let changes: Changes = decode(&staged.changes).unwrap();
                prop_assert!(changes.iter().eq(steps.iter().map(|step| &step.events)));
                prop_assert_eq!(staged.header.streams, steps[steps.len() - 1].staged.header.streams);
                region.commit();
            }
        }
    }

    #[test]
    fn an_honest_release_is_never_invalid(story in story()) {
        let land = play(story);
        let invalid =
            |it: &Event| matches!(it, Event::Refused { reason: Refusal::Invalid, .. }).then_some(());
        prop_assert!([A, B, C, D].into_iter().all(|region| land.seen(region, invalid).is_empty()));
    }
}
