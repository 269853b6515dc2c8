//! Commands go by the quotas that their region has adopted.

use baton_protocol::*;

use crate::{commands::spawn, fake::*, one_copy::lists};

/// The client learns of it at once. The region adopts it within ten ticks, unless it waits.
fn amend(bench: &mut Bench, change: impl FnOnce(&mut Quotas)) {
    let (fixture, edition) = (&bench.fixture, bench.fixture.world.edition());
    let mut quotas = edition.agency(US).quotas;
    change(&mut quotas);
    let bill = fixture
        .bill(Amendment::to(edition, vec![Clause::Quotas { agency: US, quotas }]), &[0, 1, 2, 3]);
    Verifier::new(fixture.world.clone()).learn(fixture.enact(bill)).unwrap();
}

#[test]
fn a_raised_quota_is_not_used_in_a_region_that_has_yet_to_adopt_it() {
    let mut bench = Bench::new(row(1, Vec::new(), |it| it.agencies[0].quotas.commands_max = 2));
    bench.group(WEST).awaits_newcomer = true;
    amend(&mut bench, |quotas| quotas.commands_max = 1_000);
    for longest in [2, 60] {
        (0..60).for_each(|_| _ = bench.send(spawn(at(5), 0)));
        assert!(bench.finish() < COMMANDS_LIFETIME_TICKS);
        assert_eq!(lists(&bench).iter().map(|it| it.list.len()).max(), Some(longest));
        bench.group(WEST).awaits_newcomer = false;
        bench.run_ticks(15);
    }
}

#[test]
fn a_client_that_runs_through_a_lowering_of_its_quotas_sends_no_longer_lists_than_a_new_one() {
    let [running, new] = [false, true].map(|restarts| {
        let mut bench = Bench::new(row(1, Vec::new(), |_| {}));
        bench.send(spawn(at(5), 0));
        bench.finish();
        amend(&mut bench, |it| (it.command_bytes_per_s, it.patch_bytes_per_s) = (1_500, 0));
        bench.run_ticks(15);
        if restarts {
            bench.restart();
        }
        (0..200).for_each(|_| _ = bench.send(spawn(at(5), 0)));
        bench.run_ticks(40);
        lists(&bench).iter().map(|it| it.list.len()).max()
    });
    assert!(running <= new, "{running:?} commands in a list, against {new:?}");
}

/// An agency offers many times what its budget pays for, for longer than a command lives.
#[test]
#[should_panic(expected = "known issue G303")]
fn commands_that_have_expired_leave_the_budget_to_those_that_have_not() {
    let world = row(1, vec![vehicle(50, 0, Plan::Stop)], |charter| {
        let quotas = &mut charter.agencies[0].quotas;
        (quotas.command_bytes_per_s, quotas.patch_bytes_per_s) = (1_500, 0);
    });
    let mut bench = Bench::with(world, |options| options.validity_ticks = 300);
    bench.pester(2, 1_200);
    let late = Vec::from_iter(bench.answers().filter(|it| it.tick > Tick(900)));
    assert!(!late.is_empty(), "nothing is answered");
    assert!(late.iter().any(|it| it.result.is_ok()), "known issue G303: all of them expire");
}
