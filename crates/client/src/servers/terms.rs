//! What each request asks for, and what each response claims to be. See [`super::account`].
//!
//! For a new kind of message on a subscription, add a [`Stream`], have its request open that in [`asks`],
//! and give its messages their places in [`claims`] and their check in [`is_true`].

use baton_protocol::*;

use crate::tuning::MESSAGE_BYTES_MIN;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    /// A subscription may end in one refusal.
    Subscription,
    Download,
    Index,
    Locate,
    Status,
    Time,
    Clock,
    Drafts,
    Petitions,
    Amendment,
    Reach,
    Precommit,
    /// Each preview may be followed by one.
    Certificate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stream {
    Blocks(RegionId),
    /// Any client may be told of each new entry.
    Clock,
}

/// A tick or a height, and a part within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place(pub u64, pub u64);

#[derive(Clone, Copy)]
pub(super) enum Ask {
    /// So many answers.
    Answers(Question, u32),
    Stream(Stream, Place),
}

#[derive(Clone, Copy)]
pub(super) enum Claim {
    /// No honest answer is longer than `bytes_max`.
    Answer { question: Question, bytes_max: usize },
    /// The stream's next message is at `next` or later.
    Part { stream: Stream, place: Place, next: Place },
    /// It is booked as a block once it is certified, and is charged if it never is.
    Preview,
}

impl Claim {
    pub fn stream(self) -> Option<Stream> {
        if let Self::Part { stream, .. } = self { Some(stream) } else { None }
    }
}

pub(super) fn asks(request: &Request) -> impl Iterator<Item = Ask> + use<> {
    let one = |question| [Some(Ask::Answers(question, 1)), None];
    let blocks = |region, from: Tick| {
        let stream = Ask::Stream(Stream::Blocks(region), Place(from.0.into(), 0));
        [Some(stream), Some(Ask::Answers(Question::Subscription, 1))]
    };
    let asks = match *request {
        Request::Subscribe { region, from } | Request::SubscribeToSummaries { region, from } => {
            blocks(region, from.unwrap_or_default())
        }
        Request::Await { region, tick } => blocks(region, tick),
        Request::FindCheckpoint { .. } | Request::Chunk(_) | Request::Run { .. } => {
            one(Question::Download)
        }
        Request::Index { .. } => one(Question::Index),
        Request::Locate { .. } => one(Question::Locate),
        Request::Status | Request::StatusAgain { .. } => one(Question::Status),
        Request::Time { .. } => one(Question::Time),
        Request::Clock => one(Question::Clock),
        Request::Drafts => one(Question::Drafts),
        Request::Petitions => one(Question::Petitions),
        Request::Editions(Editions::Want(_)) => one(Question::Amendment),
        Request::Reach { .. } => one(Question::Reach),
        Request::Precommits { .. } => {
            [Some(Ask::Answers(Question::Precommit, PRECOMMITS_ASKED)), None]
        }
        Request::Editions(Editions::Have(_) | Editions::Here(_))
        | Request::Unsubscribe { .. }
        | Request::Window { .. }
        | Request::Commands(_)
        | Request::Motion(_)
        | Request::Draft(_)
        | Request::Bill(_)
        | Request::File(_)
        | Request::Petition(_)
        | Request::Renew => [None; 2],
    };
    asks.into_iter().flatten()
}

pub(super) fn claims(response: &Response, world: &World) -> impl Iterator<Item = Claim> + use<> {
    const MIB: usize = 1 << 20;
    let (regions, agencies) = (world.region_ids().count(), world.edition().agencies().len());
    let answer = |question, bytes_max| Some(Claim::Answer { question, bytes_max });
    let one = |question, bytes_max| [answer(question, bytes_max), None];
    let part = |stream, place, next| Some(Claim::Part { stream, place, next });
    let whole = |stream, at: u64| part(stream, Place(at, 0), Place(at.saturating_add(1), 0));
    let block = |it: &Header| [whole(Stream::Blocks(it.region), it.last_tick.0.into()), None];
    let claims = match response {
        Response::Block(it) => block(it.header()),
        Response::Summary(it) => block(&it.commit.header),
        Response::Piece(Piece { commit, offset, .. }) => {
            let at = |offset| Place(commit.header.last_tick.0.into(), offset);
            let stream = Stream::Blocks(commit.header.region);
            [part(stream, at(*offset), at(offset.saturating_add(1))), None]
        }
        Response::Preview(_) => [Some(Claim::Preview), None],
        Response::Precommit(_) => one(Question::Precommit, MESSAGE_BYTES_MIN),
        Response::Certificate { .. } => {
            one(Question::Certificate, world.group_size() * MESSAGE_BYTES_MIN)
        }
        Response::Clock(state) => {
            let newer = state.certified.as_ref().map(|it| it.entry.height.0.into());
            [newer.and_then(|at| whole(Stream::Clock, at)), answer(Question::Clock, MIB)]
        }
        Response::Unavailable { topic: Topic::Blocks, .. } => one(Question::Subscription, MIB),
        Response::Unavailable { topic: Topic::Checkpoint, .. }
        | Response::Checkpoint { .. }
        | Response::Run { .. }
        | Response::Chunk(_) => one(Question::Download, 2 * CHUNK_BYTES_MAX),
        Response::Index { .. } => one(Question::Index, 2 * Excerpts::bytes_max(world)),
        Response::Located { .. } => one(Question::Locate, MIB),
        Response::Time { .. } => one(Question::Time, MIB),
        Response::Reach { .. } => one(Question::Reach, (16 << 10) + 32 * regions),
        Response::Status(_) => one(Question::Status, 4 * MIB + regions * (1_024 + 32 * agencies)),
        // A server passes these on as hostile agencies may have left them.
        Response::Drafts(_) => one(Question::Drafts, agencies * CLIENT_FRAME_BYTES_MAX),
        Response::Petitions(_) => one(Question::Petitions, MIB + agencies * BILL_BYTES_MAX),
        Response::Editions(Editions::Here(_)) => one(Question::Amendment, MIB),
        Response::Editions(Editions::Have(_) | Editions::Want(_)) => [None; 2],
    };
    claims.into_iter().flatten()
}

/// Whether a part of a stream is what its group has certified.
pub(super) fn is_true(part: Response, verifier: &mut Verifier) -> bool {
    match part {
        Response::Block(block) => verifier.block(block).is_ok(),
        Response::Summary(summary) => verifier.summary(summary).is_ok(),
        Response::Piece(piece) => {
            piece.matches_header() && verifier.commit_of_ticks(&piece.commit).is_ok()
        }
        Response::Clock(state) => {
            state.certified.is_some_and(|it| verifier.clock_entry(&it).is_ok())
        }
        _ => false,
    }
}
