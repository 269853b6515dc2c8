//! An honest leader whose blocks are all a little late.

use std::time::Duration;

use baton_group::{Envelope, Message, Path};
use baton_protocol::{Charter, Limits, Moment, ServerId, testing::Fixture};

use crate::{
    meddler::{meddle, open},
    net::{Net, TICK},
};

/// The blocks reach one mate so late, and another mate is down. Each has about two ticks.
fn is_deposed(checkpoint_ticks: u32, late_ms: u64) -> bool {
    let adjust = |charter: &mut Charter| {
        charter.limits = Limits { checkpoint_ticks, checkpoint_delay_ticks: 1, ..charter.limits };
    };
    let mut net = Net::new(Fixture::with(1, 1, 1, |_, _| Vec::new(), adjust), 70);
    net.run(40 * TICK);
    net.testnet.machines[3].paused_until = Moment::NEVER;
    net.run(40 * TICK);
    let says = move |_, to, envelope: &Envelope| {
        let is_late = to == ServerId(1) && matches!(envelope.message, Message::Outline(_));
        Some(Duration::from_millis(if is_late { late_ms } else { 0 }))
    };
    meddle(&mut net, 0, open(), Box::new(says));
    net.run(100 * TICK);
    net.took(1, Path::LeaderChanged) > 0
}

/// No block is proposed ahead of one whose checkpoint it must vouch for, so the leader cannot make up for a lateness.
#[test]
fn no_honest_leader_is_deposed_for_being_a_little_late_with_every_block() {
    for late_ms in 10..=15 {
        assert!(!is_deposed(1_200, late_ms), "{late_ms} ms is more than the allowance");
        assert!(!is_deposed(2, late_ms), "it is deposed for {late_ms} ms");
    }
}
