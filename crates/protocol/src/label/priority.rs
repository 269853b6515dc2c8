//! Which entities a feed or a view keeps, when it must leave some out.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use super::LabelError;

/// These are words, since priority 1 is the highest in triage and the lowest in many programs.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
    Critical,
}

impl Priority {
    pub const ALL: [Self; 4] = [Self::Low, Self::Normal, Self::High, Self::Critical];

    pub fn word(self) -> &'static str {
        match self {
            Self::Low => "low",
            Self::Normal => "normal",
            Self::High => "high",
            Self::Critical => "critical",
        }
    }
}

impl FromStr for Priority {
    type Err = LabelError;
    fn from_str(text: &str) -> Result<Self, LabelError> {
        let is_it = |it: &Self| it.word().eq_ignore_ascii_case(text.trim());
        Self::ALL.into_iter().find(is_it).ok_or(LabelError::NoSuchPriority)
    }
}
