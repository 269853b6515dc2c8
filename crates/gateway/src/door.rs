//! Connections on which no token has been shown. There are only so many, and the oldest goes first.

use std::{
    collections::VecDeque,
    future::{Ready, ready},
    io,
    net::{self, Shutdown},
    os::fd::AsFd,
    sync::{Arc, Mutex, Weak},
};

use axum_server::accept::Accept;
use tokio::net::TcpStream;
use tower_http::add_extension::AddExtension;

const STRANGERS_MAX: usize = 256;

/// One connection. Until it has shown a token, this holds a second handle by which to close it.
pub struct Visitor(Mutex<Option<net::TcpStream>>);

impl Visitor {
    /// Returns the handle, if it was a stranger.
    pub fn cease_to_be_a_stranger(&self) -> Option<net::TcpStream> {
        self.0.lock().expect("nothing panics with it").take()
    }

    fn is_stranger(&self) -> bool {
        self.0.lock().expect("nothing panics with it").is_some()
    }
}

#[derive(Clone, Default)]
pub struct Door(Arc<Mutex<VecDeque<Weak<Visitor>>>>);

impl Door {
    fn admit(&self, stream: &TcpStream) -> io::Result<Arc<Visitor>> {
        let mut strangers = self.0.lock().expect("nothing panics with it");
        strangers.retain(|it| it.upgrade().is_some_and(|it| it.is_stranger()));
        if strangers.len() >= STRANGERS_MAX
            && let Some(oldest) = strangers.pop_front().and_then(|it| it.upgrade())
            && let Some(socket) = oldest.cease_to_be_a_stranger()
        {
            _ = socket.shutdown(Shutdown::Both);
        }
        stream.set_nodelay(true)?;
        let handle = stream.as_fd().try_clone_to_owned()?.into();
        let visitor = Arc::new(Visitor(Mutex::new(Some(handle))));
        strangers.push_back(Arc::downgrade(&visitor));
        Ok(visitor)
    }
}

impl<S> Accept<TcpStream, S> for Door {
    type Stream = TcpStream;
    type Service = AddExtension<S, Arc<Visitor>>;
    type Future = Ready<io::Result<(TcpStream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        ready(self.admit(&stream).map(|visitor| (stream, AddExtension::new(service, visitor))))
    }
}
