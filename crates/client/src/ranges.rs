//! Lists of regions in words, which stay short in a large world.

use baton_protocol::RegionId;

/// A shorter run is as easy to read one by one.
const RUN_MIN: usize = 5;

/// Such as `0 to 20, 64, 65`, in the order given.
pub fn in_ranges(regions: &[RegionId]) -> String {
    Vec::from_iter(ranges(regions).map(|(words, _)| words)).join(", ")
}

/// The same, but after this many ranges it only says how many regions are left.
pub(crate) fn in_few_ranges(regions: &[RegionId], most: usize) -> String {
    let shown: usize = ranges(regions).take(most).map(|(_, count)| count).sum();
    match regions.split_at(shown) {
        (all, []) => in_ranges(all),
        (first, rest) => format!("{} and {} more", in_ranges(first), rest.len()),
    }
}

/// Each with the number of its regions.
fn ranges(regions: &[RegionId]) -> impl Iterator<Item = (String, usize)> {
    let runs = regions.chunk_by(|one, next| one.index() + 1 == next.index());
    let parts = runs.flat_map(|run| run.chunks(if run.len() < RUN_MIN { 1 } else { run.len() }));
    parts.map(|part| match part {
        [first, .., last] => (format!("{first} to {last}"), part.len()),
        _ => (part[0].to_string(), 1),
    })
}

#[test]
fn long_runs_are_ranges_and_a_long_list_is_cut() {
    let regions = Vec::from_iter((0..21).chain([64, 65, 7]).chain(100..105).map(RegionId));
    assert_eq!(in_ranges(&regions), "0 to 20, 64, 65, 7, 100 to 104");
    assert_eq!(in_few_ranges(&regions, 5), in_ranges(&regions));
    assert_eq!(in_few_ranges(&regions, 2), "0 to 20, 64 and 7 more");
    assert_eq!(in_ranges(&[]), "");
}
