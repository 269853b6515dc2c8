use baton_protocol::Point;
use baton_setup::Projection;
use serde_json::{Value, json};

use super::{Home, US, shape, world_at};
use crate::{Choice, ShapeSet};

/// Whether a shape holds each of some points of the line y = 50 m, by their x in millimetres.
fn holds<const N: usize>(
    origin: [f64; 2],
    geometry: Value,
    within_m: f64,
    xs: [i32; N],
) -> [bool; N] {
    let mut home = Home::new(world_at(origin));
    home.draw(US, &[shape("a", geometry)]);
    let set = ShapeSet::new(&home.world, home.atlas().choose(&Choice::default()), within_m);
    xs.map(|x| set.holders(Point { x, y: 50_000 }).count() == 1)
}

fn ring([west, south]: [f64; 2], [east, north]: [f64; 2]) -> [[f64; 2]; 4] {
    [[west, south], [east, south], [east, north], [west, north]]
}

#[test]
fn an_edge_is_inside_and_a_hole_is_not_whichever_way_it_winds() {
    let origin = [150.1, -33.5];
    let at = |mm| Projection::new(origin).lon_lat(Point { x: mm, y: mm });
    let (outer, mut hole) = (ring(at(10_000), at(90_000)), ring(at(40_000), at(60_000)));
    for _ in 0..2 {
        let polygon = || json!({"type": "Polygon", "coordinates": [outer, hole]});
        assert_eq!(
            holds(origin, polygon(), 0.0, [9_999, 10_000, 40_000, 40_001]),
            [false, true, true, false]
        );
        assert_eq!(
            holds(origin, polygon(), 5.0, [4_999, 5_001, 44_999, 45_001]),
            [false, true, true, false]
        );
        hole.reverse();
    }
}

#[test]
fn rings_that_cross_or_touch_themselves_go_by_the_even_odd_rule_and_parts_add_up() {
    let origin = [150.1, -33.5];
    let at = |[x, y]: [i32; 2]| Projection::new(origin).lon_lat(Point { x: x * 1000, y: y * 1000 });
    let path = |corners: &[[i32; 2]]| Vec::from_iter(corners.iter().copied().map(at));
    let square = |from, to| ring(at([from, from]), at([to, to])).to_vec();
    let pentagram = path(&[[50, 95], [20, 5], [95, 60], [5, 60], [80, 5]]);
    let spiked = path(&[[1, 50], [10, 50], [10, 90], [90, 90], [90, 10], [10, 10], [10, 50]]);
    let bow_tie = path(&[[0, 0], [99, 99], [99, 0], [0, 99]]);
    let lobes =
        [[5, 25], [75, 95]].map(|[west, east]| ring(at([west, 45]), at([east, 55])).to_vec());
    for (polygons, due) in [
        (vec![vec![pentagram]], [true, false, true]),
        (vec![vec![spiked, square(40, 60)]], [true, false, true]),
        (vec![[vec![bow_tie], lobes.to_vec()].concat()], [false, true, false]),
        (vec![vec![square(10, 90), square(30, 60), square(40, 70)]], [true, false, true]),
        (vec![vec![square(10, 60)], vec![square(40, 90)]], [true; 3]),
        (vec![vec![square(10, 90), square(15, 85)], vec![square(40, 60)]], [false, true, false]),
    ] {
        let mut turned = polygons.clone();
        turned[0][0].reverse();
        for polygons in [polygons, turned] {
            let geometry = json!({"type": "MultiPolygon", "coordinates": polygons});
            assert_eq!(holds(origin, geometry, 0.0, [22_000, 52_000, 78_000]), due, "{polygons:?}");
        }
    }
}

#[test]
fn a_shape_may_be_cut_at_the_date_line() {
    // The date line is 55.7 m into the world, and 0.0001 degrees are 11.1 m.
    let (origin, xs) = ([179.9995, 0.0], [44_000, 45_000, 66_000, 67_000]);
    let halves = [[ring([179.9999, 0.0], [180.0, 1.0])], [ring([-180.0, 0.0], [-179.9999, 1.0])]];
    let cut = json!({"type": "MultiPolygon", "coordinates": halves});
    assert_eq!(holds(origin, cut, 0.0, xs), [false, true, true, false]);
    let lines = [[[-180.0, 0.0], [-180.0, 1.0]], [[-1.0, 0.000_45], [1.0, 0.000_45]]];
    let lines = json!({"type": "MultiLineString", "coordinates": lines});
    assert_eq!(holds(origin, lines, 11.1, xs), [false, true, true, false]);
}
