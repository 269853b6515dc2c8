//! The two searches that every test runs. Use `--nocapture` to see their sizes and traces.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// Asserts that a finished search broke no invariant and reached each of `reached`.
pub fn assert_sound<M>(
    checker: &impl Checker<M>,
    invariants: &[&'static str],
    reached: &[&'static str],
) where
    M: Model<State: Clone + Debug + PartialEq, Action: Clone + Debug + PartialEq> + Debug,
{
    for invariant in invariants {
        checker.assert_no_discovery(invariant);
    }
    for property in reached {
        checker.assert_any_discovery(property);
    }
    println!("{:?}: sound in {} states", checker.model(), checker.unique_state_count());
}

/// The first state that breaks `invariant`, on a short trace. Panics if there is none.
pub fn counter_example<M>(model: M, invariant: &'static str) -> M::State
where
    M: Model<State: Clone + Debug + Hash + Eq + Send + Sync, Action: Clone + Debug + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let found = HasDiscoveries::AnyOf([invariant].into());
    let checker = model.checker().finish_when(found).spawn_bfs().join();
    let model = checker.model();
    let holds = model.property(invariant).condition;
    // The checker's trace can run on past the first bad state.
    let mut trace = checker.assert_any_discovery(invariant).into_vec();
    let length = trace.iter().take_while(|(state, _)| holds(model, state)).count();
    let states = checker.unique_state_count();
    println!("{model:?}: breaks \"{invariant}\" in {length} steps, after {states} states");
    for step in trace[..length].iter().filter_map(|(_, step)| step.as_ref()) {
        println!("    {step:?}");
    }
    trace.swap_remove(length).0
}
