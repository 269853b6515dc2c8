//! Holds clients' commands for a tick that is still far off, such as a client with a fast clock
//! sends. They wait here unverified. When their time comes they are checked and charged as if they
//! had just arrived.

use std::collections::BTreeMap;

use baton_protocol::*;

use crate::tuning::POSTDATED_MEMPOOLS;

pub(super) struct Postdated {
    bytes_max: usize,
    /// Ordered by when they may enter the mempool, and then by arrival.
    waiting: BTreeMap<(Moment, u64), (AgencyId, SignedCommands)>,
    arrivals: u64,
    bytes: BTreeMap<AgencyId, usize>,
}

/// The memory that the commands take. The seal counts too, because it is unchecked and may be of
/// any length.
fn bytes_of(signed: &SignedCommands) -> usize {
    signed.footprint() + encoded_len(&signed.seal)
}

impl Postdated {
    pub fn new(limits: &Limits) -> Self {
        let (waiting, arrivals, bytes) = Default::default();
        Self {
            bytes_max: POSTDATED_MEMPOOLS * limits.mempool_bytes as usize,
            waiting,
            arrivals,
            bytes,
        }
    }

    pub fn keep(&mut self, until: Moment, sender: AgencyId, signed: SignedCommands) {
        let bytes = self.bytes.entry(sender).or_default();
        if *bytes < self.bytes_max {
            *bytes += bytes_of(&signed);
            self.arrivals += 1;
            self.waiting.insert((until, self.arrivals), (sender, signed));
        }
    }

    /// Makes all the commands due, so that their times are worked out again from a new schedule.
    pub fn release(&mut self) {
        let waiting = std::mem::take(&mut self.waiting).into_iter();
        self.waiting = waiting.map(|((_, arrival), it)| ((Moment(0), arrival), it)).collect();
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes.values().sum()
    }

    pub fn longest_list(&self, agency: AgencyId) -> Option<usize> {
        let own = self.waiting.values().filter(|(sender, _)| *sender == agency);
        own.map(|(_, signed)| bytes_of(signed)).max()
    }

    pub fn next_due(&self) -> Moment {
        self.waiting.first_key_value().map_or(Moment::NEVER, |((at, _), _)| *at)
    }

    pub fn take_due(&mut self, now: Moment) -> Option<(AgencyId, SignedCommands)> {
        let (sender, signed) = self.waiting.first_entry().filter(|it| it.key().0 <= now)?.remove();
        *self.bytes.entry(sender).or_default() -= bytes_of(&signed);
        Some((sender, signed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_seal_counts_against_its_senders_room_until_its_commands_are_taken() {
        let (region, agency, tick) = (RegionId(0), AgencyId(0), Tick(1));
        let commands = Commands { region, agency, client: ClientId(0), tick, list: Vec::new() };
        let path = vec![Hash::ZERO; 100];
        let seal = Seal { sequence: 1, signature: Signature([0; 64]), path };
        let signed = SignedCommands { commands: Hashed::new(commands), seal };
        let mut postdated = Postdated::new(&Limits::default());
        (1..=3).for_each(|at| postdated.keep(Moment(at), agency, signed.clone()));
        let each = postdated.held_bytes() / 3;
        assert!(each > signed.footprint() + 3_200);
        assert!(postdated.take_due(Moment(1)).is_some() && postdated.take_due(Moment(1)).is_none());
        assert_eq!(postdated.held_bytes(), 2 * each);
    }
}
