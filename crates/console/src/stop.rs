//! The ways in which a process is asked to stop.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

/// Calls `stop` at the first SIGTERM or SIGINT. A second one ends the process there and then.
pub fn on_signal(stop: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    let listen = move || {
        let mut signals = signals.forever();
        signals.next();
        stop();
        signals.try_for_each(emulate_default_handler)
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
