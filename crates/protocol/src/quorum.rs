//! How many seats make a quorum. Votes, and all else that servers say from memory, are counted here.
//!
//! Two quorums of 2f+1 share f+1 seats, and so an honest one. That may be a server which has since
//! come back on an old disk, and has forgotten what it said. A server that cannot rule this out calls
//! itself *doubtful*, and its word counts only among 2f+2. Those share f+2 seats with any other quorum,
//! which bears one old disk besides f liars. `lab/spec/` checks this.

/// A count of distinct seats that have said the same.
#[derive(Clone, Copy, Debug)]
pub struct Quorum {
    /// How many sure seats it takes.
    size: usize,
    sure: usize,
    all: usize,
}

impl Quorum {
    /// Counts seats of a group that bears `f` faults. Each item says whether its seat is doubtful.
    pub fn count(f: usize, doubts: impl IntoIterator<Item = bool>) -> Self {
        Self::count_to(2 * f + 1, doubts)
    }

    /// The same where it takes `size` sure seats.
    pub(crate) fn count_to(size: usize, doubts: impl IntoIterator<Item = bool>) -> Self {
        doubts.into_iter().fold(Self { size, sure: 0, all: 0 }, Self::with)
    }

    /// The least value that a quorum has not exceeded. Each comes with whether its seat is doubtful.
    pub fn bound<T: Ord>(f: usize, said: impl IntoIterator<Item = (T, bool)>) -> Option<T> {
        let (mut said, mut so_far) = (Vec::from_iter(said), Self::count(f, []));
        said.sort_unstable();
        said.into_iter().find_map(|(value, is_doubtful)| {
            so_far = so_far.with(is_doubtful);
            so_far.is_met().then_some(value)
        })
    }

    fn with(self, is_doubtful: bool) -> Self {
        Self { sure: self.sure + usize::from(!is_doubtful), all: self.all + 1, ..self }
    }

    /// How many seats it takes, with these among them.
    pub fn needed(self) -> usize {
        self.size + usize::from(self.sure < self.all)
    }

    pub fn is_met(self) -> bool {
        self.all >= self.needed()
    }
}
