//! The highest number that each caller has sent in some header.

use std::{collections::HashMap, mem, sync::Arc};

/// A caller is remembered until this many others have called since, all with a number above 0.
/// Twice as many take about 20 MB.
pub const REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Maxima {
    recent: HashMap<Arc<str>, u64>,
    /// Those that were recent until that was full.
    older: HashMap<Arc<str>, u64>,
}

impl Maxima {
    /// Notes a call, and returns its caller's highest number.
    pub fn raise(&mut self, caller: &Arc<str>, number: u64) -> u64 {
        let known = self.recent.get(caller).or_else(|| self.older.get(caller));
        let highest = known.map_or(number, |known| number.max(*known));
        if highest > 0 {
            self.recent.insert(caller.clone(), highest);
        }
        if self.recent.len() == REMEMBERED {
            self.older = mem::take(&mut self.recent);
        }
        highest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_callers_that_have_given_up_take_memory_and_the_longest_silent_are_forgotten() {
        let (mut all, [silent, busy]) = (Maxima::default(), ["silent", "busy"].map(Arc::from));
        all.raise(&silent, 7);
        all.raise(&busy, 7);
        (0..3 * REMEMBERED).for_each(|n| _ = all.raise(&n.to_string().into(), 0));
        assert_eq!(all.recent.len() + all.older.len(), 2);
        for n in 0..3 * REMEMBERED {
            all.raise(&n.to_string().into(), 1);
            if n % (REMEMBERED - 1) == 0 {
                assert_eq!(all.raise(&busy, 0), 7);
            }
        }
        assert!(all.recent.len() + all.older.len() <= 2 * REMEMBERED);
        assert_eq!(all.raise(&silent, 0), 0);
    }
}
