//! The numbers of one agency's commands. They rise in the order of issue, and may have gaps.

/// Only multiples of this are reserved.
const STRIDE: u64 = 1 << 16;
/// So many other commands can be issued before a reserved number is overtaken.
const LEAD: u64 = 1 << 21;

#[derive(Clone, Copy, Default)]
pub struct Numbers {
    pub last: u64,
    reserved: u64,
}

impl Numbers {
    pub fn after(last: u64) -> Self {
        Self { last, reserved: 0 }
    }

    /// The number for the next command that has none reserved.
    pub fn next(self) -> u64 {
        self.last + 1 + u64::from(self.may_be_reserved(self.last + 1))
    }

    /// A number that no other command will get, even if it is never used.
    pub fn reserve(&mut self) -> u64 {
        self.reserved = (self.reserved + 1).max(self.last + LEAD).next_multiple_of(STRIDE);
        self.reserved
    }

    pub fn is_still_free(self, reserved: u64) -> bool {
        reserved > self.last && self.may_be_reserved(reserved)
    }

    fn may_be_reserved(self, number: u64) -> bool {
        number <= self.reserved && number.is_multiple_of(STRIDE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_other_command_gets_a_reserved_number_though_they_overtake_it() {
        let mut numbers = Numbers::after(7);
        let reserved = [numbers.reserve(), numbers.reserve()];
        assert_eq!(numbers.next(), 8);
        while numbers.last <= reserved[1] {
            let expected = reserved.map(|it| it > numbers.last);
            assert_eq!(reserved.map(|it| numbers.is_still_free(it)), expected);
            numbers.last = numbers.next();
            assert!(!reserved.contains(&numbers.last));
        }
        assert!(!numbers.is_still_free(numbers.next()));
    }
}
