//! Draws the traffic once for all commanders, ahead of its time, and deals each its share.

use std::{
    collections::VecDeque,
    mem,
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
    time::Duration,
};

use baton_transport::now;

use super::{ThreadContext, commander::Remit};
use crate::traffic::{Offer, Traffic};

/// By the world's time. An offer that is dealt late still counts from when it was due.
const AHEAD: Duration = Duration::from_secs(2);
/// It goes further ahead until so many offers wait, so a short run is drawn before it begins.
const WAITING_MAX: usize = 1 << 20;
/// Offers are dealt for so long at a time.
const DEAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Dealer(Vec<(Remit, Sender<Vec<Offer>>, Vec<Offer>)>);

impl Dealer {
    pub fn seat(&mut self, remit: Remit) -> Hand {
        let (to, dealt) = mpsc::channel();
        self.0.push((remit, to, Vec::new()));
        Hand { dealt, offers: VecDeque::new(), is_whole: false }
    }

    pub fn run(mut self, context: &ThreadContext) {
        let (stage, mut traffic) = (context.stage(), Traffic::new(context.stage()));
        // When each offer that has been dealt falls due.
        let mut waiting = VecDeque::new();
        while let Some(next) =
            traffic.next_due().filter(|_| context.is_open() && !self.0.is_empty())
        {
            let elapsed = stage.clock.world_time(now().unix_us).unwrap_or_default();
            while waiting.pop_front_if(|due| *due < elapsed).is_some() {}
            if waiting.len() >= WAITING_MAX && next >= elapsed + AHEAD {
                thread::sleep(DEAL / 5);
                continue;
            }
            while let Some(offer) = traffic.take_due(next + DEAL) {
                if let Some((.., share)) = self.0.iter_mut().find(|it| it.0.covers(&offer)) {
                    waiting.push_back(offer.at);
                    share.push(offer);
                }
            }
            // A commander that has failed says why by itself.
            self.0.iter_mut().for_each(|(_, to, share)| _ = to.send(mem::take(share)));
        }
    }
}

/// One commander's offers, in order of time.
pub(super) struct Hand {
    dealt: Receiver<Vec<Offer>>,
    offers: VecDeque<Offer>,
    is_whole: bool,
}

impl Hand {
    /// When the next is due, if it has been dealt.
    pub fn next_due(&mut self) -> Option<Duration> {
        while self.offers.is_empty() {
            let dealt = self.dealt.try_recv();
            self.is_whole = matches!(dealt, Err(TryRecvError::Disconnected));
            self.offers = dealt.ok()?.into();
        }
        self.offers.front().map(|offer| offer.at)
    }

    pub fn take_due(&mut self, elapsed: Duration) -> Option<Offer> {
        self.next_due().filter(|due| *due <= elapsed).and_then(|_| self.offers.pop_front())
    }

    pub fn is_played_out(&mut self) -> bool {
        self.next_due().is_none() && self.is_whole
    }
}
