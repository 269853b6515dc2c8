use std::sync::Arc;

use baton_protocol::{
    AgencyId, Drawings, Order, RegionId, ShapeChange, ShapeKey, ShapeOrder, Tick, Upload, decode,
    testing::Fixture,
};
use serde_json::json;

use super::{Home, US, shape, world_at};
use crate::{Atlas, Choice, Revision, Shape, drawings};

fn line(name: &str, points: u32) -> Shape {
    let points = Vec::from_iter((0..points).map(|n| [f64::from(n) * 1e-9, 1e-4]));
    shape(name, json!({"type": "LineString", "coordinates": points}))
}

#[test]
fn a_revision_is_one_command_unless_it_is_long() {
    let world = world_at([0.0; 2]);
    for (points, uploads_due) in [(8_000, 0), (8_200, 1), (70_000, 8)] {
        let shapes = [line("a", points)];
        let revision = Revision::drawing(&world, US, &shapes).unwrap();
        let (mut bytes, mut hashes) = (Vec::new(), Vec::new());
        for order in revision.uploads().iter().chain([revision.order()]) {
            let Order::Shapes(US, order) = order else { panic!("{order:?}") };
            match &**order {
                ShapeOrder::Upload(part) => {
                    hashes.push(Upload::hash_of(part));
                    bytes.extend(part);
                }
                ShapeOrder::Draw { uploads, rest } => {
                    assert_eq!((uploads, uploads.len()), (&hashes, uploads_due));
                    bytes.extend(rest);
                }
                ShapeOrder::Erase(_) => panic!("it erases"),
            }
        }
        assert_eq!(decode::<Drawings>(&bytes).unwrap(), drawings(&world, &shapes).unwrap());
    }
}

#[test]
fn an_atlas_decodes_only_what_has_changed_and_passes_over_what_is_no_shape() {
    let mut home = Home::new(world_at([0.0; 2]));
    home.draw(US, &[line("a", 2), line("B", 2)]);
    let before = home.atlas();
    home.draw(US, &[line("b", 3)]);
    let misfiled = line("c", 2).encode().unwrap().into();
    let junk = [(ShapeKey::of("d"), misfiled), (ShapeKey::of("e"), vec![7; 9].into())];
    home.shapes.apply(US, &ShapeChange::Drawn(junk.into()), Tick(1));
    let after = before.updated(&home.world, &home.kept()).choose(&Choice::default());
    assert_eq!(
        Vec::from_iter(after.iter().map(|it| it.shape.clone())),
        [line("a", 2), line("b", 3)]
    );
    assert!(Arc::ptr_eq(&after[0], &before.choose(&Choice::default())[0]));
}

#[test]
fn a_region_is_believed_only_for_the_agencies_whose_home_it_is() {
    let mut home =
        Home::new(Fixture::with(2, 1, 1, |_, _| Vec::new(), |it| it.origin = [0.0; 2]).world);
    home.draw(US, &[line("a", 2)]);
    home.draw(AgencyId(1), &[line("b", 2)]);
    for (region, name) in [(0, "a"), (1, "b")] {
        let atlas = Atlas::new(&home.world, &[(RegionId(region), home.shapes.clone())]);
        let all = atlas.choose(&Choice::default());
        assert_eq!(Vec::from_iter(all.iter().map(|it| &*it.shape.name)), [name]);
    }
}
