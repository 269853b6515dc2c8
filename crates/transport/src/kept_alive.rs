//! An endpoint whose links stay up while its owner is too busy to poll it.
//!
//! Silence should mean that a process or its network is gone. If it also meant "busy", a server that
//! is short of CPU would lose all that is queued on its links, and pay for new handshakes too.

use std::{
    io,
    sync::{Mutex, MutexGuard, mpsc},
    thread,
};

use baton_protocol::{Class, FullLinks, Link, Outlet};

use crate::{Endpoint, bounds, clock::steady};

/// It locks the endpoint for each call, so that a second thread can send keepalives in between.
pub struct KeptAlive<'a>(&'a Mutex<Endpoint>);

impl KeptAlive<'_> {
    /// Lends the endpoint to `work`, and closes it afterwards.
    pub fn during<T>(endpoint: Endpoint, work: impl FnOnce(&mut KeptAlive) -> T) -> io::Result<T> {
        let endpoint = &Mutex::new(endpoint);
        thread::scope(|scope| {
            let (_working, ended) = mpsc::channel::<()>();
            thread::Builder::new().name("keepalive".into()).spawn_scoped(scope, move || {
                while ended.recv_timeout(bounds::BUSY) == Err(mpsc::RecvTimeoutError::Timeout) {
                    KeptAlive(endpoint).lock().keep_alive_if_unpolled(steady());
                }
            })?;
            Ok(work(&mut KeptAlive(endpoint)))
        })
    }

    /// The second thread sends nothing while this is held.
    pub fn lock(&self) -> MutexGuard<'_, Endpoint> {
        self.0.lock().expect("the endpoint has not panicked")
    }
}

#[deny(clippy::missing_trait_methods, reason = "a default would hide the endpoint's own method")]
impl Outlet for KeptAlive<'_> {
    fn write_now(&mut self) {
        self.lock().write_now();
    }

    fn send(&mut self, to: Link, frame: &[u8]) {
        self.lock().send(to, frame);
    }

    fn send_heavy(&mut self, to: Link, frame: &[u8]) {
        self.lock().send_heavy(to, frame);
    }

    fn backlog(&self, to: Link) -> usize {
        self.lock().backlog(to)
    }

    fn heavy_backlog(&self, to: Link) -> usize {
        self.lock().heavy_backlog(to)
    }

    fn ordinary_backlog(&self, to: Link) -> usize {
        self.lock().ordinary_backlog(to)
    }

    fn pause(&mut self, from: Link, class: Class) {
        self.lock().pause(from, class);
    }

    fn close(&mut self, link: Link) {
        self.lock().close(link);
    }

    fn note_download(&mut self, to: Link) {
        self.lock().note_download(to);
    }

    fn full_links(&self) -> FullLinks {
        self.lock().full_links()
    }

    fn carries_packed(&self, to: Link) -> bool {
        self.lock().carries_packed(to)
    }
}
