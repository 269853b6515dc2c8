//! Connections as the transport gives them: they come up, stall in silence, time out and return.
//!
//! Between servers, bad weather also loses, repeats and reorders single frames, which is more than
//! TCP can do. A client's connection stays in order, and there a loss breaks it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use baton_drill::lies::Forgery;
use baton_protocol::*;
use bytes::Bytes;

use crate::{
    clients::ROAMER,
    dice::{Dice, ms},
    inbox::Inbox,
    links::Links,
};

/// As the transport's own.
const SILENCE_MAX: Duration = ms(2_250);
const REDIAL: Duration = ms(75);
/// Of the three clients, only the roamer may be cut off for longer than the servers keep history.
/// Just before that could happen to another client, it loses no frame for this long. History is kept in
/// ticks, which a blackout or a fast clock makes pass at any speed, so see [`Network::note_peril`] too.
pub const RESPITE: Duration = ms(500);

/// A machine. Servers come first, by id, and then the clients.
pub type Host = usize;

#[derive(Clone, Copy, Debug, Default)]
pub struct Hosts(u64);

impl Hosts {
    pub fn has(self, host: Host) -> bool {
        self.0 >> host & 1 == 1
    }
}

impl FromIterator<Host> for Hosts {
    fn from_iter<I: IntoIterator<Item = Host>>(hosts: I) -> Self {
        Self(hosts.into_iter().fold(0, |bits, host| bits | 1 << host))
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    Cut,
    /// Cut for this long, then whole for as long, and so on.
    Flapping(Duration),
    Delay(Duration),
    /// These three strike so many frames in a hundred.
    Loss(u32),
    Duplication(u32),
    Reordering(u32, Duration),
}

#[derive(Debug)]
pub struct Weather {
    pub from: Hosts,
    pub to: Hosts,
    pub both_ways: bool,
    pub trouble: Trouble,
    pub until: Moment,
}

impl Weather {
    fn covers(&self, now: Moment, from: Host, to: Host) -> bool {
        let leads = |a, b| self.from.has(a) && self.to.has(b);
        now < self.until && (leads(from, to) || (self.both_ways && leads(to, from)))
    }

    fn cuts(&self, now: Moment) -> bool {
        match self.trouble {
            Trouble::Flapping(half) => ((self.until - now).as_micros() / half.as_micros()) % 2 == 1,
            trouble => matches!(trouble, Trouble::Cut),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum HostState {
    Running,
    /// It keeps its connections, and answers nothing.
    Paused,
    /// Its machine refuses connections.
    Stopped,
    Dark,
}

/// One direction between two hosts.
#[derive(Default)]
struct Lane {
    latency: Duration,
    wanted: bool,
    refused: bool,
    /// The number of the connection, if there is one.
    connection: Option<u64>,
    /// When it last worked, or was last tried.
    heard: Moment,
    down_reported: bool,
    last_arrival: Moment,
    stalled: Vec<Bytes>,
}

/// A run of lost frames that have broken a client's connections, each within `RESPITE` of the last.
#[derive(Clone, Copy, Default)]
struct Spell {
    first: Moment,
    last: Moment,
    /// Whether the client is about to be further behind than the servers keep history.
    is_in_peril: bool,
}

pub struct Network {
    dice: Dice,
    servers: usize,
    /// How many servers of a group may be faulty.
    f: usize,
    lanes: Vec<Vec<Lane>>,
    host_states: Vec<HostState>,
    inboxes: Vec<Inbox>,
    pub links: Links,
    spells: Vec<Spell>,
    spell_max: Duration,
    pub weather: Vec<Weather>,
    /// When the last frame arrives that was delayed on its way to or from a client.
    clients_delayed_until: Moment,
    /// What the liars say is wrong with the frames that they have forged.
    pub forgeries: BTreeMap<Bytes, Forgery>,
    /// The frames for which each liar that knows no script has been shunned, until it takes note.
    pub offences: BTreeMap<ServerId, Vec<Bytes>>,
    /// Numbers connections.
    count: u64,
}

impl Network {
    /// `kept` is how long the servers keep history.
    pub fn new(
        mut dice: Dice,
        (servers, f): (usize, usize),
        clients: usize,
        latency: Duration,
        kept: Duration,
    ) -> Self {
        let hosts = servers + clients;
        let mut lane = |_| Lane { latency: latency + dice.up_to(latency / 2), ..Lane::default() };
        let lanes = (0..hosts).map(|_| (0..hosts).map(&mut lane).collect()).collect();
        let (host_states, inboxes) =
            (vec![HostState::Running; hosts], vec![Inbox::default(); hosts]);
        let (spells, spell_max) = (vec![Spell::default(); clients], kept - RESPITE);
        Self {
            dice,
            servers,
            f,
            lanes,
            host_states,
            inboxes,
            links: Links::default(),
            spells,
            spell_max,
            weather: Vec::new(),
            clients_delayed_until: Moment(0),
            forgeries: BTreeMap::new(),
            offences: BTreeMap::new(),
            count: 0,
        }
    }

    pub fn keep_connected(&mut self, host: Host, server: ServerId) {
        self.lanes[host][server.index()].wanted = true;
    }

    /// From now on this server dials and accepts only these servers. Otherwise one end's wish is
    /// enough, since the two are always of one mind in a world that is never amended.
    pub fn keep_only(&mut self, now: Moment, host: Host, peers: &[ServerId]) {
        for peer in 0..self.servers {
            let wanted = peers.contains(&ServerId(peer as u16));
            (self.lanes[host][peer].wanted, self.lanes[host][peer].refused) = (wanted, !wanted);
            if !wanted {
                self.close(now, host, peer);
            }
        }
    }

    /// Slips a frame into a connection, and returns whether there is one.
    pub fn send_forged(&mut self, now: Moment, from: Host, to: Host, frame: Bytes) -> bool {
        let is_up = self.lanes[from][to].connection.is_some() && !self.is_cut(now, from, to);
        is_up.then(|| self.send_on(now, from, to, frame)).is_some()
    }

    /// What the others call `host` on a connection.
    fn link(&self, host: Host, connection: u64) -> Link {
        match host.checked_sub(self.servers) {
            None => Link::Server(ServerId(host as u16)),
            Some(client) => Link::Client { agency: AgencyId(client as u16), connection },
        }
    }

    /// The host at the other end, if the link is up.
    fn far_end(&self, from: Host, link: Link) -> Option<Host> {
        let to = match link {
            Link::Server(server) => server.index(),
            Link::Client { agency, .. } => self.servers + agency.index(),
        };
        (self.link(to, self.lanes[from].get(to)?.connection?) == link).then_some(to)
    }

    pub fn backlog(&self, from: Host, link: Link) -> usize {
        let Some(to) = self.far_end(from, link) else { return 0 };
        let stalled = self.lanes[from][to].stalled.iter();
        let bulk = stalled.filter(|frame| self.class(from, link, frame) == Class::Bulk);
        bulk.map(Bytes::len).sum::<usize>() + self.links.backlog(from, to)
    }

    fn class(&self, from: Host, link: Link, frame: &[u8]) -> Class {
        if from < self.servers { Class::of(link, frame) } else { Class::Bulk }
    }

    pub fn send(&mut self, now: Moment, from: Host, link: Link, frame: Bytes) {
        let Some(to) = self.far_end(from, link) else { return };
        if self.links.limit(from, to) {
            self.links.queue(now, self.class(from, link, &frame), (from, to), frame);
            self.move_links(now);
        } else {
            self.send_on(now, from, to, frame);
        }
    }

    pub fn move_links(&mut self, now: Moment) {
        for (at, from, to, frame) in self.links.take_sent(now) {
            self.send_on(at, from, to, frame);
        }
    }

    /// Does what a host asked of its transport in one turn, apart from sending.
    pub fn heed(&mut self, now: Moment, host: Host, wishes: Wishes) {
        self.inboxes[host].paused = wishes.paused;
        for link in wishes.closed {
            self.far_end(host, link).into_iter().for_each(|peer| self.close(now, host, peer));
        }
    }

    fn send_on(&mut self, now: Moment, from: Host, to: Host, frame: Bytes) {
        if self.is_cut(now, from, to) || !self.lanes[from][to].stalled.is_empty() {
            self.lanes[from][to].stalled.push(frame);
        } else {
            self.carry(now, from, to, frame);
        }
    }

    /// A frame from a client of `agency` that runs beside the lying server on `from`. It takes the
    /// server's own way, and nobody reads the answers.
    pub fn send_as_client(
        &mut self,
        now: Moment,
        (from, agency): (Host, AgencyId),
        to: Host,
        frame: Bytes,
    ) {
        if !self.is_cut(now, from, to) {
            let link = Link::Client { agency, connection: u64::MAX - 1 - from as u64 };
            self.deliver_in_order(now, from, to, LinkEvent::Frame(link, frame));
        }
    }

    /// Whether frames on this link may now be lost, repeated or reordered while it stays up. No real
    /// connection does that, and its memory would not survive it, so such frames are sent plain.
    fn harms_single_frames(&self, from: Host, link: Link) -> bool {
        let Link::Server(to) = link else { return false };
        let harms = |weather: &Weather| {
            use Trouble::{Duplication, Loss, Reordering};
            matches!(weather.trouble, Loss(_) | Duplication(_) | Reordering(..))
                && weather.covers(Moment(0), from, to.index())
        };
        from < self.servers && self.weather.iter().any(harms)
    }

    pub fn note_offences(&mut self, events: Vec<LinkEvent>) {
        for event in events {
            if let LinkEvent::Frame(Link::Server(from), frame) = event {
                self.offences.entry(from).or_default().push(frame);
            }
        }
    }

    pub fn forgery_in(&self, event: &LinkEvent) -> Option<Forgery> {
        let LinkEvent::Frame(_, frame) = event else { return None };
        self.forgeries.get(frame).copied()
    }

    fn carry(&mut self, now: Moment, from: Host, to: Host, frame: Bytes) {
        let Some(connection) = self.lanes[from][to].connection else { return };
        // A frame that was packed before the weather began is treated as a client's is.
        let between_servers = from.max(to) < self.servers;
        let may_stray = between_servers && !is_packed(&frame);
        let event = LinkEvent::Frame(self.link(from, connection), frame);
        let (mut delay, mut lost, mut strays) = (Duration::ZERO, false, Vec::new());
        for weather in self.weather.iter().filter(|weather| weather.covers(now, from, to)) {
            match weather.trouble {
                Trouble::Delay(by) => delay += by,
                Trouble::Loss(chance) => lost |= self.dice.percent(chance),
                Trouble::Duplication(chance) if may_stray && self.dice.percent(chance) => {
                    strays.push(self.dice.millis(1..=2_000));
                }
                Trouble::Reordering(chance, by) if may_stray && self.dice.percent(chance) => {
                    strays.push(self.dice.up_to(by));
                    lost = true;
                }
                _ => {}
            }
        }
        for late in strays {
            self.deliver(now + self.lanes[from][to].latency + late, to, event.clone());
        }
        let client = from.max(to).checked_sub(self.servers);
        if let Some(client) = client.filter(|_| !delay.is_zero()) {
            if self.spares_delays(now, client) {
                delay = Duration::ZERO;
            }
            self.clients_delayed_until = self.clients_delayed_until.max(now + delay);
        }
        if !lost || client.is_some_and(|client| self.spares(now, client)) {
            self.deliver_in_order(now + delay, from, to, event);
        } else if !may_stray {
            self.close(now, from, to);
        }
    }

    /// Whether any weather could keep a client from servers that it is not cut off from.
    pub fn hinders_clients(&self) -> bool {
        self.weather.iter().any(|it| matches!(it.trouble, Trouble::Loss(_) | Trouble::Delay(_)))
    }

    /// Whether a client's frames may still be waiting behind a delayed one, even if the weather is over.
    pub fn delays_clients(&self, now: Moment) -> bool {
        now < self.clients_delayed_until
    }

    /// No frame of a client that is in peril is lost. So if it loses its place, it does so while connected.
    pub fn note_peril(&mut self, now: Moment, client: usize, is_in_peril: bool) {
        let was_in_peril = mem::replace(&mut self.spells[client].is_in_peril, is_in_peril);
        if !was_in_peril && self.spares_delays(now, client) {
            self.end_delays(now, client);
        }
    }

    /// Frames that are delayed already would hold up all that are spared after them.
    fn end_delays(&mut self, now: Moment, client: usize) {
        let host = self.servers + client;
        for (from, to) in (0..self.servers).flat_map(|server| [(host, server), (server, host)]) {
            let (sender, lane) = (self.link(from, 0).party(), &mut self.lanes[from][to]);
            let by = now + lane.latency;
            lane.last_arrival = lane.last_arrival.min(by);
            self.inboxes[to].hasten(by, |link| link.party() == sender);
        }
    }

    /// Delays add up, and can outlast every connection when servers keep restarting. But if no more than
    /// f servers are delayed, one of the others has each block and is honest, and the client must find it.
    fn spares_delays(&self, now: Moment, client: usize) -> bool {
        let host = self.servers + client;
        let is_delayed = |server: &Host| {
            let mut delays =
                self.weather.iter().filter(|it| matches!(it.trouble, Trouble::Delay(_)));
            delays.any(|it| it.covers(now, host, *server) || it.covers(now, *server, host))
        };
        client != ROAMER
            && self.spells[client].is_in_peril
            && (0..self.servers).filter(is_delayed).count() > self.f
    }

    /// Whether to deliver a frame that would have been lost, because this client needs its
    /// `RESPITE`.
    fn spares(&mut self, now: Moment, client: usize) -> bool {
        let spell = &mut self.spells[client];
        if now - spell.last > RESPITE {
            spell.first = now;
        }
        let is_spared =
            client != ROAMER && (spell.is_in_peril || now - spell.first > self.spell_max);
        if !is_spared {
            spell.last = now;
        }
        is_spared
    }

    fn deliver_in_order(&mut self, sent: Moment, from: Host, to: Host, event: LinkEvent) {
        let lane = &mut self.lanes[from][to];
        let arrival = sent + lane.latency + self.dice.up_to(lane.latency / 4);
        lane.last_arrival = lane.last_arrival.max(arrival);
        self.deliver(self.lanes[from][to].last_arrival, to, event);
    }

    fn deliver(&mut self, at: Moment, to: Host, event: LinkEvent) {
        if matches!(self.host_states[to], HostState::Running | HostState::Paused) {
            self.inboxes[to].push(at, event);
        }
    }

    pub fn next_arrival(&self, host: Host) -> Moment {
        self.inboxes[host].next_arrival()
    }

    pub fn receive(&mut self, now: Moment, host: Host) -> Vec<LinkEvent> {
        self.inboxes[host].receive(now)
    }

    pub fn set_host_state(&mut self, now: Moment, host: Host, host_state: HostState) {
        let was_dark = self.host_states[host] == HostState::Dark;
        // The peers of a machine that lost power learn of it when it is back, or by a timeout.
        if host_state == HostState::Stopped || (was_dark && host_state == HostState::Running) {
            (0..self.host_states.len()).for_each(|peer| self.close(now, host, peer));
        }
        if matches!(host_state, HostState::Stopped | HostState::Dark) {
            self.inboxes[host] = Inbox::default();
        }
        self.host_states[host] = host_state;
    }

    pub fn close(&mut self, now: Moment, a: Host, b: Host) {
        for (from, to) in [(a, b), (b, a)] {
            let lane = &mut self.lanes[from][to];
            if let Some(connection) = lane.connection.take() {
                lane.stalled.clear();
                self.links.clear(from, to);
                (lane.heard, lane.down_reported) = (now, true);
                self.deliver_in_order(now, from, to, LinkEvent::Down(self.link(from, connection)));
            }
        }
    }

    fn is_cut(&self, now: Moment, from: Host, to: Host) -> bool {
        self.weather.iter().any(|weather| weather.covers(now, from, to) && weather.cuts(now))
    }

    /// Does what the transport and TCP do by the clock: dial, time out, and send again.
    pub fn tend(&mut self, now: Moment) {
        self.weather.retain(|weather| now < weather.until);
        for (a, b) in (0..self.host_states.len()).flat_map(|a| (0..a).map(move |b| (a, b))) {
            if !self.lanes[a][b].wanted && !self.lanes[b][a].wanted {
                continue;
            }
            let running = self.host_states[a] == HostState::Running
                && self.host_states[b] == HostState::Running;
            let is_refused = self.lanes[a][b].refused || self.lanes[b][a].refused;
            let works =
                running && !is_refused && !self.is_cut(now, a, b) && !self.is_cut(now, b, a);
            let Lane { connection, heard, down_reported, .. } = self.lanes[a][b];
            let silent = now - heard > SILENCE_MAX;
            match connection {
                Some(_) if works => self.lanes[a][b].heard = now,
                Some(_) if silent => self.close(now, a, b),
                None if works && (!down_reported || now - heard >= REDIAL) => self.open(now, a, b),
                None if !down_reported && (silent || self.host_states[b] == HostState::Stopped) => {
                    self.lanes[a][b].down_reported = true;
                    self.deliver_in_order(now, b, a, LinkEvent::Down(self.link(b, 0)));
                }
                _ => {}
            }
            for (from, to) in [(a, b), (b, a)] {
                if !self.is_cut(now, from, to) {
                    let stalled = mem::take(&mut self.lanes[from][to].stalled);
                    stalled.into_iter().for_each(|frame| self.carry(now, from, to, frame));
                }
            }
        }
    }

    fn open(&mut self, now: Moment, a: Host, b: Host) {
        self.count += 1;
        let connection = self.count;
        for (from, to) in [(a, b), (b, a)] {
            let lane = &mut self.lanes[from][to];
            (lane.connection, lane.heard) = (Some(connection), now);
            self.deliver_in_order(now, from, to, LinkEvent::Up(self.link(from, connection)));
        }
    }
}

/// What a host sends in one turn.
pub struct Outbox<'a> {
    pub network: &'a Network,
    pub host: Host,
    pub frames: Vec<(Link, Bytes)>,
    pub wishes: Wishes,
}

#[derive(Default)]
pub struct Wishes {
    paused: BTreeSet<(Link, Class)>,
    closed: Vec<Link>,
}

impl<'a> Outbox<'a> {
    pub fn new(network: &'a Network, host: Host) -> Self {
        Self { network, host, frames: Vec::new(), wishes: Wishes::default() }
    }
}

impl Outlet for Outbox<'_> {
    fn carries_packed(&self, to: Link) -> bool {
        !self.network.harms_single_frames(self.host, to)
    }

    fn send(&mut self, to: Link, frame: &[u8]) {
        self.frames.push((to, Bytes::copy_from_slice(frame)));
    }

    fn backlog(&self, to: Link) -> usize {
        self.network.backlog(self.host, to)
    }

    fn pause(&mut self, from: Link, class: Class) {
        self.wishes.paused.insert((from, class));
    }

    fn close(&mut self, link: Link) {
        self.wishes.closed.push(link);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 6 s in which every frame is lost, the tenths of a second in which one got through.
    fn spared(client: usize) -> Vec<u64> {
        let mut network = Network::new(Dice::new(0), (1, 0), ROAMER + 1, ms(1), ms(3_000));
        let (host, everyone) = (1 + client, Hosts::from_iter(0..=1 + ROAMER));
        network.keep_connected(host, ServerId(0));
        network.weather.push(Weather {
            from: everyone,
            to: everyone,
            both_ways: true,
            trouble: Trouble::Loss(100),
            until: Moment::NEVER,
        });
        let gets_through = |tenth: &u64| {
            let now = Moment(0) + ms(tenth * 100);
            network.tend(now);
            network.send(now, host, Link::Server(ServerId(0)), Bytes::new());
            let arrived = network.receive(now + ms(50), 0);
            arrived.iter().any(|event| matches!(event, LinkEvent::Frame(..)))
        };
        (0..60).filter(gets_through).collect()
    }

    #[test]
    fn a_client_is_spared_delays_only_while_it_is_in_peril() {
        let is_delayed = |client: usize, is_in_peril, f| {
            let mut network = Network::new(Dice::new(0), (1, f), ROAMER + 1, ms(1), ms(3_000));
            let (host, everyone) = (1 + client, Hosts::from_iter(0..=1 + ROAMER));
            network.keep_connected(host, ServerId(0));
            network.tend(Moment(0));
            let (trouble, until) = (Trouble::Delay(ms(600)), Moment::NEVER);
            let weather = Weather { from: everyone, to: everyone, both_ways: true, trouble, until };
            network.weather.push(weather);
            network.note_peril(Moment(0), client, is_in_peril);
            network.send(Moment(0), host, Link::Server(ServerId(0)), Bytes::new());
            let arrived = network.receive(Moment(0) + ms(50), 0);
            let is_delayed = !arrived.iter().any(|event| matches!(event, LinkEvent::Frame(..)));
            let is_noted = [599, 600].map(|at| network.delays_clients(Moment(0) + ms(at)));
            assert_eq!(is_noted, [is_delayed, false]);
            is_delayed
        };
        let cases = [(0, false), (0, true), (ROAMER, true)];
        assert_eq!(cases.map(|(client, peril)| is_delayed(client, peril, 0)), [true, false, true]);
        assert!(is_delayed(0, true, 1), "it must do without f servers");
    }

    #[test]
    fn frames_that_were_delayed_before_a_peril_hold_up_none_after_it() {
        let mut network = Network::new(Dice::new(0), (1, 0), ROAMER + 1, ms(1), ms(3_000));
        let everyone = Hosts::from_iter(0..=1);
        network.keep_connected(1, ServerId(0));
        network.tend(Moment(0));
        let (trouble, until) = (Trouble::Delay(ms(600)), Moment::NEVER);
        network.weather.push(Weather {
            from: everyone,
            to: everyone,
            both_ways: true,
            trouble,
            until,
        });
        for (is_in_peril, frame) in [(false, "before"), (true, "after")] {
            network.note_peril(Moment(0), 0, is_in_peril);
            network.send(Moment(0), 1, Link::Server(ServerId(0)), frame.into());
        }
        let arrived = network.receive(Moment(0) + ms(50), 0);
        let [_, LinkEvent::Frame(_, first), LinkEvent::Frame(_, second)] = &arrived[..] else {
            panic!("{arrived:?}")
        };
        assert_eq!([first, second], ["before", "after"]);
    }

    #[test]
    fn a_client_is_spared_losses_only_when_its_history_is_about_to_go() {
        for client in 0..ROAMER {
            assert_eq!(spared(client), Vec::from_iter((26..31).chain(57..60)));
        }
        assert!(spared(ROAMER).is_empty());
    }
}
