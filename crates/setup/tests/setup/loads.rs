//! A load comes from another agency, so any change to its bytes must be refused.

use std::fs;

use baton_protocol::{testing::Fixture, *};
use baton_setup::*;

#[test]
fn a_load_with_any_bit_changed_or_cut_short_is_refused() {
    let Fixture { world, agency_keys, .. } = Fixture::grid(2, 1, 1);
    let plan = Plan::Route(vec![Point { x: 2_000, y: 2_000 }, Point { x: 3_000, y: 3_000 }].into());
    let (at, attributes) = (Point { x: 1_000, y: 1_000 }, b"7"[..].into());
    let spawn = Spawn::unlabelled(Kind::Vehicle, at, 9_000, plan, attributes);
    let entrants = vec![Entrant { spawn, departs: Tick(40) }];
    let load = SignedLoad::sign(&world, AgencyId(1), &agency_keys[1], entrants);
    let file = tempfile::NamedTempFile::new().unwrap();
    load.write(file.path()).unwrap();
    assert_eq!(SignedLoad::read(file.path(), &world), Ok(load));

    let whole = fs::read(file.path()).unwrap();
    let flipped = (0..8 * whole.len()).map(|bit| {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    for bytes in flipped.chain((0..whole.len()).map(|length| whole[..length].to_vec())) {
        fs::write(file.path(), &bytes).unwrap();
        assert!(SignedLoad::read(file.path(), &world).is_err(), "{bytes:?}");
    }
}
