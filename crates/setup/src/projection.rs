//! Between the world's millimetres, people's metres and headings, and longitude and latitude.

use baton_protocol::{FULL_TURN, Point, Velocity, WORLD_SIDE_MM_MAX};

pub fn metres(millimetres: i32) -> f64 {
    f64::from(millimetres) / 1e3
}

/// In metres a second. It is rounded to centimetres, since each component is in whole millimetres.
pub fn speed_mps(velocity: Velocity) -> f64 {
    (f64::from(velocity.x).hypot(velocity.y.into()) / 10.0).round() / 100.0
}

/// `None` for a length that no world has room for.
pub fn millimetres(metres: f64) -> Option<i32> {
    let length = (metres * 1e3).round();
    (length.abs() <= WORLD_SIDE_MM_MAX.into()).then_some(length as i32)
}

/// The direction that is so many degrees clockwise from north.
pub fn heading(degrees: f64) -> Velocity {
    let (east, north) = degrees.to_radians().sin_cos();
    let [x, y] = [east, north].map(|part| (part * 1e6).round() as i32);
    Velocity { x, y }
}

/// A heading as a position report holds it.
pub fn centidegrees(degrees: f64) -> u16 {
    ((degrees * 100.0).round() as i32).rem_euclid(FULL_TURN.into()) as u16
}

/// Equirectangular on WGS 84, true to scale at the world's origin. A region is then a rectangle
/// on a web map too. East-west lengths are off by about 1% at 64 km from an origin at 45 degrees.
#[derive(Clone, Copy, Debug)]
pub struct Projection {
    origin: [f64; 2],
    metres_per_degree: [f64; 2],
}

impl Projection {
    /// `origin` is the longitude and latitude of the south-west corner.
    pub fn new(origin: [f64; 2]) -> Self {
        const EQUATOR_RADIUS_M: f64 = 6_378_137.0;
        const ECCENTRICITY_SQUARED: f64 = 0.006_694_379_990_14;
        let (sin, cos) = origin[1].to_radians().sin_cos();
        let w_squared = 1.0 - ECCENTRICITY_SQUARED * sin * sin;
        let across = EQUATOR_RADIUS_M / w_squared.sqrt();
        let along = across * (1.0 - ECCENTRICITY_SQUARED) / w_squared;
        Self { origin, metres_per_degree: [across * cos, along].map(f64::to_radians) }
    }

    /// Of longitude, and of latitude.
    pub fn metres_per_degree(&self) -> [f64; 2] {
        self.metres_per_degree
    }

    pub fn lon_lat(&self, point: Point) -> [f64; 2] {
        let [east, north] = self.metres_per_degree;
        [wrapped(self.origin[0] + metres(point.x) / east), self.origin[1] + metres(point.y) / north]
    }

    /// Whether each place of a world of this size has a longitude and latitude that lead back to it.
    pub fn has_room_for(&self, size: Point) -> bool {
        let [east, north] = self.metres_per_degree;
        metres(size.x) / east < 180.0 && self.origin[1] + metres(size.y) / north <= 90.0
    }

    /// Metres from the origin, however far.
    pub fn east_north(&self, [longitude, latitude]: [f64; 2]) -> [f64; 2] {
        let [east, north] = self.metres_per_degree;
        [wrapped(longitude - self.origin[0]) * east, (latitude - self.origin[1]) * north]
    }

    /// `None` if it is further from the origin than any world reaches.
    pub fn point(&self, lon_lat: [f64; 2]) -> Option<Point> {
        let [x, y] = self.east_north(lon_lat).map(millimetres);
        Some(Point { x: x?, y: y? })
    }
}

/// Wraps a longitude to within 180 degrees, since a world may lie across the date line.
fn wrapped(longitude: f64) -> f64 {
    longitude - 360.0 * (longitude / 360.0).round()
}
