//! The machine's clocks, as values.

use std::{
    sync::LazyLock,
    time::{Instant, SystemTime, UNIX_EPOCH},
};

use baton_protocol::{Moment, Now};

pub fn now() -> Now {
    let unix_us = match SystemTime::now().duration_since(UNIX_EPOCH) {
        Ok(since) => since.as_micros() as i64,
        Err(before) => -(before.duration().as_micros() as i64),
    };
    Now { steady: steady(), unix_us }
}

pub(crate) fn steady() -> Moment {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment(0) + START.elapsed()
}
