//! Learning how a row's command has ended.

use std::{path::PathBuf, pin::pin, sync::Arc, time::Duration};

use anyhow::Result;
use baton_client::{Answer, Client, Error, Failure, Issued, Reply};
use baton_protocol::{CommandId, RegionId, Rejection, Tick};
use futures_util::future::{Either, select};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

use super::{
    inquiry::{Finding, Inquiry, Showing, find_answer, is_only_copy, may_hide_success, reader_of},
    reader::Reader,
};

const SEARCH_PATIENCE: Duration = Duration::from_secs(10);

pub enum Ending {
    Answered(Finding),
    /// It never took effect and never can, so it is safe to send under a new number.
    NoEffect,
    /// Only the blocks that the journal names can say, and the servers no longer have them.
    Unread,
}

#[derive(Clone)]
pub struct Waiter {
    pub client: Arc<Client>,
    recording: Option<Arc<Reader<Inquiry>>>,
}

impl Waiter {
    pub fn new(client: Arc<Client>, recording: Option<PathBuf>) -> Result<Self> {
        let reader = recording.map(|folder| reader_of(&client, folder)).transpose()?;
        Ok(Self { client, recording: reader.map(Arc::new) })
    }

    /// For a command that this run has sent.
    pub async fn await_answer(
        &self,
        id: CommandId,
        reply: &Reply<Answer, Failure>,
    ) -> Result<Ending> {
        Ok(match self.answer_or_give_up(id, reply).await {
            Ok(Answer { result: Err(Rejection::Expired), .. })
            | Err(Failure::NoEffect(Error::NotRunning(_) | Error::MayBeRunning(_))) => {
                Ending::NoEffect
            }
            Ok(Answer { tick, result, .. }) => Ending::Answered((tick, result)),
            // No region rejects a command for an entity whose retirement it has forgotten.
            Err(Failure::NoEffect(Error::NotFound(_))) => {
                Ending::Answered((self.client.time().tick, Err(Rejection::Retired)))
            }
            Err(Failure::Unknown(Error::Trimmed { .. })) => Ending::Unread,
            Err(failure) => return Err(Error::from(failure).into()),
        })
    }

    /// Meanwhile it searches for an entity that the command has not found, in case that is gone.
    async fn answer_or_give_up(
        &self,
        id: CommandId,
        reply: &Reply<Answer, Failure>,
    ) -> Result<Answer, Failure> {
        let mut search: Option<JoinHandle<bool>> = None;
        loop {
            if let Ok(ended) = timeout(Client::SEARCH_AFTER, reply.recv()).await {
                return ended;
            }
            if search.as_ref().is_none_or(JoinHandle::is_finished)
                && self.client.sought(id).is_some()
            {
                let client = self.client.clone();
                search = Some(spawn_blocking(move || client.give_up_if_gone(id, SEARCH_PATIENCE)));
            }
        }
    }

    /// For a command in the journal whose copies went to these regions, if they are known. It reads
    /// until none of them can hold one.
    pub async fn look_up(&self, issued: &Issued, sent_to: Option<&[RegionId]>) -> Result<Ending> {
        Ok(self
            .inquire(issued, sent_to, Tick::NEVER)
            .await?
            .map_or(Ending::NoEffect, Ending::Answered))
    }

    /// For a command that an earlier run had left without an answer. Where a region or an entity
    /// remembers it for as long as it is valid, sending it again is quicker than to wait for that.
    pub async fn take_up(
        &self,
        issued: &Issued,
        not_before: Tick,
        sent_to: Option<&[RegionId]>,
    ) -> Result<Ending> {
        if is_only_copy(&issued.command) {
            return self.look_up(issued, sent_to).await;
        }
        if issued.command.is_unpinned_retirement() {
            return self.recall(issued, sent_to).await;
        }
        // A copy is valid from its region's next tick, which may be before its row's time.
        let mut repeat = issued.clone();
        repeat.command.valid_from = repeat.command.valid_from.max(not_before);
        let reply = self.client.send_again(repeat)?;
        let (waiter, first, regions) = (self.clone(), issued.clone(), sent_to.map(<[_]>::to_vec));
        let repeated = tokio::spawn(async move {
            let ending = waiter.await_answer(first.id, &reply).await?;
            waiter.look_behind(ending, &first, regions.as_deref()).await
        });
        // A repeat gets no answer in a pause, and the last pause never ends.
        match select(repeated, pin!(self.recorded_success(issued, sent_to))).await {
            Either::Left((ending, _)) => ending?,
            Either::Right((Some(found), _)) => Ok(Ending::Answered(found)),
            Either::Right((None, repeated)) => repeated.await?,
        }
    }

    async fn recorded_success(
        &self,
        issued: &Issued,
        sent_to: Option<&[RegionId]>,
    ) -> Option<Finding> {
        let inquiry = Inquiry::new(self.client.world(), issued, sent_to, Tick::NEVER);
        let consulted = self.recording.as_ref()?.consult(inquiry).await;
        match consulted.ok()?.1.showing() {
            Showing::Answered(found @ (_, Ok(_))) => Some(found),
            _ => None,
        }
    }

    /// A retirement of format 8 is not sent again, since nothing is left of a retired entity to keep
    /// another copy from a second one with its id. Each region that may have a copy must give that up.
    async fn recall(&self, issued: &Issued, sent_to: Option<&[RegionId]>) -> Result<Ending> {
        // So a halted region hides no answer in another.
        if let Ok(Some(found)) = self.inquire(issued, sent_to, self.present().await?).await {
            return Ok(Ending::Answered(found));
        }
        let everywhere = Vec::from_iter(self.client.world().region_ids());
        let mut last_word = Ending::NoEffect;
        for region in sent_to.unwrap_or(&everywhere) {
            let reply = self.client.recall(issued.clone(), *region)?;
            let ending = match self.await_answer(issued.id, &reply).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Recalled(_))) => continue,
                ending => self.look_behind(ending?, issued, Some(&[*region])).await?,
            };
            match ending {
                Ending::Answered((_, Ok(_))) => return Ok(ending),
                Ending::Answered(_) => last_word = ending,
                Ending::NoEffect | Ending::Unread => {}
            }
        }
        Ok(last_word)
    }

    /// The answer to an earlier run's copy, if there was one that this ending of ours hides.
    async fn look_behind(
        &self,
        ending: Ending,
        issued: &Issued,
        sent_to: Option<&[RegionId]>,
    ) -> Result<Ending> {
        let until = match ending {
            Ending::Answered((tick, Err(why))) if may_hide_success(why) => tick,
            Ending::Answered(_) => return Ok(ending),
            Ending::NoEffect | Ending::Unread => Tick::NEVER,
        };
        // The repeat may have gone to other regions.
        let sent_to = sent_to.filter(|_| !matches!(ending, Ending::Unread));
        Ok(match (self.inquire(issued, sent_to, until).await?, ending) {
            (Some(found), _) => Ending::Answered(found),
            (None, Ending::Unread) => Ending::NoEffect,
            (None, ending) => ending,
        })
    }

    async fn inquire(
        &self,
        issued: &Issued,
        sent_to: Option<&[RegionId]>,
        until: Tick,
    ) -> Result<Option<Finding>> {
        let inquiry = Inquiry::new(self.client.world(), issued, sent_to, until);
        find_answer(&self.client, inquiry, self.recording.as_deref()).await
    }

    async fn present(&self) -> Result<Tick> {
        let regions = Vec::from_iter(self.client.world().region_ids());
        loop {
            match self.client.confirm_time(&regions, SEARCH_PATIENCE).await {
                Err(Error::TimeUnknown(_)) => {}
                time => return Ok(time?.tick),
            }
        }
    }
}
