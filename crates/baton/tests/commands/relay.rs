//! A way from one port to another that a test can cut, while the processes at both ends run on.

use std::{
    io::{self, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

pub struct Relay {
    /// The ends of its connections, or `None` once it is cut.
    open: Arc<Mutex<Option<Vec<TcpStream>>>>,
    is_mute: Arc<AtomicBool>,
}

/// An end that is given nothing once its relay is mute.
struct Outflow(TcpStream, Arc<AtomicBool>);

impl Write for Outflow {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.1.load(Ordering::Relaxed) { Ok(bytes.len()) } else { self.0.write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl Relay {
    pub fn new(from: u16, to: u16) -> Self {
        Self::after_failures(0, from, to)
    }

    /// It hangs up on so many connections before it passes any on.
    pub fn after_failures(failures: usize, from: u16, to: u16) -> Self {
        let listener = TcpListener::bind(("127.0.0.1", from)).unwrap();
        let relay = Self { open: Arc::new(Mutex::new(Some(Vec::new()))), is_mute: Arc::default() };
        let (open, is_mute) = (relay.open.clone(), relay.is_mute.clone());
        thread::spawn(move || {
            for near in listener.incoming().flatten().skip(failures) {
                let Ok(far) = TcpStream::connect(("127.0.0.1", to)) else { continue };
                let Some(open) = &mut *open.lock().unwrap() else { return };
                for ends in [[&near, &far], [&far, &near]] {
                    let [mut from, to] = ends.map(|end| end.try_clone().unwrap());
                    to.set_nodelay(true).unwrap();
                    let mut to = Outflow(to, is_mute.clone());
                    thread::spawn(move || {
                        _ = io::copy(&mut from, &mut to);
                        _ = to.0.shutdown(Shutdown::Both);
                    });
                }
                open.extend([near, far]);
            }
        });
        relay
    }

    /// Drops all traffic and leaves the connections open, as a broken network does.
    pub fn mute(&self) {
        self.is_mute.store(true, Ordering::Relaxed);
    }

    pub fn cut(&self) {
        let open = self.open.lock().unwrap().take();
        open.into_iter().flatten().for_each(|end| _ = end.shutdown(Shutdown::Both));
    }
}
