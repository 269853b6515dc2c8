//! The name by which a caller asks what has become of a command.

use std::{fmt, str::FromStr};

use baton_protocol::{AgencyId, ClientId, CommandId};

use crate::error::Error;

/// It holds the gateway's client id, which is drawn at each start. So no other run mistakes it for one of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    client: ClientId,
    number: u64,
}

impl Ticket {
    pub(crate) fn of(CommandId { client, number, .. }: CommandId) -> Self {
        Self { client, number }
    }

    pub(crate) fn command_of(self, agency: AgencyId) -> CommandId {
        CommandId { agency, client: self.client, number: self.number }
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}-{}", self.client.0, self.number)
    }
}

impl FromStr for Ticket {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = |(client, number): (&str, &str)| {
            let client = ClientId(u64::from_str_radix(client, 16).ok()?);
            Some(Self { client, number: number.parse().ok()? })
        };
        let problem = || Error::invalid("ticket: give it as it came with the outcome `unknown`");
        text.split_once('-').and_then(parse).ok_or_else(problem)
    }
}
