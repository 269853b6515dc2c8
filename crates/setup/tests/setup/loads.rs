//! A load comes from another agency, so any change to its bytes must be refused.

use std::fs;

use baton_protocol::{testing::Fixture, *};
use baton_setup::*;
use serde_json::json;

#[test]
fn a_load_with_any_bit_changed_or_cut_short_is_refused() {
    let Fixture { world, agency_keys, .. } = Fixture::grid(2, 1, 1);
    let mut importer = Importer::new(&world, AgencyId(1));
    let row = json!({ "kind": "vehicle", "name": "7", "speed_mps": 9, "depart_s": 2 });
    let lon_lats = vec![[1e-5; 2], [2e-5; 2], [3e-5; 2]];
    importer.add(Feature { lon_lats, properties: row.as_object().unwrap().clone() }).unwrap();
    let load = SignedLoad::sign(&world, AgencyId(1), &agency_keys[1], importer.finish());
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
