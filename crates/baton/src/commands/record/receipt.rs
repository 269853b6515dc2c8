//! What a recorder signs for.

use std::collections::BTreeMap;

use baton_protocol::{Moment, RecorderProgress, RegionId, Tick};

use super::track::Track;

/// How far these tracks have got, short of the checkpoints that are still awaited. It is `None` while a
/// running region has yet to find the checkpoint that it begins from. `joined` cuts a region's last tick to
/// what may be signed for.
pub fn progress(
    tracks: &BTreeMap<RegionId, Track>,
    awaited: impl Iterator<Item = (RegionId, Tick)>,
    (now, due): (Moment, Tick),
    slack: u32,
    joined: impl Fn(RegionId, Tick) -> Tick,
) -> Option<RecorderProgress> {
    let mut oldest = BTreeMap::new();
    for (region, tick) in awaited {
        oldest.entry(region).and_modify(|it: &mut Tick| *it = tick.min(*it)).or_insert(tick);
    }
    let (mut running, mut halted) = (Vec::new(), BTreeMap::new());
    for (region, track) in tracks {
        let place = track.place().map(|it| it.min(*oldest.get(region).unwrap_or(&it)));
        let place = place.map(|it| joined(*region, it));
        match track.is_excused(now, due, slack) {
            true => _ = halted.insert(*region, place.unwrap_or_default()),
            false => running.push(place?),
        }
    }
    Some(RecorderProgress { tick: running.into_iter().min().unwrap_or(due), halted })
}

#[test]
fn a_recorder_is_excused_only_in_a_silent_region_that_has_no_more_to_give() {
    use baton_audit::Span;

    let (late, due) = (Moment(60_000_000), Tick(900));
    let track = |end: Option<u32>, offered, heard| {
        let ticks = end.map(|end| Span { start: Tick(0), end: Tick(end) });
        let mut track = Track::new(ticks, None, Span::ALL, heard);
        track.on_offer(Tick(offered), late);
        track
    };
    let signed = |second, awaited: Option<u32>| {
        let tracks = [(RegionId(0), track(Some(890), 800, late)), (RegionId(1), second)].into();
        let awaited = awaited.map(|tick| (RegionId(0), Tick(tick))).into_iter();
        progress(&tracks, awaited, (late, due), 800, |_, it| it)
            .map(|it| (it.tick.0, it.of(RegionId(1)).0))
    };
    assert_eq!(signed(track(Some(100), 100, Moment(0)), None), Some((890, 100)));
    assert_eq!(signed(track(Some(100), 800, Moment(0)), None), Some((100, 100)));
    assert_eq!(signed(track(Some(100), 100, late), None), Some((100, 100)));
    assert_eq!(signed(track(None, 800, Moment(0)), None), None);
    assert_eq!(signed(track(Some(890), 800, late), Some(600)), Some((600, 600)));
}

#[test]
fn a_recorder_is_not_blamed_for_a_region_that_is_known_to_be_far_behind_the_clock() {
    use baton_audit::Span;

    let now = Moment(60_000_000);
    let signed = |offered, at| {
        let ticks = Span { start: Tick(0), end: Tick(100) };
        let mut track = Track::new(Some(ticks), None, Span::ALL, now);
        track.on_offer(Tick(offered), at);
        let tracks = [(RegionId(0), track)].into();
        let progress =
            progress(&tracks, std::iter::empty(), (now, Tick(900)), 500, |_, it| it).unwrap();
        (progress.tick.0, progress.of(RegionId(0)).0)
    };
    assert_eq!(signed(90, now), (900, 100));
    assert_eq!(signed(800, now), (100, 100), "the recorder is the slow one");
    assert_eq!(signed(90, Moment(0)), (100, 100), "it may be, since the servers' word is old");
}
