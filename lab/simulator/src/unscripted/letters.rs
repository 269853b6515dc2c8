//! Single messages as bytes, the frames that they travel in, and those that a liar remembers.

use std::collections::{BTreeMap, VecDeque};

use baton_group::{Envelope, Heartbeat, Message};
use baton_protocol::{Link, Outline, RegionId, Response, decode, encode};
use baton_server::PeerFrame;
use bytes::Bytes;

use super::fields::{Field, Grammar};
use crate::dice::Dice;

/// How many of a letter's first fields say what kind it is of.
const HEAD_FIELDS: usize = 8;
/// How many letters of each kind are remembered, how many of all kinds count as recent, and how long one may be.
const KEPT_OF_A_KIND: usize = 8;
const RECENT: usize = 24;
const KEPT_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// A [`Message`], and then its region.
    Peer,
    Heartbeat,
    Client,
    /// The [`Outline`] of a block that the node is about to execute and propose.
    Block,
}

impl Channel {
    pub fn leads_to(self, link: Link) -> bool {
        (self == Self::Client) == matches!(link, Link::Client { .. })
    }

    pub fn grammar(self) -> Grammar {
        match self {
            Self::Peer => Grammar::of::<(Message, RegionId)>(),
            Self::Heartbeat => Grammar::of::<Heartbeat>(),
            Self::Client => Grammar::of::<Response>(),
            Self::Block => Grammar::of::<Outline>(),
        }
    }
}

/// A letter's channel and first two tags, which tell a proposal from a prevote, for example.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind(pub Channel, pub [Option<u8>; 2]);

#[derive(Clone, PartialEq, Eq)]
pub struct Letter {
    pub channel: Channel,
    pub bytes: Bytes,
}

impl Letter {
    pub fn to_peer(message: &Message, region: RegionId) -> Self {
        Self { channel: Channel::Peer, bytes: encode(&(message, region)).into() }
    }

    pub fn all_in(PeerFrame { heartbeat, envelopes }: &PeerFrame) -> impl Iterator<Item = Self> {
        let heartbeat =
            heartbeat.map(|it| Self { channel: Channel::Heartbeat, bytes: encode(&it).into() });
        heartbeat
            .into_iter()
            .chain(envelopes.iter().map(|it| Self::to_peer(&it.message, it.region)))
    }

    pub fn fields(&self) -> Vec<Field> {
        self.channel.grammar().cut(&self.bytes, usize::MAX)
    }

    pub fn kind(&self) -> Kind {
        let head = self.channel.grammar().cut(&self.bytes, HEAD_FIELDS);
        let mut tags = head.iter().filter(|it| it.len() == 1).map(|it| it[0]);
        Kind(self.channel, [tags.next(), tags.next()])
    }

    /// A plain frame that holds only this.
    pub fn frame(&self) -> Vec<u8> {
        const WHOLE: &str = "a letter fits its channel's grammar";
        let mut frame = PeerFrame::default();
        match self.channel {
            Channel::Peer => {
                let (message, region) = decode(&self.bytes).expect(WHOLE);
                frame.envelopes.push(Envelope { region, message });
            }
            Channel::Heartbeat => frame.heartbeat = Some(decode(&self.bytes).expect(WHOLE)),
            Channel::Client | Channel::Block => return self.bytes.to_vec(),
        }
        encode(&frame)
    }
}

/// True letters, whoever sent them.
#[derive(Default)]
pub struct Archive {
    by_kind: BTreeMap<Kind, VecDeque<Letter>>,
    recent: VecDeque<Letter>,
}

impl Archive {
    /// What it forgets is drawn by chance, so some old letters stay.
    pub fn keep(&mut self, kind: Kind, letter: &Letter, dice: &mut Dice) {
        let kept = self.by_kind.entry(kind).or_default();
        if letter.bytes.len() > KEPT_BYTES_MAX || kept.back() == Some(letter) {
            return;
        }
        if kept.len() == KEPT_OF_A_KIND {
            let spared = usize::from(!dice.percent(2));
            kept.remove(dice.roll(spared..KEPT_OF_A_KIND));
        }
        kept.push_back(letter.clone());
        if self.recent.len() == RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(letter.clone());
    }

    pub fn some_kind(&self, dice: &mut Dice) -> Option<Kind> {
        dice.pick(self.by_kind.keys().copied())
    }

    /// Half the time it is the newest.
    pub fn some_of(&self, kind: Kind, dice: &mut Dice) -> Option<&Letter> {
        let kept = self.by_kind.get(&kind)?;
        if dice.percent(50) { kept.back() } else { dice.pick(kept) }
    }

    /// Another of this letter's kind, and if there is one, of its length.
    pub fn other_like(&self, letter: &Letter, dice: &mut Dice) -> Option<&Letter> {
        let others = self.by_kind.get(&letter.kind())?.iter().filter(|it| *it != letter);
        let alike = others.clone().filter(|it| it.bytes.len() == letter.bytes.len());
        dice.pick(alike).or_else(|| dice.pick(others))
    }

    /// Half the time it is a recent one.
    pub fn any(&self, dice: &mut Dice) -> Option<&Letter> {
        if dice.percent(50) {
            return dice.pick(&self.recent);
        }
        self.some_of(self.some_kind(dice)?, dice)
    }
}
