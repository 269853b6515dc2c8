//! The bytes of a table's file, which may be compressed with gzip.

use std::{
    fs,
    io::{self, Read},
    path::Path,
};

use baton_setup::{FileError, text_of};
use flate2::read::MultiGzDecoder;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
/// Forty million rows of a hundred bytes. A small file can unpack to far more than memory holds.
const UNPACKED_BYTES_MAX: u64 = 4 << 30;

/// The ending that says which format it is, in lower case: `csv` for `Fleet.CSV.gz`.
pub fn ending(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let unpacked = name.strip_suffix(".gz").or(name.strip_suffix(".gzip")).unwrap_or(&name);
    unpacked.rsplit_once('.').unwrap_or_default().1.into()
}

pub fn read_bytes(path: &Path) -> Result<Vec<u8>, FileError> {
    let bytes = fs::read(path).map_err(|error| FileError::new(path, error))?;
    if !bytes.starts_with(GZIP_MAGIC) {
        return Ok(bytes);
    }
    let unpacked = unpack(&bytes, UNPACKED_BYTES_MAX);
    unpacked.map_err(|error| FileError::new(path, format!("cannot be unpacked as gzip: {error}")))
}

pub fn read_text(path: &Path) -> Result<String, FileError> {
    text_of(path, &read_bytes(path)?)
}

/// It counts first, so that a file which is too large takes no memory.
fn unpack(packed: &[u8], bytes_max: u64) -> io::Result<Vec<u8>> {
    let length = io::copy(&mut MultiGzDecoder::new(packed).take(bytes_max + 1), &mut io::sink())?;
    if length > bytes_max {
        return Err(io::Error::other("it holds over 4 GiB. Split the table"));
    }
    let mut bytes = Vec::with_capacity(length as usize);
    MultiGzDecoder::new(packed).read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use flate2::{Compression, read::GzEncoder};

    use super::unpack;

    #[test]
    fn a_file_that_unpacks_to_more_than_the_limit_is_refused() {
        let mut packed = Vec::new();
        GzEncoder::new(&[7; 100][..], Compression::fast()).read_to_end(&mut packed).unwrap();
        assert_eq!(unpack(&packed, 100).unwrap(), [7; 100]);
        assert!(unpack(&packed, 99).is_err());
    }
}
