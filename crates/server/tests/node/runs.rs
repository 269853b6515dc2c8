//! Old blocks, many at a time under one certificate.

use crate::cluster::*;

fn run_from(cluster: &mut Cluster, region: RegionId, from: u32) -> Option<Verified<Run>> {
    let answers = cluster.ask(CLIENT, Request::Run { region, from: Tick(from) });
    let [Response::Run { packed, .. }] = &answers[..] else { panic!("one answer: {answers:?}") };
    let run = (!packed.is_empty()).then(|| Run::unpack(&cluster.fixture.world, packed).unwrap());
    run.map(|run| Verifier::new(cluster.fixture.world.clone()).run(run).unwrap())
}

#[test]
fn runs_lead_from_any_tick_to_the_newest_block_and_no_further() {
    let mut cluster = Cluster::new();
    cluster.run_ms(5_010);
    let ticks = |run: &Run| Vec::from_iter(run.ticks().unwrap().iter().map(|(tick, _)| tick.0));
    let first = run_from(&mut cluster, HOME, 7).unwrap();
    assert_eq!(ticks(&first), Vec::from_iter((7..).take(RUN_BLOCKS_MAX)));
    let second = run_from(&mut cluster, HOME, first.last.header().last_tick.0 + 1).unwrap();
    assert_eq!(second.first().parent, first.last.header().hash());
    assert_eq!(second.last.header().last_tick, cluster.status().tick);
    assert_eq!(run_from(&mut cluster, HOME, 200), None);
    assert_eq!(run_from(&mut cluster, RegionId(999), 7), None);
}
