//! Accepting connections, so that strangers can neither use up the gateway's files nor keep out
//! those who have a token.
//!
//! A connection is a stranger until it shows a token or a certificate. There are only so many places
//! for strangers. When all are taken the oldest is closed, but not before it has had its `GRACE`.
//! Until then newcomers wait in the system's queue, where they cost the gateway nothing.
//!
//! A flood that goes on would fill that queue, and keep out everyone. So once newcomers have been kept
//! waiting for a whole `GRACE`, the machines that crowd the door get only `HASTY_GRACE`.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, LazyLock, OnceLock},
    time::Duration,
};

use rustix::process::{Resource, getrlimit};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::Role;

/// Enough for a TLS handshake and a request over a poor link.
const GRACE: Duration = Duration::from_secs(2);
/// Enough for a request from nearby. It lets in ten times as many strangers a second as there are places.
const HASTY_GRACE: Duration = Duration::from_millis(100);
/// A flood is over when every newcomer has found a place for this long.
const CALM: Duration = Duration::from_secs(10);
const PLACES_MAX: u64 = 4_096;
/// The system's queue. When there are `PLACES_MAX` places, all of it gets in within one `GRACE`.
const QUEUE: u32 = 4_096;
const GLANCE: Duration = Duration::from_millis(10);

pub struct Door {
    listener: TcpListener,
    side_entrance: Option<TcpListener>,
    /// The oldest first.
    strangers: VecDeque<Stranger>,
    flood: Option<Flood>,
    /// Its strangers may have one in so many of the process's files.
    share_of_files: u64,
}

/// When newcomers first and last found every place taken by a stranger in its grace.
#[derive(Clone, Copy)]
struct Flood {
    began: Instant,
    last_seen: Instant,
}

struct Stranger {
    from: IpAddr,
    came: Instant,
    shown: CancellationToken,
    dismissed: CancellationToken,
}

/// By which a connection ceases to be a stranger.
#[derive(Clone, Default)]
pub struct Badge {
    shown: CancellationToken,
    place: Arc<OnceLock<Arc<()>>>,
}

impl Badge {
    /// Beyond its role's part of the files it stays a stranger, so viewers cannot keep out a controller.
    pub fn show(&self, role: Role) {
        /// Each connection that is no stranger has a clone. A process's doors share its files.
        static KNOWN: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
        let sixteenths = match role {
            Role::View => 8,
            Role::Command => 9,
            Role::Control => 10,
        };
        if Arc::strong_count(&KNOWN) as u64 <= files() / 16 * sixteenths {
            self.place.get_or_init(|| KNOWN.clone());
            self.shown.cancel();
        }
    }
}

/// A connection that has been let in.
pub struct Visit {
    pub peer: SocketAddr,
    socket: TcpStream,
    badge: Badge,
    dismissed: CancellationToken,
    /// A connection that has ended needs no place either.
    _leaving: DropGuard,
}

impl Visit {
    /// Serves the connection to its end, unless its place is needed while it is still a stranger.
    pub async fn serve<F: Future<Output = io::Result<()>>>(
        self,
        serve: impl FnOnce(TcpStream, Badge) -> F,
    ) -> io::Result<()> {
        let Self { socket, badge, dismissed, _leaving, .. } = self;
        let ended = dismissed.run_until_cancelled(serve(socket, badge)).await;
        ended.unwrap_or_else(|| Err(io::Error::other("a stranger had to make room")))
    }
}

impl Door {
    pub fn open(address: SocketAddr) -> io::Result<Self> {
        let listener = Self::listen(address)?;
        let strangers = VecDeque::new();
        Ok(Self { listener, side_entrance: None, strangers, flood: None, share_of_files: 4 })
    }

    /// For a gateway's other two doors. Those with tokens may have 10/16 of its files and the main
    /// door's strangers 4/16, and some must be left for the servers and for newcomers.
    pub fn lesser(self) -> Self {
        Self { share_of_files: 32, ..self }
    }

    fn places(&self) -> usize {
        (files() / self.share_of_files).clamp(1, PLACES_MAX) as usize
    }

    /// Lets in those who come to this address too.
    pub fn open_side_entrance(&mut self, address: SocketAddr) -> io::Result<()> {
        self.side_entrance = Some(Self::listen(address)?);
        Ok(())
    }

    fn listen(address: SocketAddr) -> io::Result<TcpListener> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Connections inherit this, so one whose machine has died gives up its permits in the end.
        socket.set_keepalive(true)?;
        socket.bind(address)?;
        socket.listen(QUEUE)
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn next(&mut self) -> Visit {
        loop {
            let Ok((socket, peer)) = self.accept().await else {
                // Out of files, most likely.
                sleep(GLANCE).await;
                continue;
            };
            if self.make_room(peer.ip().to_canonical(), self.places()).await {
                _ = socket.set_nodelay(true);
                let (badge, dismissed) = self.seat(peer.ip().to_canonical());
                let _leaving = badge.shown.clone().drop_guard();
                return Visit { peer, socket, badge, dismissed, _leaving };
            }
        }
    }

    /// Either listener may be asked first, so that a flood at one does not starve the other.
    async fn accept(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let Some(side_entrance) = &self.side_entrance else { return self.listener.accept().await };
        tokio::select! {
            accepted = self.listener.accept() => accepted,
            accepted = side_entrance.accept() => accepted,
        }
    }

    fn seat(&mut self, from: IpAddr) -> (Badge, CancellationToken) {
        let (came, badge, dismissed) = (Instant::now(), Badge::default(), CancellationToken::new());
        let stranger =
            Stranger { from, came, shown: badge.shown.clone(), dismissed: dismissed.clone() };
        self.strangers.push_back(stranger);
        (badge, dismissed)
    }

    /// Waits for a place. It returns false rather than wait for a machine that has half of them
    /// already, since all who are behind it in the queue would wait too. Loopback is no one machine:
    /// everyone behind a proxy comes from there.
    async fn make_room(&mut self, from: IpAddr, places: usize) -> bool {
        if self.strangers.len() < places {
            return true;
        }
        loop {
            self.strangers.retain(|stranger| !stranger.shown.is_cancelled());
            if self.strangers.len() < places {
                return true;
            }
            if self.dismiss(places, |it| it.came.elapsed() >= GRACE) {
                continue;
            }
            let its_own = self.strangers.iter().filter(|stranger| stranger.from == from).count();
            if !from.is_loopback() && 2 * its_own >= places {
                return false;
            }
            if !(self.note_flood() >= GRACE && self.hurry_the_crowd(places)) {
                sleep(GLANCE).await;
            }
        }
    }

    /// Returns for how long it has gone on.
    fn note_flood(&mut self) -> Duration {
        let now = Instant::now();
        let going_on = self.flood.filter(|flood| now - flood.last_seen < CALM);
        let began = going_on.map_or(now, |flood| flood.began);
        self.flood = Some(Flood { began, last_seen: now });
        now - began
    }

    /// A machine that has fewer strangers than the average keeps its whole grace.
    fn hurry_the_crowd(&mut self, places: usize) -> bool {
        let mut by_machine = BTreeMap::<_, usize>::new();
        self.strangers.iter().for_each(|it| *by_machine.entry(it.from).or_default() += 1);
        let average = self.strangers.len() / by_machine.len();
        self.dismiss(places, |it| {
            it.came.elapsed() >= HASTY_GRACE && by_machine[&it.from] >= average
        })
    }

    /// Closes the oldest of those that may be closed, and returns whether there was any. It frees a
    /// sixteenth of the places, so that a flood does not cost a look at every stranger for each newcomer.
    fn dismiss(&mut self, places: usize, may_go: impl Fn(&Stranger) -> bool) -> bool {
        let (before, mut wanted) = (self.strangers.len(), places.div_ceil(16));
        self.strangers.retain(|stranger| {
            let goes = wanted > 0 && may_go(stranger);
            if goes {
                wanted -= 1;
                stranger.dismissed.cancel();
            }
            !goes
        });
        self.strangers.len() < before
    }
}

fn files() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const PLACES: usize = 4;

    fn crowded_by(from: IpAddr) -> (Door, Vec<(Badge, CancellationToken)>) {
        let mut door = Door::open(([127, 0, 0, 1], 0).into()).unwrap();
        let seated = (0..PLACES).map(|_| door.seat(from)).collect();
        (door, seated)
    }

    #[tokio::test]
    async fn only_a_stranger_that_has_had_its_grace_makes_room() {
        let (here, began) = (IpAddr::from([127, 0, 0, 1]), Instant::now());
        let (mut door, seated) = crowded_by(here);
        seated[0].0.show(Role::View);
        assert_eq!(door.make_room(here, PLACES).now_or_never(), Some(true));
        door.seat(here);
        assert!(door.make_room(here, PLACES).await);
        assert!(began.elapsed() >= GRACE);
        let dismissed = Vec::from_iter(seated.iter().map(|(_, it)| it.is_cancelled()));
        assert_eq!(dismissed, [false, true, false, false]);
    }

    #[tokio::test]
    async fn a_flood_that_goes_on_is_hurried_and_a_machine_that_has_no_part_in_it_is_not() {
        let (here, far) = (IpAddr::from([127, 0, 0, 1]), IpAddr::from([192, 0, 2, 1]));
        let (mut door, _seated) = crowded_by(here);
        door.strangers.pop_front();
        let (_badge, far_one) = door.seat(far);
        let (_badge, near_one) = door.seat(here);
        // The one from afar is the oldest, and all have had more than a hasty grace.
        door.strangers.rotate_right(2);
        door.strangers.iter_mut().for_each(|it| it.came -= HASTY_GRACE);
        door.flood = Some(Flood { began: Instant::now() - GRACE, last_seen: Instant::now() });
        assert_eq!(door.make_room(here, PLACES + 1).now_or_never(), Some(true));
        assert_eq!((far_one.is_cancelled(), near_one.is_cancelled()), (false, true));
    }

    #[tokio::test]
    async fn one_machines_flood_does_not_hold_up_the_queue() {
        let (flooder, other) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        let (mut door, _seated) = crowded_by(flooder);
        assert_eq!(door.make_room(flooder, PLACES).now_or_never(), Some(false));
        assert!(door.make_room(other, PLACES).await);
    }
}
