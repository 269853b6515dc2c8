//! The numbers of the releases that a region has refused on one border.
//!
//! A crowd at a closed border is refused over and over, and a mirror keeps a copy for each tick. So the numbers are kept
//! as runs, in chunks that copies share.

use std::{mem, ops::Range, sync::Arc};

/// A change copies the newest chunk, and the list of the others if it fills that. Each is a few kilobytes.
const CHUNK_RUNS: usize = 256;

type Chunk = Arc<Vec<Range<u64>>>;

#[derive(Clone, Debug, Default)]
pub struct Refusals {
    /// Any before this may have been forgotten.
    first: u64,
    /// Oldest first.
    full: Arc<Vec<Chunk>>,
    newest: Chunk,
}

impl Refusals {
    /// The numbers are all that there are from `first` on, in order.
    pub fn since(first: u64, numbers: impl Iterator<Item = u64>) -> Self {
        let mut all = Self { first, ..Self::default() };
        numbers.for_each(|number| all.add(number));
        all
    }

    pub fn add(&mut self, number: u64) {
        let (newest, end) = (Arc::make_mut(&mut self.newest), number.saturating_add(1));
        if let Some(run) = newest.last_mut().filter(|run| run.end == number) {
            run.end = end;
            return;
        }
        if newest.len() == CHUNK_RUNS {
            newest.shrink_to_fit();
            Arc::make_mut(&mut self.full).push(mem::take(newest).into());
        }
        newest.push(number..end);
    }

    /// It may keep some.
    pub fn forget_before(&mut self, number: u64) {
        while let Some(end) = self.full.first().map(end_of).filter(|end| *end <= number) {
            self.first = end;
            Arc::make_mut(&mut self.full).remove(0);
        }
    }

    /// Whether it would still have this number, if that was refused.
    pub fn recalls(&self, number: u64) -> bool {
        number >= self.first
    }

    pub fn has(&self, number: u64) -> bool {
        let chunk = self.full.get(self.full.partition_point(|it| end_of(it) <= number));
        let runs = chunk.unwrap_or(&self.newest);
        let run = runs.get(runs.partition_point(|run| run.end <= number));
        run.is_some_and(|run| run.contains(&number))
    }

    pub fn within(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = u64> {
        let runs = self.full.iter().chain([&self.newest]).flat_map(|chunk| chunk.iter());
        runs.flat_map(move |run| run.start.max(start)..run.end.min(end))
    }

    /// What it does not share with an earlier copy.
    pub fn bytes_beside(&self, earlier: &Self) -> usize {
        fn of<T>(own: &Arc<Vec<T>>, earlier: &Arc<Vec<T>>) -> usize {
            if Arc::ptr_eq(own, earlier) { 0 } else { own.capacity() * size_of::<T>() }
        }
        of(&self.newest, &earlier.newest) + of(&self.full, &earlier.full)
    }

    /// The address and the size of each.
    #[cfg(test)]
    pub fn allocations(&self) -> impl Iterator<Item = (usize, usize)> {
        fn of<T>(all: &Vec<T>) -> (usize, usize) {
            (all.as_ptr().addr(), all.capacity() * size_of::<T>())
        }
        self.full.iter().chain([&self.newest]).map(|it| of(it)).chain([of(&self.full)])
    }
}

fn end_of(chunk: &Chunk) -> u64 {
    chunk.last().map_or(0, |run| run.end)
}
