//! A place as it is typed: in metres, or in degrees that say which of them is which.

use std::str::FromStr;

use anyhow::Context;
use baton_protocol::{Point, World};
use baton_setup::{Projection, millimetres};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    Metres(Point),
    LonLat([f64; 2]),
}

impl FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let in_degrees = || lon_lat(&text.to_lowercase()).map(Self::LonLat);
        super::metres(text, ',').map(Self::Metres).or_else(in_degrees).ok_or(
            "expected metres east and north, such as 250,80.5, or degrees, such as \
             150.1E,33.5S or lon=150.1,lat=-33.5",
        )
    }
}

fn lon_lat(text: &str) -> Option<[f64; 2]> {
    let read = |lon, lat| {
        let lon = degrees(lon, "lon=", ['e', 'w']).filter(|it| it.abs() <= 180.0)?;
        Some([lon, degrees(lat, "lat=", ['n', 's']).filter(|it| it.abs() <= 90.0)?])
    };
    let (first, second) = text.split_once(',')?;
    read(first, second).or_else(|| read(second, first))
}

fn degrees(text: &str, prefix: &str, [plus, minus]: [char; 2]) -> Option<f64> {
    let number = |text: &str| text.trim().trim_end_matches('°').parse::<f64>().ok();
    let text = text.trim();
    if let Some(signed) = text.strip_prefix(prefix) {
        return number(signed);
    }
    // -33.5S could be meant either way.
    let size = number(text.strip_suffix([plus, minus])?).filter(|it| it.is_sign_positive())?;
    Some(if text.ends_with(plus) { size } else { -size })
}

impl Place {
    pub fn point_in(self, world: &World) -> anyhow::Result<Point> {
        let [lon, lat] = match self {
            Self::Metres(point) => return Ok(point),
            Self::LonLat(degrees) => degrees,
        };
        let (projection, bounds) = (Projection::new(world.origin()), world.bounds());
        let [x, y] = projection.east_north([lon, lat]).map(millimetres);
        x.zip(y).map(|(x, y)| Point { x, y }).filter(|it| bounds.contains(*it)).with_context(|| {
            let [[west, south], [east, north]] =
                [bounds.min, bounds.max].map(|it| projection.lon_lat(it));
            format!(
                "lon {lon}, lat {lat} is outside the world, which has lon {west:.5} to {east:.5} \
                 and lat {south:.5} to {north:.5}"
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Place, Point};

    #[test]
    fn degrees_must_say_which_is_which() {
        for text in ["150.1E,33.5S", "33.5° s, 150.1° e", "lon=150.1,lat=-33.5", "LAT=-33.5,150.1E"]
        {
            assert_eq!(text.parse(), Ok(Place::LonLat([150.1, -33.5])), "{text}");
        }
        assert_eq!("1N,2W".parse(), Ok(Place::LonLat([-2.0, 1.0])));
        assert_eq!("150.1,33.5".parse(), Ok(Place::Metres(Point { x: 150_100, y: 33_500 })));
        for text in
            ["150.1E,33.5", "150.1E,33.5W", "33.5E,150.1S", "150.1E,-33.5S", "nanE,1N", "1E"]
        {
            assert!(text.parse::<Place>().is_err(), "{text}");
        }
    }
}
