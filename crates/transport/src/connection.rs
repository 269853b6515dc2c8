//! One TCP connection, from its handshake until it closes.

use std::{
    io::{self, BufRead, ErrorKind, Read, Write},
    net::SocketAddr,
};

use baton_protocol::{
    AnotherFormat, BULK_ROOM_BYTES, Class, Format, Link, LinkEvent, Moment, Party, ServerId,
};
use mio::{event::Event, net::TcpStream};
use rustls::{AlertDescription, Error::AlertReceived};

use crate::{
    bounds,
    delay::Stamp,
    format,
    frames::{Inbox, KEEPALIVE, Outbox, Oversize},
    knock::{Knock, begins_a_knock},
    liveness::{Due, Limits, Liveness},
    rate_limit::{Payer, Place},
    records::Records,
    socket::read_timed,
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
    AnotherFormat(AnotherFormat),
    #[error(transparent)]
    Oversize(#[from] Oversize),
    #[error("the other end closed it")]
    Closed,
    #[error("it fell silent")]
    Silent,
    #[error("its machine does not answer")]
    Unreachable,
    #[error("the handshake took too long")]
    SlowHandshake,
    #[error("too many connections are open")]
    Crowded,
    #[error("its agency's connections hold too much memory")]
    Hoarding,
    #[error("it does not read what it is sent")]
    NotReading,
    #[error("we had a frame of {0} bytes for it, which it would refuse")]
    TooLongToSend(usize),
    #[error("it sent votes or bulk on the connection for the other")]
    WrongClass,
    #[error("it is a connection for bulk that no link is waiting for")]
    Unexpected,
    #[error("we hung up")]
    HungUp,
    #[error("it sent too many of TLS's own messages")]
    Chatter,
    #[error("it sent too many bytes that made no message")]
    Wasteful,
    #[error("that server shares no region and no border with this one")]
    NotAPeer,
    #[error("a newer connection replaced it")]
    Replaced,
}

impl Ending {
    /// Whether the other end took the connection and then closed it.
    pub fn is_hang_up(&self) -> bool {
        match self {
            Self::Io(error) => error.kind() == io::ErrorKind::ConnectionReset,
            ending => matches!(ending, Self::Closed),
        }
    }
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
    /// The other end dialled us, and has yet to prove a key. Its knock, once read, may have named
    /// the caller.
    Stranger {
        caller: Option<Party>,
    },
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
    pub class: Class,
    /// Whether what it sends must keep to the pace of our agency's link.
    pub is_paced: bool,
    /// Whether part of a download is in its queue.
    pub has_download: bool,
    pub payer: Payer,
    /// Its places in its payer's lines for reading and for writing.
    pub place: Place,
    pub write_place: Place,
    /// Whether incoming data is kept from waking us, because the connection's payer is in debt.
    pub muted: bool,
    /// Whether it is left unread in this poll, because its last frames have yet to be dealt with.
    pub paused: bool,
    /// Whether this is a passive link, whose data never wakes us. See `passive_links.rs`.
    pub passive: bool,
    /// The knock that we must write before anything else, if we dialled.
    pub knock: Option<Knock>,
    /// Whether the connection is in the endpoint's queue for reading, and in its queue for writing.
    pub in_read_line: bool,
    pub in_write_line: bool,
    /// Whether its handshake has just been paid for, so that its next turn comes before all others.
    pub is_finishing: bool,
    /// When the kernel got the end of what was last read, if that is known.
    arrived: Option<Moment>,
    records: Records,
    inbox: Inbox,
    outbox: Outbox,
    /// About how much is encrypted and not yet taken by the socket.
    unsent: usize,
    /// The socket's readiness. We remember it because the system reports only changes.
    readable: bool,
    writable: bool,
    hung_up: bool,
    /// Whether anything has been read from it.
    began: bool,
    age_sweeps: u32,
    pub liveness: Liveness,
}

impl Connection {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        mut session: rustls::Connection,
        phase: Phase,
        class: Class,
        payer: Payer,
    ) -> Self {
        session.set_buffer_limit(None);
        Self {
            socket,
            address,
            session,
            phase,
            payer,
            class,
            is_paced: false,
            has_download: false,
            place: Place::default(),
            write_place: Place::default(),
            arrived: None,
            muted: false,
            paused: false,
            passive: false,
            knock: None,
            in_read_line: false,
            in_write_line: false,
            is_finishing: false,
            records: Records::default(),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            unsent: 0,
            readable: false,
            writable: false,
            hung_up: false,
            began: false,
            age_sweeps: 0,
            liveness: Liveness::default(),
        }
    }

    pub fn link(&self) -> Option<Link> {
        let Phase::Up(link) = self.phase else { return None };
        Some(link)
    }

    pub fn has_begun(&self) -> bool {
        self.began
    }

    /// Whether it is a caller that has gone, or will have before its handshake could end.
    pub fn has_waited_in_vain(&self) -> bool {
        let is_late = self.age_sweeps + bounds::HANDSHAKE_SWEEPS >= bounds::HANDSHAKE_SWEEPS_MAX;
        matches!(self.phase, Phase::Stranger { caller: Some(Party::Agency(_)) })
            && !self.began
            && (self.hung_up || is_late)
    }

    pub fn records_read(&self) -> u64 {
        self.records.count()
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable();
    }

    pub fn wants_read(&self) -> bool {
        self.readable
    }

    pub fn wants_write(&self) -> bool {
        self.writable && (self.outbox.len() > 0 || self.session.wants_write())
    }

    /// Takes the knock out of the socket, if the stream begins with one. A knock is written in one
    /// piece at the start of a connection, so it arrives in one piece.
    pub fn read_knock(&mut self) -> Result<Option<Knock>, Ending> {
        let mut knock = Knock::default();
        match self.socket.peek(&mut knock) {
            Ok(0) => Err(Ending::Closed),
            Ok(_) if begins_a_knock(knock[0]) => {
                self.socket.read_exact(&mut knock)?;
                Ok(Some(knock))
            }
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error.into()),
            _ => Ok(None),
        }
    }

    /// One read from the socket.
    pub fn read<'a>(&mut self, scratch: &'a mut [u8]) -> Result<&'a [u8], Ending> {
        let room = match self.phase {
            Phase::Stranger { .. } => &mut scratch[..bounds::STRANGER_READ_BYTES],
            _ => scratch,
        };
        let read = match (self.phase, self.class) {
            (Phase::Up(_), Class::Votes) => read_timed(&self.socket, room),
            _ => self.socket.read(room).map(|count| (count, None)),
        };
        let count;
        (count, self.arrived) = match read {
            Ok((0, _)) => return Err(Ending::Closed),
            Ok(read) => read,
            Err(error) if error.kind() == ErrorKind::WouldBlock => (0, None),
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket, so we need not read again. The exception is when the
        // other end has hung up: no further event will come, so we must read on to see the end of
        // the stream.
        self.readable = count == room.len() || (self.hung_up && count > 0);
        if count > 0 {
            self.began = true;
            self.liveness.note_heard();
        }
        Ok(&room[..count])
    }

    /// Decrypts the first few kilobytes of `wire`, and says whether there is anything to deliver.
    pub fn decrypt(&mut self, wire: &mut &[u8], ours: Format) -> Result<bool, Ending> {
        let start = *wire;
        let count = self.session.read_tls(wire)?;
        let state = self.session.process_new_packets().map_err(|error| {
            // The alert tells the other end's operator what is wrong, if it gets there.
            _ = self.socket.write(&format::last_words(&mut self.session, &error, ours));
            format::mismatch(&error, start, ours).map_or(error.into(), Ending::AnotherFormat)
        })?;
        if state.peer_has_closed() {
            return Err(Ending::Closed);
        }
        self.records.note(&start[..count], state.plaintext_bytes_to_read());
        if self.records.is_excessive() {
            return Err(Ending::Chatter);
        }
        Ok(state.plaintext_bytes_to_read() > 0)
    }

    pub fn deliver(
        &mut self,
        link: Link,
        (limit, has_classes): (usize, bool),
        events: &mut Vec<LinkEvent>,
    ) -> Result<(), Ending> {
        let (mut reader, mut is_astray) = (self.session.reader(), false);
        while let Ok(bytes @ [_, ..]) = reader.fill_buf() {
            self.inbox.take_in(bytes, limit, |frame| {
                is_astray |= has_classes && Class::of(link, &frame) != self.class;
                events.extend((!is_astray).then_some(LinkEvent::Frame(link, frame)));
            })?;
            let count = bytes.len();
            reader.consume(count);
        }
        self.liveness.note_received(self.inbox.is_resting());
        if is_astray { Err(Ending::WrongClass) } else { Ok(()) }
    }

    /// The newest stamp of the last read. The time of its arrival is known only if it ended the read.
    pub fn take_stamp(&mut self) -> Option<(Stamp, Option<Moment>)> {
        let (stamp, is_last) = self.inbox.take_stamp()?;
        Some((stamp, self.arrived.filter(|_| is_last)))
    }

    /// What a server waits for before it hands over more: whether there is room for ordinary bulk, and
    /// whether the heavy frames have left.
    pub fn room(&self) -> [bool; 2] {
        let heavy = self.heavy_backlog();
        [self.class == Class::Votes || self.backlog() - heavy < BULK_ROOM_BYTES, heavy == 0]
    }

    /// What is queued and not yet encrypted.
    pub fn plain_bytes(&self) -> usize {
        self.outbox.len()
    }

    pub fn queue_stamp(&mut self, stamp: Stamp) {
        self.outbox.push_stamp(stamp);
        self.liveness.note_stamp_sent();
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.unsent
    }

    pub fn heavy_backlog(&self) -> usize {
        self.outbox.heavy_len()
    }

    /// The memory taken by the frames that are arriving.
    pub fn partial_bytes(&self) -> usize {
        self.inbox.capacity()
    }

    pub fn partial_age(&self) -> u32 {
        self.inbox.age()
    }

    pub fn queue(&mut self, frame: &[u8], push: fn(&mut Outbox, &[u8])) {
        push(&mut self.outbox, frame);
        self.liveness.note_frame_sent();
    }

    /// Marks the connection as a link, and queues a keepalive. That tells whoever dialled that its
    /// key was accepted.
    pub fn come_up(&mut self, link: Link, payer: Payer, queued: Outbox) {
        (self.phase, self.payer, self.place) = (Phase::Up(link), payer, Place::default());
        self.records.end_handshake();
        if queued.len() > 0 {
            self.liveness.note_frame_sent();
        }
        // It gets a record of its own, since the other end takes only short ones until it has seen it.
        self.session.writer().write_all(&KEEPALIVE.to_le_bytes()).expect("its buffer has no limit");
        self.outbox = queued;
    }

    /// Sees to it that there is something to write, and that a write is tried. Nobody has asked lately
    /// whether a full socket has room again.
    pub fn prepare_sign_of_life(&mut self) {
        self.queue_keepalive();
        self.writable = true;
    }

    fn queue_keepalive(&mut self) {
        if self.backlog() == 0 {
            self.outbox.push_keepalive();
            self.liveness.note_keepalive_sent();
        }
    }

    /// Writes until the socket is full, or all is sent, or `at_most` has been taken from the queue.
    /// It adds what the socket has taken to `sent`, even when it fails.
    pub fn write(&mut self, mut at_most: usize, sent: &mut usize) -> Result<(), Ending> {
        if let Some(knock) = self.knock.take_if(|_| self.writable) {
            // The hello goes in the same packet, since in a flood no other is heard until we are accepted.
            let mut first = knock.to_vec();
            self.session.write_tls(&mut first)?;
            self.socket.write_all(&first)?;
        }
        while self.wants_write() && (at_most > 0 || self.session.wants_write()) {
            if !self.session.wants_write() {
                let frames = self.outbox.front(ENCRYPT_BYTES_MAX.min(at_most));
                self.unsent = self.session.writer().write_vectored(&frames)?;
                self.outbox.advance(self.unsent);
                at_most -= self.unsent;
                self.has_download &= self.outbox.heavy_len() > 0;
            }
            match self.session.write_tls(&mut self.socket) {
                Ok(0) => return Err(Ending::Closed),
                Ok(count) => {
                    self.unsent = self.unsent.saturating_sub(count);
                    *sent += count;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// The limits hold once the link is up.
    pub fn sweep(&mut self, limits: Limits) -> Result<(), Ending> {
        self.inbox.sweep();
        self.age_sweeps = self.age_sweeps.saturating_add(1);
        let (patience, ending) = match self.phase {
            Phase::Stranger { .. } => (bounds::HANDSHAKE_SWEEPS_MAX, Ending::SlowHandshake),
            // If even TCP has not connected, give up sooner. A fresh attempt is quicker than the
            // kernel's back-off.
            Phase::Dialled { patience_sweeps, .. } if !self.writable => {
                (patience_sweeps.min(bounds::SILENT_SWEEPS), Ending::Unreachable)
            }
            Phase::Dialled { patience_sweeps, .. } => (patience_sweeps, Ending::SlowHandshake),
            Phase::Up(_) => return self.tend(limits),
        };
        if self.age_sweeps < patience { Ok(()) } else { Err(ending) }
    }

    fn tend(&mut self, limits: Limits) -> Result<(), Ending> {
        if self.readable {
            self.liveness.note_heard();
        }
        match self.liveness.sweep(limits) {
            Due::Closing => return Err(Ending::Silent),
            Due::Keepalive => self.queue_keepalive(),
            Due::Nothing => {}
        }
        self.outbox.trim();
        Ok(())
    }
}
