//! Which regions an entity still comes back to.
//!
//! A patrol or an orbit makes each of its crossings once in a lap. So a region that the entity has not
//! entered between two equal crossings is off its way, however restless it is.

use baton_protocol::RegionId;

use super::queue::Route;

/// A longer lap is not noticed. It would outlast any wait.
const CROSSINGS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Lap {
    /// The latest crossings, as far back as each leads to the next and they all differ.
    ways_in: Vec<Route>,
    /// Whether they hold a whole lap.
    is_whole: bool,
}

impl Lap {
    pub fn note(&mut self, way_in: Route) {
        let last = self.ways_in.last();
        // It was refused, or we have heard of one crossing twice.
        if last == Some(&way_in) {
            return;
        }
        // A crossing that we have missed may have led anywhere.
        if last.map(|it| it.region) != way_in.awaits || self.ways_in.len() == CROSSINGS_MAX {
            *self = Self::default();
        }
        if let Some(index) = self.ways_in.iter().position(|it| *it == way_in) {
            self.ways_in.drain(..=index);
            self.is_whole = true;
        }
        self.ways_in.push(way_in);
    }

    pub fn leaves_out(&self, region: RegionId) -> bool {
        self.is_whole && self.ways_in.iter().all(|it| it.region != region)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaves_out_0(path: &[u16]) -> bool {
        let mut lap = Lap::default();
        for pair in path.windows(2) {
            lap.note(Route { region: RegionId(pair[1]), awaits: Some(RegionId(pair[0])) });
        }
        lap.leaves_out(RegionId(0))
    }

    #[test]
    fn a_region_is_left_out_only_by_a_whole_lap_without_it() {
        assert!(!leaves_out_0(&[1, 0, 1, 2, 1]));
        assert!(leaves_out_0(&[1, 0, 1, 2, 1, 2]));
        assert!(!leaves_out_0(&[1, 0, 1, 2, 1, 2, 1, 0, 1]), "it has come back after all");
        let patrol = [0, 1, 2, 3, 2, 1].repeat(3);
        assert!((2..patrol.len()).all(|seen| !leaves_out_0(&patrol[..seen])));
    }

    #[test]
    fn crossings_with_a_gap_between_them_make_no_lap() {
        let mut lap = Lap::default();
        for (from, to) in [(1, 3), (3, 2), (1, 3)] {
            lap.note(Route { region: RegionId(to), awaits: Some(RegionId(from)) });
        }
        assert!(!lap.leaves_out(RegionId(0)));
    }
}
