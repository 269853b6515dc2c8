# G1320. Rings that cross or touch themselves gave wrong counts

**State:** fixed

**Found by.** Trials of [shapes](../shapes.md).

**How it showed.** Among 3,120 entities, a perimeter with a spike and an unburnt hole held 1,163, where Shapely found 766. A ring that loops over itself held 656 for 377, and a bow tie with holes 974 for 877.

**Cause.** geo's index sums the windings of all rings, and GEOS counts crossings. They agree only on valid polygons. geo also cannot tell which way a ring winds if it has a spike at its westmost point, so a hole could wind the same way and count as inside.

**Fix.** `shapes/src/interior.rs` applies the even-odd rule to each ring, on the same interval tree and exact predicate. A point is in a shape if it is in any polygon's outer ring and none of that one's holes. That is what Shapely's `intersects` says. Its prepared `intersects_xy` differs from that where parts overlap, or holes do. Refusing invalid polygons would have turned away real perimeters.

**Tests.** `rings_that_cross_or_touch_themselves_go_by_the_even_odd_rule_and_parts_add_up`.
