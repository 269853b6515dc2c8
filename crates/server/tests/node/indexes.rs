//! What a server proves from its regions' indexes.

use crate::cluster::*;

/// The last ticks of the blocks that prove its answers.
fn proven(cluster: &mut Cluster, regions: Vec<RegionId>, lookup: IndexLookup) -> Vec<u32> {
    let answers = cluster.ask(CLIENT, Request::Index { query: 7, regions, lookup: lookup.clone() });
    let [Response::Index { query: 7, packed }] = &answers[..] else { panic!("{answers:?}") };
    let Excerpts(all) = Excerpts::unpacked(&cluster.fixture.world, packed).unwrap();
    let mut verifier = Verifier::new(cluster.fixture.world.clone());
    assert!(all.iter().all(|it| verifier.excerpt((&lookup, None), it).is_ok()));
    all.iter().map(|it| it.commit.header.last_tick.0).collect()
}

#[test]
fn a_server_proves_recent_names_counts_and_lists_and_says_nothing_of_others() {
    let mut cluster = Cluster::new();
    cluster.run_ms(10_010);
    let names = |tick| IndexLookup::Names(Tick(tick), vec![NameKey(1), NameKey(2)]);
    assert_eq!(proven(&mut cluster, vec![RegionId(999), HOME], names(190)), [190]);
    for tick in [100, 300] {
        assert!(proven(&mut cluster, vec![HOME], names(tick)).is_empty());
    }
    let counts = |tick| IndexLookup::Counts(Tick(tick));
    let counted = cluster.fixture.world.last_counted(Tick(199)).unwrap().0;
    assert_eq!(proven(&mut cluster, vec![HOME], counts(199)), [counted]);
    assert!(proven(&mut cluster, vec![HOME], counts(0)).is_empty());
    let lists =
        |tick| IndexLookup::Lists { tick: Tick(tick), classes: ClassChoice::all(), known: None };
    assert_eq!(proven(&mut cluster, vec![HOME], lists(190)), [190]);
    assert!(proven(&mut cluster, vec![HOME], lists(300))[0] >= 199);
    assert!(proven(&mut cluster, vec![HOME], lists(100)).is_empty());
    let classes = ClassChoice { agencies: vec![AgencyId(0); 1_000], ..ClassChoice::all() };
    let long = IndexLookup::Lists { tick: Tick(190), classes, known: None };
    assert!(proven(&mut cluster, vec![HOME], long).is_empty());
    assert_eq!(proven(&mut cluster, vec![HOME; 1_000], names(190)).len(), SIBLINGS_MAX);
}
