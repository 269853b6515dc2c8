//! Reading a disk. The server's own tests check what is found on one.

use std::sync::Arc;

use baton_protocol::{FORMAT, ServerId, testing::Fixture};
use baton_server::{
    StoppedStore,
    testing::{CachedDisk, init_disk},
};
use baton_upgrade::survey_disk;

#[test]
fn a_survey_writes_nothing_though_opening_a_store_does() {
    let (fixture, disk) = (Fixture::grid(2, 1, 1), Arc::new(CachedDisk::default()));
    let (world, key) = (&fixture.world, &fixture.server_keys[0]);
    init_disk(&fixture, ServerId(0), disk.clone());
    disk.take_crashes();
    assert_eq!(survey_disk(world, key, disk.clone()).unwrap().format, Some(FORMAT));
    assert!(disk.take_crashes().is_empty());

    StoppedStore::open(world, key, disk.clone()).unwrap();
    assert!(!disk.take_crashes().is_empty());
}
