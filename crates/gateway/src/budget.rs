//! A bound on the entities that readers of one sort keep between them.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::error::{Code, Result};

#[derive(Clone)]
pub struct Budget {
    used: Arc<AtomicUsize>,
    most: usize,
    /// Who they are, for the error.
    readers: &'static str,
}

/// One reader's part of a budget, until it is dropped.
pub struct Share {
    budget: Budget,
    entities: usize,
}

impl Budget {
    pub fn new(most: usize, readers: &'static str) -> Self {
        Self { used: Arc::default(), most, readers }
    }

    pub fn share(&self) -> Share {
        Share { budget: self.clone(), entities: 0 }
    }
}

impl Share {
    /// Says how many the reader keeps now. Returns how many all the others keep.
    pub fn set(&mut self, entities: usize) -> usize {
        let before = std::mem::replace(&mut self.entities, entities);
        self.budget.used.fetch_add(entities.wrapping_sub(before), Relaxed) - before
    }

    /// The same, but it fails if they do not fit. A reader that is alone always fits.
    pub fn claim(&mut self, entities: usize) -> Result<()> {
        self.claim_within(entities, usize::MAX)
    }

    /// The same, where all the readers together have `room` for so many, whatever the budget allows.
    pub fn claim_within(&mut self, entities: usize, room: usize) -> Result<()> {
        let (others, Budget { most, readers, .. }) = (self.set(entities), &self.budget);
        let most = room.min(*most);
        if others == 0 || others + entities <= most {
            return Ok(());
        }
        let problem = format!("{readers} may hold {most} entities together");
        Err(Code::Exhausted.because(problem + ": ask for fewer, or try again later"))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::Budget;

    #[test]
    fn a_reader_is_refused_only_while_others_hold_what_it_needs() {
        let budget = Budget::new(10, "readers");
        let (mut large, mut small) = (budget.share(), budget.share());
        assert!(large.claim(15).is_ok());
        assert!(small.claim(1).is_err());
        large.set(7);
        assert!(small.claim(3).is_ok());
        assert!(small.claim(4).is_err());
        drop(large);
        assert!(small.claim(4).is_ok());
    }
}
