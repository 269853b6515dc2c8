//! Rows of numbers in a few bytes each. Five minutes of the whole exercise leave half a billion.

use std::{array, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use unsigned_varint::{decode, encode};

/// Each number is kept as its difference from the one above it, so rows that are alike take least room.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PackedRows<const N: usize> {
    bytes: Vec<u8>,
    last: [i64; N],
}

impl<const N: usize> Default for PackedRows<N> {
    fn default() -> Self {
        Self { bytes: Vec::new(), last: [0; N] }
    }
}

impl<const N: usize> PackedRows<N> {
    pub fn push(&mut self, row: [i64; N]) {
        let mut buffer = encode::u64_buffer();
        // Doubling would leave a third of all this memory unused.
        if self.bytes.capacity() - self.bytes.len() < N * buffer.len() {
            self.bytes.reserve_exact(N * buffer.len() + self.bytes.len() / 8);
        }
        for (number, above) in row.into_iter().zip(self.last) {
            let step = number.wrapping_sub(above);
            self.bytes.extend(encode::u64(((step << 1) ^ (step >> 63)) as u64, &mut buffer));
        }
        self.last = row;
    }

    /// Fetches the place of the next row into the cache.
    pub fn warm(&self) {
        self.bytes.last().inspect(|byte| baton_protocol::prefetch(*byte));
    }

    pub fn iter(&self) -> impl Iterator<Item = [i64; N]> {
        let (mut rest, mut row) = (self.bytes.as_slice(), [0_i64; N]);
        iter::from_fn(move || {
            (!rest.is_empty()).then(|| {
                row = array::from_fn(|column| {
                    let step;
                    (step, rest) = decode::u64(rest).expect("it was pushed whole");
                    row[column].wrapping_add((step >> 1) as i64 ^ -((step & 1) as i64))
                });
                row
            })
        })
    }
}

#[test]
fn rows_come_back_as_they_were_and_like_ones_are_small() {
    let odd = [[0, -1], [i64::MAX, i64::MIN], [i64::MIN, i64::MAX], [7, 7]];
    let rows = Vec::from_iter(odd.into_iter().chain((0..10_000).map(|n| [n, 1 << 50])));
    let mut packed = PackedRows::default();
    rows.iter().for_each(|row| packed.push(*row));
    assert_eq!(Vec::from_iter(packed.iter()), rows);
    assert!(packed.bytes.capacity() < 23_000);
}
