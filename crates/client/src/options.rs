//! What a caller may set. The defaults, and what it may not set, are in `tuning.rs`.

use std::time::Duration;

use baton_protocol::*;

use crate::tuning::{
    DEFAULT_DOWNLOADS_MAX, DEFAULT_PLACES_MAX, DEFAULT_UNRESOLVED_MAX, DEFAULT_UNTAKEN_BYTES_MAX,
    DEFAULT_VALIDITY_SECONDS, DEFAULT_VALIDITY_TICKS, DEFAULT_VISITS_MAX,
};

#[derive(Clone, Debug)]
pub struct Options {
    /// Draw it at random, even to read: two sessions of one agency must never share one, and it
    /// also decides which replicas are asked first.
    pub client: ClientId,
    /// The number of its first command. It is above 1 only if the id has been used before.
    pub first_number: u64,
    // A guard costs a command 21 bytes, and an entity that others have written a round trip. It is off in these
    // options, which are for a load or a gateway, and on in `Client::connect`. See journal/order-of-writes.md.
    /// Whether the writes that name no caller are [`Caller::Local`](crate::Caller::Local). Otherwise they are bare,
    /// so one that is on its way when the program dies may undo another program's.
    pub guards_writes: bool,
    /// The most seconds of exercise time for which a command stays valid.
    pub validity_s: u32,
    /// The most ticks for which it does. At most [`COMMAND_LIFETIME_TICKS_MAX`].
    pub validity_ticks: u32,
    /// The wall time after which each signed copy of a command expires, and is signed anew. With none, a
    /// copy lasts as long as its list. It bounds the wait of [`Client::close`](crate::Client::close) in a slow world.
    pub copy_life: Option<Duration>,
    /// With this many commands unanswered, or answers untaken,
    /// [`Session::send`](crate::Session::send) pushes back.
    pub unresolved_max: usize,
    /// With this many bytes of blocks untaken, streams pause. They miss nothing by it.
    pub untaken_bytes_max: usize,
    /// The most entities whose whereabouts are remembered.
    pub places_max: usize,
    /// In a world with more regions than this, a key's home is read only until it has answered, and so many
    /// homes at a time. So are the regions of reported entities, once twice as many are being read.
    pub visits_max: usize,
    /// The most checkpoints that are downloaded at once. Each comes at 1 or 2 MB/s, unless it is long.
    pub downloads_max: usize,
    // Preferring near or trusted servers can keep a client's reading off the links between
    // agencies. That gain was not measured. There are none by default because only the caller knows
    // which are near, and without any the clients spread over all the replicas. Name them if the
    // client runs beside its agency's servers. No journal entry discusses it.
    /// Servers to subscribe to first wherever they have a seat, such as the agency's own.
    pub prefer: Vec<ServerId>,
    // Whole blocks let the caller keep or show all of the block that holds an answer, a gain that
    // was not measured. They are off because of their bytes: `field.toml` sent its clients 14.0
    // MB/s with summaries, and about 18 without. Turn them on if the receipts are wanted whole, as
    // by `baton send`. See journal/say-less.md.
    /// Whether every answer comes with its whole block. Otherwise only summaries are read of a region
    /// that is not subscribed to, which takes about half the bytes.
    pub whole_receipts: bool,
    // A caller that writes each copy down can learn every outcome after a crash, from one region's
    // blocks. It is off because each list then waits for the caller's disk. Turn it on if commands
    // must take effect exactly once across restarts, as an event list's do. See journal/one-copy.md.
    /// Whether each copy of a command waits until the caller has
    /// [written it down](crate::Session::unwritten).
    pub writes_ahead: bool,
    // A stream can then be had from a single server that keeps more history than its mates. It is off
    // because a silent server delays the word that ticks are gone by five seconds. Turn it on if they
    // cannot be done without, as by a recorder. See journal/bugs/K4-a-recorder-outlasts-the-history.md.
    /// Whether a stream goes on though a quorum has dropped its ticks, for as long as it catches up.
    pub tries_every_server: bool,
    // Reading then takes more than one core, and delays no command. There are none by default because
    // each is a thread, and one more link to every server that it reads from. Ask for some if the client
    // reads hundreds of regions, as a gateway does. See journal/lanes.md.
    /// The most threads on which a [`Client`](crate::Client) reads streams and checkpoints, apart from
    /// the one that does all else. A small world gets fewer.
    pub lanes: usize,
    // Between distant sites that shortens a block's lag by a hop: from 39 ms to 20 at a round trip of 30. It is
    // off because every replica must then send a packet for each block, and not only one of them. Turn it on
    // if answers wait for the stream, as a gateway's do. See journal/packets.md.
    /// Whether streams ask for previews. The regions that it commands or tracks always do.
    pub previews_streams: bool,
}

impl Options {
    pub fn new(client: ClientId) -> Self {
        Self {
            client,
            first_number: 1,
            guards_writes: false,
            validity_s: DEFAULT_VALIDITY_SECONDS,
            validity_ticks: DEFAULT_VALIDITY_TICKS,
            copy_life: None,
            unresolved_max: DEFAULT_UNRESOLVED_MAX,
            untaken_bytes_max: DEFAULT_UNTAKEN_BYTES_MAX,
            places_max: DEFAULT_PLACES_MAX,
            visits_max: DEFAULT_VISITS_MAX,
            downloads_max: DEFAULT_DOWNLOADS_MAX,
            prefer: Vec::new(),
            whole_receipts: false,
            writes_ahead: false,
            tries_every_server: false,
            lanes: 0,
            previews_streams: false,
        }
    }

    pub(crate) fn caller(&self) -> crate::Caller {
        if self.guards_writes { crate::Caller::Local } else { crate::Caller::Bare }
    }

    /// For how many ticks a command stays valid in this world, by whichever limit comes first.
    pub(crate) fn validity_in(&self, world: &World) -> u32 {
        let ticks = self.validity_s.saturating_mul(world.tick_hz()).min(self.validity_ticks);
        ticks.clamp(1, COMMAND_LIFETIME_TICKS_MAX)
    }
}
