//! What a server proves from its regions' indexes.

use crate::cluster::*;

/// The last ticks of the blocks that prove its answers.
fn proven(cluster: &mut Cluster, regions: Vec<RegionId>, lookup: IndexLookup) -> Vec<u32> {
    let answers = cluster.ask(CLIENT, Request::Index { query: 7, regions, lookup: lookup.clone() });
    let [Response::Index { query: 7, packed }] = &answers[..] else { panic!("{answers:?}") };
    let Excerpts(all) = Excerpts::unpacked(&cluster.fixture.world, packed).unwrap();
    let mut verifier = Verifier::new(cluster.fixture.world.clone());
    all.into_iter()
        .map(|it| verifier.excerpt(&lookup, it).unwrap().commit.header.last_tick.0)
        .collect()
}

#[test]
fn a_server_proves_recent_names_and_counts_and_says_nothing_of_others() {
    let mut cluster = Cluster::new();
    cluster.run_ms(10_010);
    let names = |tick| IndexLookup::Names(Tick(tick), vec![NameKey(1), NameKey(2)]);
    assert_eq!(proven(&mut cluster, vec![RegionId(999), HOME], names(190)), [190]);
    for tick in [100, 300] {
        assert!(proven(&mut cluster, vec![HOME], names(tick)).is_empty());
    }
    let counts = |tick| IndexLookup::Counts(Tick(tick));
    assert_eq!(proven(&mut cluster, vec![HOME], counts(199)), [120]);
    assert!(proven(&mut cluster, vec![HOME], counts(119)).is_empty());
    assert_eq!(proven(&mut cluster, vec![HOME; 1_000], names(190)).len(), SIBLINGS_MAX);
}
