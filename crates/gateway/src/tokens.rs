//! The three shared tokens, what each allows, and the files in which they are kept.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::{
    StartError,
    api::{self, command::Order},
    error::{Code, Result},
    private_file,
};

const TOKEN_CHARACTERS_MIN: usize = 16;
/// With letters and digits, these are what a bearer token may contain (RFC 6750).
const TOKEN_PUNCTUATION: &str = "-._~+/=";

/// What a token allows. Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reading the world, its status and the gateway's metrics.
    View,
    /// Commanding the agency's entities.
    Command,
    /// Changing the exercise for every agency, as by closing a region.
    Control,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::View, Self::Command, Self::Control];

    pub fn name(self) -> &'static str {
        match self {
            Self::View => "view",
            Self::Command => "command",
            Self::Control => "control",
        }
    }

    /// Where this role's token is kept in a folder of tokens.
    pub fn file_in(self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.token", self.name()))
    }

    /// The role that a command needs. The match has no catch-all, so a new kind of command does not
    /// compile until it has a role.
    pub(crate) fn needed_for(command: &api::Command) -> Self {
        match command.order {
            Some(Order::Close(_)) => Self::Control,
            Some(
                Order::Spawn(_)
                | Order::Drive(_)
                | Order::Steer(_)
                | Order::Set(_)
                | Order::Label(_)
                | Order::Retire(_)
                | Order::Board(_)
                | Order::Alight(_)
                | Order::Invite(_)
                | Order::SetDown(_)
                | Order::Offer(_)
                | Order::Accept(_)
                | Order::Recall(_),
            )
            | None => Self::Command,
        }
    }

    pub(crate) fn require(self, needed: Self) -> Result<()> {
        if self >= needed {
            return Ok(());
        }
        let (given, needed) = (self.name(), needed.name());
        Err(Code::Forbidden
            .because(format!("this needs the {needed} token, not the {given} token")))
    }
}

/// One token for each role. It has no `Debug`, so that it cannot end up in a log.
#[derive(Clone)]
pub struct Tokens([String; 3]);

impl Tokens {
    /// In the order of [`Role::ALL`].
    pub fn new(tokens: [String; 3]) -> Result<Self, StartError> {
        let is_allowed = |c: char| c.is_ascii_alphanumeric() || TOKEN_PUNCTUATION.contains(c);
        for (n, (token, role)) in tokens.iter().zip(Role::ALL).enumerate() {
            let problem = if token.len() < TOKEN_CHARACTERS_MIN {
                format!("must have at least {TOKEN_CHARACTERS_MIN} characters")
            } else if !token.chars().all(is_allowed) {
                format!("may contain only letters, digits and {TOKEN_PUNCTUATION}")
            } else if tokens[..n].contains(token) {
                "must differ from the others".to_owned()
            } else {
                continue;
            };
            return Err(StartError::BadToken { role: role.name(), problem });
        }
        Ok(Self(tokens))
    }

    /// Reads a folder's tokens, and generates any that is missing. Each has a file of its own, so
    /// that a tool can be given one without the others.
    pub fn load_or_create(folder: &Path) -> Result<Self, StartError> {
        let [view, command, control] = Role::ALL.map(|role| {
            let generate = || Ok(hex::encode(rand::random::<[u8; 24]>()) + "\n");
            private_file::read_or_create(&role.file_in(folder), generate)
                .map(|text| text.trim().to_owned())
        });
        Self::new([view?, command?, control?])
    }

    pub fn get(&self, role: Role) -> &str {
        &self.0[role as usize]
    }

    /// The role of an offered token. It compares hashes, in constant time, so the time taken says
    /// nothing about a token.
    pub(crate) fn role_of(&self, offered: &[u8]) -> Option<Role> {
        let offered = blake3::hash(offered);
        Role::ALL.into_iter().find(|role| blake3::hash(self.get(*role).as_bytes()) == offered)
    }
}

#[cfg(test)]
mod tests;
