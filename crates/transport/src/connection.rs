//! One TCP connection, from its handshake until it closes.

use std::{
    io::{self, BufRead, ErrorKind, Read, Write},
    net::SocketAddr,
};

use baton_protocol::{Link, LinkEvent, ServerId};
use mio::{event::Event, net::TcpStream};
use rustls::{AlertDescription, Error::AlertReceived};

use crate::{
    bounds::{self, Allowance},
    frames::{Inbox, Outbox, Oversize},
    tls::WRONG_KEY,
};

/// How much is encrypted ahead of the socket: no more than rustls hands to one `writev`.
const ENCRYPT_BYTES_MAX: usize = 1_000 << 10;

/// Why a connection ended, in words for the log.
#[derive(Debug, thiserror::Error)]
pub enum Ending {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("{}", plainly(.0))]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Oversize(#[from] Oversize),
    #[error("the other end closed it")]
    Closed,
    #[error("it fell silent")]
    Silent,
    #[error("the handshake took too long")]
    SlowHandshake,
    #[error("too many connections are open")]
    Crowded,
    #[error("its agency's connections hold too much memory")]
    Hoarding,
    #[error("a newer connection replaced it")]
    Replaced,
}

fn plainly(error: &rustls::Error) -> String {
    match error {
        rustls::Error::NoApplicationProtocol
        | AlertReceived(AlertDescription::NoApplicationProtocol) => {
            "it belongs to another world: compare the ids of the two world files".into()
        }
        AlertReceived(AlertDescription::AccessDenied) => "it does not accept our key".into(),
        error if *error == WRONG_KEY => "its key is not the one in the world file".into(),
        error => format!("it does not speak our TLS ({error})"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// It dialled us, and has yet to prove a key.
    Stranger,
    /// We dialled this server. TLS 1.3 does not tell a client that its key was accepted, so the
    /// link is not up until the server has sent something.
    Dialled {
        server: ServerId,
        patience_sweeps: u32,
    },
    Up(Link),
}

pub struct Connection {
    pub socket: TcpStream,
    pub address: SocketAddr,
    pub session: rustls::Connection,
    pub phase: Phase,
    /// Whether the endpoint has it in line to be read, and to be written.
    pub in_read_line: bool,
    pub in_write_line: bool,
    inbox: Inbox,
    outbox: Outbox,
    /// About how much is encrypted and not yet taken by the socket.
    unsent: usize,
    /// Readiness is reported only when it changes, so it is remembered.
    readable: bool,
    writable: bool,
    hung_up: bool,
    read_since_sweep: usize,
    frames_since_sweep: usize,
    idle_sweeps: u32,
    /// Since we heard from it; or, until it is up, since it began.
    silent_sweeps: u32,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        mut session: rustls::Connection,
        phase: Phase,
    ) -> Self {
        session.set_buffer_limit(None);
        Self {
            socket,
            address,
            session,
            phase,
            in_read_line: false,
            in_write_line: false,
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            unsent: 0,
            readable: false,
            writable: false,
            hung_up: false,
            read_since_sweep: 0,
            frames_since_sweep: 0,
            idle_sweeps: 0,
            silent_sweeps: 0,
        }
    }

    pub fn is_server(&self) -> bool {
        matches!(self.phase, Phase::Up(Link::Server(_)) | Phase::Dialled { .. })
    }

    fn allowance(&self) -> &'static Allowance {
        match self.phase {
            Phase::Stranger => &bounds::STRANGER,
            Phase::Up(Link::Client { .. }) => &bounds::CLIENT,
            Phase::Up(Link::Server(_)) | Phase::Dialled { .. } => &bounds::SERVER,
        }
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub fn wants_read(&self) -> bool {
        self.readable
            && self.read_since_sweep < self.allowance().sweep_bytes
            && self.frames_since_sweep < bounds::SWEEP_FRAMES
    }

    pub fn wants_write(&self) -> bool {
        self.writable && (self.outbox.len() > 0 || self.session.wants_write())
    }

    /// One read from the socket, of at most one poll's allowance.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> Result<&'a [u8], Ending> {
        let room = &mut scratch[..self.allowance().poll_bytes];
        let count = match self.socket.read(room) {
            Ok(0) => return Err(Ending::Closed),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, and asking again would only cost a system call;
        // unless the end of the stream came with it, for no second event will tell of that.
        self.readable = count == room.len() || (self.hung_up && count > 0);
        self.read_since_sweep += count;
        Ok(&room[..count])
    }

    /// Decrypts the first few kilobytes of `wire`, and says whether there is anything to deliver.
    pub fn decrypt(&mut self, wire: &mut &[u8]) -> Result<bool, Ending> {
        self.session.read_tls(wire)?;
        let state = self.session.process_new_packets().inspect_err(|_| {
            // The alert tells the other end's operator what is wrong, if it gets there.
            _ = self.session.write_tls(&mut self.socket);
        })?;
        if state.peer_has_closed() {
            return Err(Ending::Closed);
        }
        Ok(state.plaintext_bytes_to_read() > 0)
    }

    pub fn deliver(&mut self, link: Link, events: &mut Vec<LinkEvent>) -> Result<(), Ending> {
        let limit = self.allowance().frame_bytes;
        let mut reader = self.session.reader();
        while let Ok(bytes @ [_, ..]) = reader.fill_buf() {
            self.inbox.take_in(bytes, limit, |frame| {
                self.frames_since_sweep += 1;
                events.push(LinkEvent::Frame(link, frame));
            })?;
            let count = bytes.len();
            reader.consume(count);
        }
        Ok(())
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.unsent
    }

    pub fn bytes_held(&self) -> usize {
        self.backlog() + self.inbox.capacity()
    }

    /// Drops the frame if the queue is full.
    pub fn queue(&mut self, frame: &[u8]) {
        if self.backlog() < self.allowance().queue_bytes {
            self.outbox.push(frame);
            self.idle_sweeps = 0;
        }
    }

    /// The first heartbeat tells whoever dialled that its key was accepted.
    pub fn come_up(&mut self, link: Link) {
        self.phase = Phase::Up(link);
        self.silent_sweeps = 0;
        self.queue_heartbeat();
    }

    fn queue_heartbeat(&mut self) {
        if self.backlog() == 0 {
            self.outbox.push_heartbeat();
        }
        self.idle_sweeps = 0;
    }

    /// Writes until all is sent or the socket is full.
    pub fn write(&mut self) -> Result<(), Ending> {
        while self.wants_write() {
            if !self.session.wants_write() {
                let frames = self.outbox.front(ENCRYPT_BYTES_MAX);
                self.unsent = self.session.writer().write_vectored(&frames)?;
                self.outbox.advance(self.unsent);
            }
            match self.session.write_tls(&mut self.socket) {
                Ok(0) => return Err(Ending::Closed),
                Ok(count) => self.unsent = self.unsent.saturating_sub(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    pub fn sweep(&mut self) -> Result<(), Ending> {
        let heard = std::mem::take(&mut self.read_since_sweep) > 0 || self.readable;
        self.frames_since_sweep = 0;
        self.silent_sweeps += 1;
        let (patience, ending) = match self.phase {
            Phase::Stranger => (bounds::HANDSHAKE_SWEEPS_MAX, Ending::SlowHandshake),
            // With no answer even from TCP, a fresh attempt beats the kernel's back-off.
            Phase::Dialled { patience_sweeps, .. } if !self.writable => {
                (patience_sweeps.min(bounds::SILENT_SWEEPS), Ending::SlowHandshake)
            }
            Phase::Dialled { patience_sweeps, .. } => (patience_sweeps, Ending::SlowHandshake),
            Phase::Up(_) => {
                self.tend(heard);
                (bounds::SILENT_SWEEPS, Ending::Silent)
            }
        };
        if self.silent_sweeps < patience { Ok(()) } else { Err(ending) }
    }

    fn tend(&mut self, heard: bool) {
        if heard {
            self.silent_sweeps = 0;
        }
        self.idle_sweeps += 1;
        if self.idle_sweeps >= bounds::IDLE_SWEEPS {
            self.queue_heartbeat();
        }
        self.outbox.trim();
    }
}
