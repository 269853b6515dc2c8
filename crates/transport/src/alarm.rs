//! Ends a wait on the sockets at a given moment.

#[cfg(not(target_os = "linux"))]
pub use timeout::Alarm;
#[cfg(target_os = "linux")]
pub use timer::Alarm;

/// On Linux the alarm is a timer, because `epoll` rounds its timeout up to a millisecond and every
/// tick would pay for that.
#[cfg(target_os = "linux")]
mod timer {
    use std::{
        io,
        os::fd::{AsRawFd, OwnedFd},
        time::Duration,
    };

    use baton_protocol::Moment;
    use mio::{Interest, Registry, Token, unix::SourceFd};
    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };

    pub struct Alarm {
        timer: OwnedFd,
        set_for: Moment,
    }

    impl Alarm {
        pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
            let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
            registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
            Ok(Self { timer, set_for: Moment::NEVER })
        }

        /// The timeout with which a wait that starts `now` ends at the later moment `until`.
        pub fn timeout(&mut self, now: Moment, until: Moment) -> Option<Duration> {
            // Setting the timer also clears it, so it is never read.
            if self.set_for != until {
                let once = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: (until - now).try_into().expect("no wait is longer than a sweep"),
                };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                    .expect("the timer and its time are valid");
                self.set_for = until;
            }
            None
        }
    }
}

/// Elsewhere a plain timeout will do, because `kqueue` takes it in nanoseconds.
#[cfg(not(target_os = "linux"))]
mod timeout {
    use std::{io, time::Duration};

    use baton_protocol::Moment;
    use mio::{Registry, Token};

    pub struct Alarm;

    impl Alarm {
        pub fn new(_: &Registry, _: Token) -> io::Result<Self> {
            Ok(Self)
        }

        pub fn timeout(&mut self, now: Moment, until: Moment) -> Option<Duration> {
            Some(until - now)
        }
    }
}
