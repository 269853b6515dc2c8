//! The user's own PMTiles file, which the map reads by ranges of bytes and draws under the entities.

use std::{fs::File, io::Read, path::Path};

use axum::routing::get_service;
use tower_http::services::ServeFile;

use crate::{Role, Routes, StartError};

/// The header's layout is that of the PMTiles specification, version 3.
const HEADER_BYTES: usize = 127;
const MAGIC: &[u8] = b"PMTiles\x03";
/// Where the offsets and lengths of the root directory, the metadata, the leaves and the tiles are.
const SECTIONS_AT: [usize; 4] = [8, 24, 40, 56];
const COMPRESSIONS_AT: [usize; 2] = [97, 98];
const GZIP: u8 = 2;
const TILE_TYPE_AT: usize = 99;

pub fn routes(path: Option<&Path>) -> Result<Routes, StartError> {
    let Some(path) = path else { return Ok(Routes::default()) };
    let (file, mut header) = (File::open(path).map_err(StartError::about(path))?, Vec::new());
    (&file).take(HEADER_BYTES as u64).read_to_end(&mut header).map_err(StartError::about(path))?;
    check(&header, file.metadata()?.len()).map_err(StartError::about(path))?;
    let ranges = get_service(ServeFile::new(path));
    Ok(Routes::default().route(Role::View, "/v1/basemap.pmtiles", ranges))
}

/// Refuses what a browser would show as an empty map, with no reason.
fn check(header: &[u8], file_bytes: u64) -> Result<(), &'static str> {
    if header.len() < HEADER_BYTES || !header.starts_with(MAGIC) {
        return Err("it is not PMTiles of version 3: `pmtiles convert` makes that from MBTiles");
    }
    let number = |at: usize| u64::from_le_bytes(std::array::from_fn(|n| header[at + n]));
    if SECTIONS_AT.iter().any(|at| number(*at).saturating_add(number(at + 8)) > file_bytes) {
        return Err("it is shorter than its header says: copy it again");
    }
    if COMPRESSIONS_AT.iter().any(|at| header[*at] > GZIP) {
        return Err("the map cannot unpack Brotli or Zstandard: make the file with gzip");
    }
    match header[TILE_TYPE_AT] {
        1..=5 => Ok(()),
        _ => Err("its tiles must be MVT, PNG, JPEG, WebP or AVIF"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fault_of_a_header_is_named() {
        let mut sound = [0; HEADER_BYTES];
        sound[..MAGIC.len()].copy_from_slice(MAGIC);
        (sound[56], sound[64], sound[97], sound[98], sound[99]) = (127, 73, GZIP, GZIP, 1);
        assert_eq!(check(&sound, 200), Ok(()));
        assert!(check(&sound[..100], 100).unwrap_err().contains("not PMTiles"));
        let faults = [
            (7, 2, "version 3"),
            (64, 74, "shorter"),
            (97, 3, "Brotli"),
            (98, 4, "Zstandard"),
            (99, 0, "MVT"),
        ];
        for (at, byte, word) in faults {
            let mut header = sound;
            header[at] = byte;
            assert!(check(&header, 200).unwrap_err().contains(word), "{word}");
        }
    }
}
