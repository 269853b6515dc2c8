//! Compresses bytes that are mostly short rows, such as events or entities.
//!
//! Rows of one length make a table, which is stored a column of bytes at a time. A field's high bytes
//! then stand together and take almost nothing. The reader needs to know nothing about what is in the
//! rows, so no later kind of event changes this format.
//!
//! ```text
//! the length of the rest before compression, as a u64
//! in one Zstandard frame:
//!     the number of pieces, as a u64
//!     a byte for each piece: the length of its row, or zero if it is no row
//!     the tables, from the narrowest
//!     the other pieces, each after its length as a u64
//! zeros, if it would otherwise expand by more than EXPANSION_MAX
//! ```

use std::{
    array,
    cell::RefCell,
    io::{self, Write},
    ops::Range,
};

use zstd::zstd_safe::{CCtx, CParameter, ResetDirective};

/// Level 3 makes recordings only 1% smaller, since most columns are noise or all alike.
const LEVEL: i32 = 1;
/// So a small file cannot ask for much memory.
const EXPANSION_MAX: usize = 256;
/// A column of this many bytes gets a Zstandard block, and so a Huffman code, of its own.
const OWN_CODE_BYTES: usize = 200;
const WIDTHS: usize = 256;
const NUMBER_BYTES: usize = size_of::<u64>();

thread_local! {
    /// A new one would be megabytes of fresh pages, and a fault for each.
    static CONTEXT: RefCell<CCtx<'static>> = RefCell::default();
}

/// `rows` are ranges of `bytes`, in order. Any ranges give the same bytes back.
pub fn compress(bytes: &[u8], rows: &[Range<usize>]) -> io::Result<Vec<u8>> {
    CONTEXT.with_borrow_mut(|context| compress_with(context, bytes, rows))
}

fn compress_with(
    context: &mut CCtx<'static>,
    bytes: &[u8],
    rows: &[Range<usize>],
) -> io::Result<Vec<u8>> {
    let (mut widths, mut others, mut done) = (Vec::new(), Vec::new(), 0);
    let mut tables: [Vec<u8>; WIDTHS] = array::from_fn(|_| Vec::new());
    let rows = rows.iter().filter(|row| (1..WIDTHS).contains(&row.len()));
    for row in rows.chain([&(bytes.len()..bytes.len())]) {
        if done < row.start {
            widths.push(0);
            others.extend(number(row.start - done));
            others.extend_from_slice(&bytes[done..row.start]);
        }
        widths.extend((!row.is_empty()).then_some(row.len() as u8));
        tables[row.len()].extend_from_slice(&bytes[row.clone()]);
        done = row.end;
    }
    let size =
        NUMBER_BYTES + [&widths, &others].into_iter().chain(&tables).map(Vec::len).sum::<usize>();
    // The last frame may have failed halfway.
    let reset = context.reset(ResetDirective::SessionOnly);
    reset.map_err(|code| io::Error::other(zstd::zstd_safe::get_error_name(code)))?;
    let mut encoder = zstd::Encoder::with_context(number(size).to_vec(), context);
    encoder.set_parameter(CParameter::CompressionLevel(LEVEL))?;
    encoder.set_pledged_src_size(Some(size as u64))?;
    encoder.write_all(&number(widths.len()))?;
    encoder.write_all(&widths)?;
    let mut column = Vec::new();
    for (width, table) in tables.iter().enumerate().filter(|(_, table)| !table.is_empty()) {
        for place in 0..width {
            column.clear();
            column.extend(table.chunks_exact(width).map(|row| row[place]));
            encoder.write_all(&column)?;
            if column.len() >= OWN_CODE_BYTES {
                encoder.flush()?;
            }
        }
    }
    encoder.write_all(&others)?;
    let mut packed = encoder.finish()?;
    packed.resize(packed.len().max(size.div_ceil(EXPANSION_MAX)), 0);
    Ok(packed)
}

/// `None` if [`compress`] cannot have made it.
pub fn decompress(packed: &[u8]) -> Option<Vec<u8>> {
    let mut rest = packed;
    let size =
        take_number(&mut rest).filter(|size| size.div_ceil(EXPANSION_MAX) <= packed.len())?;
    let frame = rest.get(..zstd::zstd_safe::find_frame_compressed_size(rest).ok()?)?;
    let arranged = zstd::bulk::decompress(frame, size).ok()?;

    let mut rest = arranged.as_slice();
    let widths = take_piece(&mut rest)?;
    let mut counts = [0; WIDTHS];
    widths.iter().for_each(|width| counts[usize::from(*width)] += 1);
    let table = |width: usize| Some(to_rows(rest.split_off(..width * counts[width])?, width));
    let tables = (0..WIDTHS).map(table).collect::<Option<Vec<_>>>()?;
    let mut tables: [&[u8]; WIDTHS] = array::from_fn(|width| tables[width].as_slice());
    let mut bytes = Vec::with_capacity(size);
    for width in widths.iter().copied().map(usize::from) {
        bytes.extend_from_slice(match width {
            0 => take_piece(&mut rest)?,
            _ => tables[width].split_off(..width)?,
        });
    }
    rest.is_empty().then_some(bytes)
}

fn to_rows(columns: &[u8], width: usize) -> Vec<u8> {
    /// As many as stay in the fastest cache while they are filled.
    const ROWS_AT_ONCE: usize = 128;
    if columns.is_empty() {
        return Vec::new();
    }
    let (mut table, height) = (vec![0; columns.len()], columns.len() / width);
    for (rows, first) in table.chunks_mut(ROWS_AT_ONCE * width).zip((0..).step_by(ROWS_AT_ONCE)) {
        for (place, column) in columns.chunks_exact(height).enumerate() {
            for (row, byte) in rows.chunks_exact_mut(width).zip(&column[first..]) {
                row[place] = *byte;
            }
        }
    }
    table
}

fn number(value: usize) -> [u8; NUMBER_BYTES] {
    (value as u64).to_le_bytes()
}

fn take_number(bytes: &mut &[u8]) -> Option<usize> {
    u64::from_le_bytes(bytes.split_off(..NUMBER_BYTES)?.try_into().ok()?).try_into().ok()
}

fn take_piece<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)?;
    bytes.split_off(..length)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::{EXPANSION_MAX, compress, decompress, number};

    #[test]
    fn any_rows_give_the_same_bytes_back() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (count, widest) in [(0, 1), (1, 1), (50, 300), (3_000, 4), (3_000, 300)] {
            let (mut rows, mut end) = (Vec::new(), 0);
            for _ in 0..count {
                let start = end + rng.random_range(0..3) / 2 * rng.random_range(0..50);
                end = start + rng.random_range(0..=widest);
                rows.push(start..end);
            }
            for more in [0, 9] {
                let bytes = Vec::from_iter((0..end + more).map(|_| rng.random::<u8>()));
                assert_eq!(decompress(&compress(&bytes, &rows).unwrap()), Some(bytes));
            }
        }
    }

    #[test]
    fn nothing_expands_beyond_the_limit_and_what_would_is_padded() {
        let zeros = vec![0; 1 << 20];
        let packed = compress(&zeros, &[]).unwrap();
        assert_eq!(packed.len(), zeros.len() / EXPANSION_MAX + 1);
        assert_eq!(decompress(&packed), Some(zeros));
        assert_eq!(decompress(&packed[..packed.len() - 1]), None);
    }

    #[test]
    fn pieces_that_do_not_add_up_are_refused() {
        let unpacked = |pieces: &[&[u8]]| {
            let arranged = pieces.concat();
            let frame = zstd::bulk::compress(&arranged, 1).unwrap();
            decompress(&[&number(arranged.len())[..], &frame].concat())
        };
        assert_eq!(unpacked(&[&number(2), &[2, 2], b"acbd"]), Some(b"abcd".to_vec()));
        assert_eq!(unpacked(&[&number(2), &[2, 2], b"acb"]), None);
        assert_eq!(unpacked(&[&number(2), &[2, 2], b"acbde"]), None);
        assert_eq!(unpacked(&[&number(usize::MAX)]), None);
        assert_eq!(unpacked(&[&number(1), &[0], &number(usize::MAX)]), None);
    }
}
