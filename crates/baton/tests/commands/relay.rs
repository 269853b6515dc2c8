//! A way from one port to another that a test can cut, while the processes at both ends run on.

use std::{
    io,
    net::{Shutdown, TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

/// The ends of its connections, or `None` once it is cut.
pub struct Relay(Arc<Mutex<Option<Vec<TcpStream>>>>);

impl Relay {
    pub fn new(from: u16, to: u16) -> Self {
        let listener = TcpListener::bind(("127.0.0.1", from)).unwrap();
        let relay = Self(Arc::new(Mutex::new(Some(Vec::new()))));
        let open = relay.0.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(("127.0.0.1", to)) else { continue };
                let Some(open) = &mut *open.lock().unwrap() else { return };
                for ends in [[&near, &far], [&far, &near]] {
                    let [mut from, mut to] = ends.map(|end| end.try_clone().unwrap());
                    to.set_nodelay(true).unwrap();
                    thread::spawn(move || {
                        _ = io::copy(&mut from, &mut to);
                        _ = to.shutdown(Shutdown::Both);
                    });
                }
                open.extend([near, far]);
            }
        });
        relay
    }

    pub fn cut(&self) {
        let open = self.0.lock().unwrap().take();
        open.into_iter().flatten().for_each(|end| _ = end.shutdown(Shutdown::Both));
    }
}
