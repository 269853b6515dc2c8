//! What a server keeps beyond `keep_ticks`, when no recorder has a name.

use std::sync::Arc;

use baton_region::StandardRules;
use baton_server::{Config, Node, testing::RolledBackCounter};

use crate::cluster::*;

#[test]
fn a_server_keeps_its_first_blocks_if_it_has_a_budget_for_them() {
    for (history_bytes, is_kept) in [(0, false), (1 << 30, true)] {
        let mut cluster = Cluster::new();
        let config = Config {
            world: cluster.fixture.world.clone(),
            key: cluster.fixture.server_keys[ME.index()].clone(),
            rules: Arc::new(StandardRules),
            disk: cluster.disk.clone(),
            counter: Arc::new(RolledBackCounter),
            entropy: [1; 32],
            segment_bytes: 1 << 16,
            history_bytes,
        };
        cluster.me().node = Node::start(config, cluster.now()).unwrap();
        cluster.run_ms(12_000);
        let answers = cluster.ask(CLIENT, Request::Await { region: HOME, tick: Tick(5) });
        let is_given = answers.iter().any(|it| matches!(it, Response::Block(_)));
        assert_eq!(is_given, is_kept, "with a budget of {history_bytes} bytes: {answers:?}");
    }
}
