//! Decides whose connection is read next, and when.
//!
//! Each payer has a token bucket. While it is in debt its sockets are not read, so TCP makes the
//! senders wait and nothing is lost. Its connections share the bucket by start-time fair queueing:
//! the one that has cost least lately goes first, so a flood on one hardly delays the others.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{AgencyId, Moment, Party, World};
use mio::Token;

use crate::bounds::{self, Share};

/// Whose share some work comes out of. Each poll serves them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Payer {
    /// Work with no rate limit. A client's reading is such, because it asked for all of it. So are
    /// knocks, which were paid for when their connections were accepted.
    Unlimited,
    /// An agency's servers' votes, and their bulk.
    Votes(AgencyId),
    Servers(AgencyId),
    Clients(AgencyId),
    /// Handshakes are paid for apart from links, so that neither can shut out the other.
    ServerHandshakes(AgencyId),
    ClientHandshakes(AgencyId),
    /// Handshakes that began without a valid knock.
    Anonymous,
    /// Accepting connections, before we know who they are from.
    Listener,
}

impl Payer {
    pub fn for_handshake(world: &World, caller: Option<Party>) -> Self {
        match caller {
            Some(Party::Server(id)) => Self::ServerHandshakes(world.edition().server(id).agency),
            Some(Party::Agency(agency)) => Self::ClientHandshakes(agency),
            None => Self::Anonymous,
        }
    }

    pub fn share(self) -> &'static Share {
        match self {
            Self::Unlimited => &bounds::UNLIMITED,
            Self::Votes(_) => &bounds::VOTES,
            Self::Servers(_) => &bounds::SERVERS,
            Self::Clients(_) => &bounds::CLIENTS,
            Self::ServerHandshakes(_) | Self::ClientHandshakes(_) | Self::Anonymous => {
                &bounds::HANDSHAKES
            }
            Self::Listener => &bounds::LISTENER,
        }
    }
}

/// A connection's place in its payer's line: its virtual start time in fair queueing. It grows by
/// what the connection costs, and the lowest goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(u64);

impl Place {
    pub fn after(self, cost: u64) -> Self {
        Self(self.0 + cost)
    }
}

#[derive(Default)]
struct Account {
    /// When the bucket will be full again, in nanoseconds on the steady clock.
    full_at_ns: u64,
    line: BTreeSet<(Place, Token)>,
    /// The place of the last connection served.
    front: Place,
}

impl Account {
    /// The first moment at which the payer is out of debt.
    fn solvent_at(&self, share: &Share) -> Moment {
        Moment(self.full_at_ns.saturating_sub(share.burst * 1_000 / share.per_mille) / 1_000)
    }
}

#[derive(Default)]
pub struct RateLimits(BTreeMap<Payer, Account>);

impl RateLimits {
    pub fn charge(&mut self, payer: Payer, now: Moment, cost: u64) {
        let account = self.0.entry(payer).or_default();
        let refill_ns = cost * 1_000 / payer.share().per_mille;
        account.full_at_ns = account.full_at_ns.max(now.0 * 1_000) + refill_ns;
    }

    pub fn solvent_at(&self, payer: Payer) -> Moment {
        self.0.get(&payer).map_or(Moment(0), |account| account.solvent_at(payer.share()))
    }

    fn balance(&self, payer: Payer, now: Moment) -> u64 {
        let (share, full_at_ns) = (payer.share(), self.0.get(&payer).map_or(0, |it| it.full_at_ns));
        let spent = full_at_ns.saturating_sub(now.0 * 1_000) * share.per_mille / 1_000;
        share.burst.saturating_sub(spent)
    }

    /// Whether the payer has spent most of what it could save up.
    pub fn is_low(&self, payer: Payer, now: Moment) -> bool {
        self.balance(payer, now) < payer.share().burst / 4
    }

    /// What the payer's next turn may cost.
    pub fn turn_limit(&self, payer: Payer, now: Moment) -> u64 {
        self.balance(payer, now).max(bounds::TURN_ON_CREDIT).min(payer.share().turn)
    }

    /// Puts a connection in line. It goes behind those that are due now, so it gains nothing by
    /// having been idle.
    pub fn join(&mut self, payer: Payer, token: Token, place: &mut Place) {
        let account = self.0.entry(payer).or_default();
        *place = account.front.after(1).max(*place);
        account.line.insert((*place, token));
    }

    /// Puts a connection ahead of all that have joined the line in the usual way.
    pub fn join_first(&mut self, payer: Payer, token: Token) {
        let account = self.0.entry(payer).or_default();
        account.line.insert((Place(account.front.0.saturating_sub(1)), token));
    }

    /// Takes the first connection out of the payer's line, unless the payer is in debt.
    pub fn next_turn(&mut self, payer: Payer, now: Moment) -> Option<Token> {
        let account = self.0.get_mut(&payer).filter(|it| it.solvent_at(payer.share()) <= now)?;
        let (place, token) = account.line.pop_first()?;
        account.front = account.front.max(place);
        Some(token)
    }

    /// The payers that have a connection in line.
    pub fn waiting(&self) -> impl Iterator<Item = Payer> {
        self.0.iter().filter(|(_, account)| !account.line.is_empty()).map(|(payer, _)| *payer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAYER: Payer = Payer::Servers(AgencyId(0));
    const START: Moment = Moment(1_000_000_000);

    /// Serves connections that always have more to read for a second, and returns what each cost.
    fn spend(costs: &[u64]) -> Vec<u64> {
        let mut limits = RateLimits::default();
        let (mut places, mut spent) = (vec![Place::default(); costs.len()], vec![0; costs.len()]);
        (0..costs.len()).for_each(|n| limits.join(PAYER, Token(n), &mut places[n]));
        for now in (0..=1_000).map(|ms| Moment(START.0 + ms * 1_000)) {
            while let Some(Token(n)) = limits.next_turn(PAYER, now) {
                limits.charge(PAYER, now, costs[n]);
                (spent[n], places[n]) = (spent[n] + costs[n], places[n].after(costs[n]));
                limits.join(PAYER, Token(n), &mut places[n]);
            }
        }
        spent
    }

    #[test]
    fn a_payer_gets_its_burst_and_its_rate_and_its_connections_get_equal_parts() {
        let allowed = bounds::SERVERS.burst + bounds::SERVERS.per_mille * 1_000_000;
        for spent in spend(&[1_000, 30_000, 200_000]) {
            assert!(spent.abs_diff(allowed / 3) <= 200_000, "{spent} of {allowed}");
        }
    }

    /// The steady clock begins with the process.
    #[test]
    fn a_payer_has_its_whole_burst_just_after_the_start() {
        let (mut limits, now) = (RateLimits::default(), Moment(1_000));
        limits.charge(Payer::Listener, now, bounds::LISTENER.burst / 2);
        assert!(!limits.is_low(Payer::Listener, now));
        limits.charge(Payer::Listener, now, bounds::LISTENER.burst / 3);
        assert!(limits.is_low(Payer::Listener, now));
    }

    /// Charges of any size at any time, from the first microsecond on, against a plain bucket.
    #[test]
    fn a_payers_balance_is_that_of_a_bucket_that_began_full() {
        let (payer, share) = (Payer::Listener, &bounds::LISTENER);
        for dice in baton_protocol::testing::noise(100 * 200).chunks(200) {
            let (mut limits, mut now, mut spent) = (RateLimits::default(), Moment(0), 0_u64);
            for [wait, size] in dice.as_chunks().0.iter().map(|it| it.map(u64::from)) {
                let (wait_us, cost) = (wait * wait, size * size / 1_000 * bounds::price::ACCEPT);
                now = Moment(now.0 + wait_us);
                spent = spent.saturating_sub(wait_us * share.per_mille) + cost;
                limits.charge(payer, now, cost);
                let balance = share.burst.saturating_sub(spent);
                assert!(limits.balance(payer, now).abs_diff(balance) < 100, "at {now:?}");
            }
        }
    }

    #[test]
    fn one_payers_debt_is_not_anothers() {
        let mut limits = RateLimits::default();
        limits.charge(PAYER, START, 2 * bounds::SERVERS.burst);
        for payer in [PAYER, Payer::Servers(AgencyId(1)), Payer::Clients(AgencyId(0))] {
            limits.join(payer, Token(7), &mut Place::default());
            assert_eq!(limits.next_turn(payer, START).is_some(), payer != PAYER);
        }
    }

    #[test]
    fn a_quiet_connection_goes_ahead_of_a_costly_one_but_saves_nothing_up() {
        let mut limits = RateLimits::default();
        limits.join(PAYER, Token(0), &mut Place(500));
        assert_eq!(limits.next_turn(PAYER, START), Some(Token(0)));
        limits.join(PAYER, Token(0), &mut Place(900));
        let mut quiet = Place::default();
        limits.join(PAYER, Token(1), &mut quiet);
        assert_eq!((limits.next_turn(PAYER, START), quiet), (Some(Token(1)), Place(501)));
    }
}
