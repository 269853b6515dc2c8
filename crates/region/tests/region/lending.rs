//! An agency's allowance for a patch goes where it is needed, and is never had twice.

use baton_protocol::{Kind::*, *};

use crate::land::*;

const ALLOWANCE: u32 = 400_000;
const PER_TICK: u32 = ALLOWANCE / HZ;
const CORNERS: [(RegionId, i32, i32); 4] = [(A, 50, 50), (B, 150, 50), (C, 50, 150), (D, 150, 150)];

/// So many in each region, that each want a turn in every tick.
fn fidgets(counts: [usize; 4]) -> Vec<Entity> {
    let fidget =
        |at: Point| at_speed(Person, at, 20_000, Plan::Patrol(at, Point { x: at.x + 1, ..at }));
    let in_region = |((_, x, y), count)| vec![fidget(metres(x, y)); count];
    CORNERS.into_iter().zip(counts).flat_map(in_region).collect()
}

/// The regions' own rates pay for 50 turns in a tick, and the allowance for 500.
fn lend(charter: &mut Charter) {
    let quotas = &mut charter.agencies[0].quotas;
    (quotas.motion_bytes_per_s, quotas.patch_bytes_per_s) = (40_000, ALLOWANCE);
}

/// What each region lent in the last tick.
fn lent(land: &Land) -> [u32; 4] {
    let bytes = |event: &Event| if let Event::Lent { bytes, .. } = event { *bytes } else { 0 };
    [0, 1, 2, 3].map(|n| land.history[n].last().unwrap().events.iter().map(bytes).sum())
}

#[test]
fn an_agency_that_is_heavy_in_one_region_is_never_throttled() {
    let mut land = Land::with(&fidgets([0, 0, 0, 500]), lend);
    land.run(300);
    assert_eq!(land.throttled(), []);
}

#[test]
fn nor_is_one_that_is_also_a_little_over_its_rate_in_the_others() {
    let mut land = Land::with(&fidgets([60, 60, 60, 400]), lend);
    land.run(600);
    assert_eq!(land.throttled(), []);
}

#[test]
fn an_agency_that_is_heavy_everywhere_gets_one_allowance_between_its_regions() {
    let mut land = Land::with(&fidgets([1_000; 4]), lend);
    land.run(60);
    for _ in 0..40 {
        land.run(1);
        assert_eq!(lent(&land), [PER_TICK / 4; 4]);
    }
    assert_eq!(land.throttled(), [A, B, C, D].map(|region| (region, AgencyId(0))));
}

#[test]
fn a_claim_from_before_the_allowance_was_lowered_crowds_out_no_other() {
    let mut land = Land::with(&fidgets([1_000, 0, 0, 1_000]), lend);
    land.run(60);
    for serial in 0..1_000 {
        let command = land.command(Order::Entity(EntityId::new(A, serial), Action::Retire));
        land.queue(A, 0, 1, &command);
    }
    let agency = AgencyId(0);
    let quotas = Quotas {
        patch_bytes_per_s: ALLOWANCE / 100,
        ..land.fixture.world.edition().agency(agency).quotas
    };
    land.adopt(land.enact(&[Clause::Quotas { agency, quotas }]), &[A, B, C, D]);
    land.run(15);
    assert!(lent(&land)[D.index()] >= PER_TICK / 100 / 3, "{:?}", lent(&land));
}

#[test]
fn a_region_on_other_servers_has_an_allowance_of_its_own() {
    let mut land = Land::with(&fidgets([1_000; 4]), |charter| {
        lend(charter);
        let stranger = Server {
            key: SecretKey::from_seed([9; 32]).public(),
            address: "stranger:1".into(),
            ..charter.servers[0].clone()
        };
        charter.servers.push(stranger);
        charter.regions[3].servers = [1, 2, 3, 4].map(ServerId).into();
    });
    land.run(60);
    assert_eq!(lent(&land), [PER_TICK / 3, PER_TICK / 3, PER_TICK / 3, PER_TICK]);
}

#[test]
fn the_allowance_moves_on_when_a_region_no_longer_needs_it_and_then_nothing_more_is_said() {
    let mut land = Land::with(&fidgets([1_000, 0, 0, 1_000]), lend);
    land.run(60);
    assert_eq!(lent(&land), [PER_TICK / 2, 0, 0, PER_TICK / 2]);
    let retire_all = |land: &mut Land, region: RegionId| {
        for serial in 0..1_000 {
            let command =
                land.command(Order::Entity(EntityId::new(region, serial), Action::Retire));
            land.queue(region, 0, 1, &command);
        }
        land.run(9 * HZ);
    };
    retire_all(&mut land, A);
    assert_eq!(lent(&land), [0, 0, 0, PER_TICK]);
    retire_all(&mut land, D);
    land.run(2 * HZ);
    let is_quiet = |steps: &Vec<Step>| {
        let mut last_two_seconds = steps.iter().rev().take(2 * HZ as usize);
        last_two_seconds.all(|step| step.inputs.batches.is_empty() && step.events.is_empty())
    };
    assert!(land.history.iter().all(is_quiet));
}

#[test]
fn claims_alone_do_not_pile_up_in_an_outbox() {
    let mut land = Land::with(&fidgets([600, 0, 0, 0]), lend);
    land.run(50 * HZ);
    for (region, neighbour) in land.regions.iter().flat_map(|it| [A, B, C, D].map(|to| (it, to))) {
        assert!(region.border(neighbour).is_none_or(|border| border.outbox.len() <= 16));
    }
}

#[test]
fn claims_for_a_stalled_neighbour_stop_and_are_restated_when_it_has_caught_up() {
    // The tree's root is C, which passes on to B each change in what A claims.
    let mut land = Land::with(&fidgets([0, 600, 0, 0]), lend);
    land.cut.extend([(C, A), (C, B), (B, C)]);
    for amount in (0..CLAIMS_UNACKNOWLEDGED_MAX + 100).rev() {
        let claims = vec![(AgencyId(0), amount * u64::from(ALLOWANCE))];
        land.next[C.index()].batches.push((A, Hashed::new(Batch { claims, ..Batch::default() })));
        land.run_unchecked(1);
    }
    let unacknowledged = |land: &Land| land.regions[C.index()].border(B).unwrap().outbox.len();
    assert_eq!(unacknowledged(&land) as u64, CLAIMS_UNACKNOWLEDGED_MAX);

    // A withdrew its claim last of all, which is in none of those batches.
    land.cut.retain(|stream| *stream == (C, A));
    land.run(HZ);
    assert_eq!(lent(&land)[B.index()], PER_TICK);
    assert!(unacknowledged(&land) <= 16);
}

#[test]
fn a_severed_neighbours_claims_are_forgotten() {
    let mut land = Land::with(&fidgets([1_000; 4]), lend);
    land.run(60);
    land.cut.extend([B, C, D].map(|from| (from, A)));
    land.next[A.index()].forks = vec![B, C, D];
    land.run(2);
    assert_eq!(lent(&land)[A.index()], PER_TICK);
}

#[test]
fn claims_survive_a_checkpoint_and_a_block_that_is_not_committed() {
    let [mut land, mut steady] = [(); 2].map(|()| Land::with(&fidgets([1_000, 400, 0, 0]), lend));
    for _ in 0..70 {
        land.run(1);
        if let Some(bytes) = &land.history[0].last().unwrap().checkpoint {
            land.regions[0] = restore(&land.fixture, A, bytes);
        }
        let claims = vec![(AgencyId(0), 999_999)];
        let batch = Hashed::new(Batch { claims, ..Batch::default() });
        let batches = [B, C, D].map(|from| (from, batch.clone())).into();
        land.regions[0]
            .stage(Seat(0), &block([TickInputs { batches, ..TickInputs::default() }]))
            .unwrap();
        steady.run(1);
        assert_eq!(
            land.history[0].last().unwrap().staged,
            steady.history[0].last().unwrap().staged
        );
    }
}

#[test]
fn claims_count_only_from_a_link_of_the_tree_and_for_a_known_agency() {
    let lent_after = |from, agency| {
        let mut land = Land::with(&fidgets([1_000, 0, 0, 0]), lend);
        land.run(30);
        let claims = vec![(AgencyId(agency), u64::MAX)];
        land.next[0].batches.push((from, Hashed::new(Batch { claims, ..Batch::default() })));
        land.run(2);
        lent(&land)[0]
    };
    // The tree's root is C, and the other three are its leaves.
    assert_eq!([lent_after(C, 0), lent_after(B, 0), lent_after(C, 99)], [0, PER_TICK, PER_TICK]);
}

/// `baton amend` counts on this when it holds an amendment against the agencies' links.
#[test]
fn regions_that_have_come_to_have_the_same_servers_lend_one_allowance_for_each_patch_of_the_charter()
 {
    let mut land = Land::with(&fidgets([1_000; 4]), |charter| {
        lend(charter);
        let (key, address) = (SecretKey::from_seed([77; 32]).public(), "127.0.0.1:77".into());
        let server = charter.regions[D.index()].servers[3];
        charter.servers.push(Server { key, address, ..charter.servers[server.index()].clone() });
        charter.regions[D.index()].servers[3] = ServerId(4);
    });
    let edition = land.fixture.world.edition();
    let server = edition.server_ids().find(|it| edition.seat_of(D, *it).is_none()).unwrap();
    land.adopt(land.enact(&[Clause::Reseat { region: D, seat: Seat(3), server }]), &[A, B, C, D]);
    land.run(60);
    let lent: u32 = lent(&land).iter().sum();
    assert!((PER_TICK + 1..=2 * PER_TICK).contains(&lent), "{lent} bytes are lent in a tick");
}

/// What an agency with the default quotas spends on turns in a tick, once its claims have been heard.
fn spent_in_a_tick(format: Format, counts: [usize; 4]) -> i64 {
    let mut land = Land::with(&fidgets(counts), |charter| {
        (charter.format, charter.agencies[0].quotas) = (format, Quotas::DEFAULT);
    });
    land.run_unchecked(6);
    let events = land.history.iter().flat_map(|steps| &steps.last().unwrap().events);
    events.filter(|it| matches!(it, Event::Moved { .. })).count() as i64 * WAKE_COST
}

#[test]
fn from_format_11_stampedes_all_over_a_patch_cost_no_more_in_a_tick_than_one_does() {
    let quotas = Quotas::DEFAULT;
    let peak = quotas.motion_peak(quotas.patch_bytes_per_s / HZ);
    for counts in [[80_000, 0, 0, 0], [30_000; 4]] {
        let spent = spent_in_a_tick(FORMAT, counts);
        assert!(spent.abs_diff(peak) <= 4 * WAKE_COST as u64, "{spent} against {peak}");
    }
    let unshared = peak + 3 * i64::from(quotas.motion_bytes_per_tick);
    assert!(spent_in_a_tick(Format(10), [30_000; 4]).abs_diff(unshared) <= 4 * WAKE_COST as u64);
}

/// No rule can keep to this and carry honest stampedes: see journal/bugs/K27-a-stampede-in-every-region.md.
#[test]
#[should_panic(expected = "the limit K27")]
fn stampedes_all_over_a_patch_cost_no_more_than_one_burst_of_the_agencys_rates() {
    let quotas = Quotas::DEFAULT;
    let mut land = Land::with(&fidgets([15_000; 4]), |it| it.agencies[0].quotas = quotas);
    land.run(HZ);
    let turns = |region| land.seen(region, |it| matches!(it, Event::Moved { .. }).then_some(()));
    let spent = [A, B, C, D].into_iter().flat_map(turns).count() as i64 * WAKE_COST;
    let burst = i64::from(4 * quotas.motion_bytes_per_s + quotas.patch_bytes_per_s) * BURST_SECONDS;
    assert!(spent <= burst, "the limit K27: it spent {spent} in a second, against {burst}");
}

#[test]
fn a_neighbours_claim_leaves_a_region_its_own_rate() {
    let mut land = Land::with(&fidgets([1_000, 0, 0, 0]), |charter| {
        lend(charter);
        charter.agencies[0].quotas.motion_bytes_per_tick = 20_000;
    });
    land.run(5);
    let claims = vec![(AgencyId(0), u64::from(ALLOWANCE) * u64::from(PER_TICK / 2))];
    land.next[0].batches.push((C, Hashed::new(Batch { claims, ..Batch::default() })));
    land.run(3);
    let turns = land.seen(A, |it| matches!(it, Event::Moved { .. }).then_some(()));
    assert_eq!(turns.iter().filter(|(tick, ())| *tick == land.now.0).count(), 51);
}
