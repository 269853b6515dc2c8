//! The one binary encoding. Borsh is canonical: a value has exactly one encoding, so one hash.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Work;

#[derive(Debug, thiserror::Error)]
#[error("undecodable bytes: {0}")]
pub struct DecodeError(#[from] io::Error);

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(value, &mut bytes);
    bytes
}

pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to memory cannot fail");
}

pub fn encoded_len<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Decodes untrusted bytes, and returns the work that it took, whether or not it succeeds.
///
/// Time and memory follow the number of fields, not of bytes: a megabyte may be one field or a
/// million. So decoding gives up after `fields_max` fields.
pub fn decode_metered<T: BorshDeserialize>(
    bytes: &[u8],
    fields_max: usize,
) -> (Result<T, DecodeError>, Work) {
    let mut reader = Metered { rest: bytes, fields_left: fields_max };
    let value = T::deserialize_reader(&mut reader).and_then(|value| match reader.rest {
        [] => Ok(value),
        _ => Err(io::Error::other("bytes are left over")),
    });
    let work = Work::decoding(fields_max - reader.fields_left, bytes.len() - reader.rest.len());
    (value.map_err(DecodeError), work)
}

/// Borsh reads one field at a time, so counting the reads counts the fields.
struct Metered<'a> {
    rest: &'a [u8],
    fields_left: usize,
}

impl Metered<'_> {
    #[inline]
    fn count(&mut self) -> io::Result<()> {
        let left = self.fields_left.checked_sub(1);
        self.fields_left = left.ok_or_else(|| io::Error::other("it has too many fields"))?;
        Ok(())
    }
}

impl io::Read for Metered<'_> {
    #[inline]
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.count()?;
        self.rest.read(into)
    }

    #[inline]
    fn read_exact(&mut self, into: &mut [u8]) -> io::Result<()> {
        self.count()?;
        self.rest.read_exact(into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metered_decoding_charges_for_fields_and_stops_at_the_limit() {
        let (numbers, bytes) = (encode(&vec![7_u32; 99]), encode(&vec![7_u8; 396]));
        let (value, work) = decode_metered::<Vec<u32>>(&numbers, 100);
        assert_eq!((value.unwrap().len(), work), (99, Work::decoding(100, 400)));
        assert_eq!(decode_metered::<Vec<u8>>(&bytes, 100).1, Work::decoding(2, 400));

        let (value, work) = decode_metered::<Vec<u32>>(&numbers, 99);
        assert!(value.is_err() && work == Work::decoding(99, 396));
        assert!(decode_metered::<u32>(&numbers, 100).0.is_err(), "bytes are left over");
    }
}
