//! The ways in which a process is asked to stop.

use std::{
    io::{self, IsTerminal},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use signal_hook::{
    consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2},
    iterator::Signals,
    low_level::emulate_default_handler,
};

/// Calls `stop` at the first SIGTERM or SIGINT, or when its terminal hangs up. A second signal to stop
/// ends the process there and then.
///
/// Hooks that rotate logs or renew certificates send SIGHUP, SIGUSR1 or SIGUSR2. Those are ignored, since
/// systemd would not start a service again that SIGHUP has killed.
pub fn on_signal(stop: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP, SIGUSR1, SIGUSR2])?;
    let had_terminal = io::stderr().is_terminal();
    let is_request = |signal: &i32| [SIGTERM, SIGINT].contains(signal);
    let has_hung_up = move || had_terminal && !io::stderr().is_terminal();
    let listen = move || {
        let mut signals = signals.forever();
        signals.find(|signal| is_request(signal) || has_hung_up());
        stop();
        signals.filter(is_request).try_for_each(emulate_default_handler)
    };
    thread::Builder::new().name("signals".into()).spawn(listen).map(drop)
}

/// A flag that is set at the first SIGTERM or SIGINT, as by [`on_signal`].
pub fn flag() -> io::Result<Arc<AtomicBool>> {
    let stopping = Arc::new(AtomicBool::new(false));
    let flag = stopping.clone();
    on_signal(move || flag.store(true, Ordering::Relaxed))?;
    Ok(stopping)
}

/// Calls `stop` when standard input ends. If that is a pipe from the parent, it ends however the
/// parent does, even by SIGKILL.
pub fn on_end_of_input(stop: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let listen = move || {
        _ = io::copy(&mut io::stdin(), &mut io::sink());
        stop();
    };
    thread::Builder::new().name("parent".into()).spawn(listen).map(drop)
}
