//! The value of `baton-since`: a moment of one run of a gateway. Whoever shows it was alive after that moment.

use std::time::{Duration, Instant};

use baton_client::{Client, Heard};
use baton_protocol::Tick;

use crate::error::{Code, Error, Result};

pub const SINCE_HEADER: &str = "baton-since";

#[derive(Clone, Copy)]
pub struct Since {
    pub heard: Heard,
    /// Rows with no tick are from this moment, and from no tick before `earliest_date`. Had they the date
    /// of their arrival, a dead caller's would outrank those that were made after it.
    pub at: Instant,
    pub earliest_date: Tick,
}

/// Writes and reads the moments of one run.
pub struct Moments {
    run: u64,
    began: Instant,
}

impl Default for Moments {
    fn default() -> Self {
        Self { run: rand::random(), began: Instant::now() }
    }
}

impl Moments {
    pub fn now(&self, client: &Client) -> String {
        let (Heard(heard), Tick(earliest)) = (client.heard(), client.earliest_date());
        format!("{:x}.{heard:x}.{:x}.{earliest:x}", self.run, self.began.elapsed().as_micros())
    }

    pub fn read(&self, text: &str) -> Result<Since> {
        let problem =
            || Error::invalid(format!("{SINCE_HEADER}: give that of an answer, as it is"));
        let numbers: Option<Vec<_>> =
            text.split('.').map(|it| u64::from_str_radix(it, 16).ok()).collect();
        let Some(&[run, heard, micros, earliest]) = numbers.as_deref() else {
            return Err(problem());
        };
        if run != self.run {
            let problem =
                format!("{SINCE_HEADER}: it is of another run of a gateway, so get a new one");
            return Err(Code::Unavailable.because(problem));
        }
        let age = Some(Duration::from_micros(micros)).filter(|it| *it <= self.began.elapsed());
        let earliest_date = Tick(earliest.try_into().map_err(|_| problem())?);
        Ok(Since { heard: Heard(heard), at: self.began + age.ok_or_else(problem)?, earliest_date })
    }
}
