//! Has the council enact a signed draft, step by step.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_client::{Blocks, Client, Report};
use baton_console::OutcomeUnknown;
use baton_protocol::{
    Amendment, Bill, Commit, Edition, EditionId, Hash, Hashed, RegionId, ServerId, Verifier,
};
use baton_setup::{Draft, WorldFolder};

use crate::{
    Progress, Reports, check_addresses,
    progress::{check_quorums, check_quorums_afresh},
    why_void,
};

pub const REFUSED: &str = "the reconfiguration is refused";

const GLANCE: Duration = Duration::from_millis(10);
const SURVEY_GAP: Duration = Duration::from_millis(250);
/// A group that has a quorum commits a block well within this time.
const BLOCK_PATIENCE: Duration = Duration::from_secs(3);
/// A sound server on an ordinary link answers well within this time.
const BRIEF_SURVEY: Duration = Duration::from_secs(2);
/// A survey does not wait for a server whose handshake has failed. A sound one is dialled again, and
/// answers, well within this time.
const REDIAL_PATIENCE: Duration = Duration::from_secs(5);

pub struct Submitter<'a> {
    pub client: &'a Client,
    /// Where to note what has been sent, so that a later try knows of it.
    pub folder: Option<&'a WorldFolder>,
    /// How long to wait for servers, each time.
    pub timeout: Duration,
}

impl Submitter<'_> {
    /// Asks every server how it is.
    pub fn survey(&self) -> Result<Vec<(ServerId, Option<Report>)>> {
        self.survey_until(|_| true)
    }

    /// Asks again for a while, if the reports do not suffice and some are missing.
    fn survey_until(
        &self,
        suffice: impl Fn(&Reports) -> bool,
    ) -> Result<Vec<(ServerId, Option<Report>)>> {
        let deadline = Instant::now() + self.timeout.min(REDIAL_PATIENCE);
        loop {
            let reports = self.client.survey(self.timeout)?;
            let answers = reports.iter().filter(|(_, report)| report.is_some()).count();
            if answers == reports.len()
                || (answers > 0 && suffice(&reports))
                || Instant::now() >= deadline
            {
                ensure!(answers > 0, "no server answers");
                return Ok(reports);
            }
            thread::sleep(SURVEY_GAP);
        }
    }

    /// Returns once the last step is enacted. Each waits until the groups have made the one before, and
    /// `watch` is meanwhile shown how far they are. It ends the wait by failing.
    pub fn enact(
        &self,
        draft: &Draft,
        mut watch: impl FnMut(&Progress) -> Result<()>,
    ) -> Result<()> {
        self.enact_step(draft)?;
        for step in draft.steps().skip(1) {
            let mut go_on = || {
                let world = self.client.world();
                // The council may move with the seats, and another agency must find the rest there if we
                // are stopped. We ourselves can go on without that.
                let rest = Some(Arc::new(step.to_petition()));
                self.client.petitions(rest, self.timeout.min(BRIEF_SURVEY)).wait().ok();
                while self.taker_of(&step.amendment).is_none() && why_void(world, step).is_none() {
                    let reports = self.client.survey(self.timeout.min(BRIEF_SURVEY))?;
                    if check_quorums(world, &step.amendment, &reports, |it| self.edition_of(it))
                        .is_ok()
                    {
                        break;
                    }
                    watch(&Progress::of_draft(self.client, draft, &reports))?;
                    thread::sleep(SURVEY_GAP);
                }
                self.enact_step(step)
            };
            let is_dead = || match self.taker_of(&step.amendment) {
                Some(taker) => taker != step.amendment.hash(),
                None => why_void(self.client.world(), step).is_some(),
            };
            go_on().map_err(|error| match is_dead() {
                true => error.context("its first steps are enacted, and the rest never will be"),
                false => error.context(OutcomeUnknown(
                    "its first steps are enacted: submit it again for the rest".into(),
                )),
            })?;
        }
        Ok(())
    }

    /// How far the groups have got, by the servers that answer soon.
    pub fn glance(&self, draft: &Draft) -> Result<Progress> {
        let reports = self.client.survey(self.timeout.min(BRIEF_SURVEY))?;
        Ok(Progress::of_draft(self.client, draft, &reports))
    }

    /// Shows `watch` how far the groups have got until they are whole, even if no server answers for now.
    pub fn follow(
        &self,
        draft: &Draft,
        mut watch: impl FnMut(&Progress) -> Result<()>,
    ) -> Result<()> {
        loop {
            let progress =
                Progress::of_draft(self.client, draft, &self.client.survey(self.timeout)?);
            watch(&progress)?;
            if progress.is_whole {
                return Ok(());
            }
            thread::sleep(SURVEY_GAP);
        }
    }

    fn taker_of(&self, amendment: &Amendment) -> Option<Hash> {
        amendment.taker(self.client.world())
    }

    fn enact_step(&self, step @ Draft { amendment, .. }: &Draft) -> Result<()> {
        // A standby's takeover may get in first, and the bill is then sent again on top of that.
        while self.taker_of(amendment).is_none() {
            let newest = self.client.world().edition().id();
            // Once an amendment has its number, as another agency may have seen to, that is the answer.
            if let (Err(error), None) = (self.send(step), self.taker_of(amendment)) {
                why_void(self.client.world(), step).map_or(Ok(()), Err).context(REFUSED)?;
                let doubt = "it was submitted before, or left with the control plane, and may yet be enacted. \
                             It is not sent now";
                return Err(match self.was_submitted(amendment)? {
                    true => error.context(OutcomeUnknown(doubt.into())),
                    false => error,
                });
            }
            self.await_edition_after(newest)?;
        }
        ensure!(
            self.taker_of(amendment) == Some(amendment.hash()),
            "another reconfiguration was enacted first, so this one must be drafted and signed again"
        );
        Ok(())
    }

    fn await_edition_after(&self, known: EditionId) -> Result<()> {
        let deadline = Instant::now() + self.timeout;
        while self.client.world().edition().id() == known {
            ensure!(
                Instant::now() < deadline,
                OutcomeUnknown(
                    "the control plane has not enacted it yet, as it cannot without a quorum, or while it waits \
                     for the last one's new server. It still may: see `baton amend status`, and submit it again"
                        .into()
                )
            );
            thread::sleep(GLANCE);
        }
        Ok(())
    }

    fn was_submitted(&self, amendment: &Hashed<Amendment>) -> Result<bool> {
        Ok(self.folder.map_or(Ok(false), |folder| folder.was_submitted(amendment))?)
    }

    fn send(&self, step: &Draft) -> Result<()> {
        why_void(self.client.world(), step).map_or(Ok(()), Err)?;
        let (world, reports) = (self.client.world(), self.survey_for(step)?);
        if self.taker_of(&step.amendment).is_none() {
            let is_open = world.edition().takes(&step.amendment);
            let amendment = &match is_open {
                true => Hashed::new(step.amendment.upon(world.edition())),
                false => step.amendment.clone(),
            };
            amendment
                .check_signers(world, &step.seals.keys().copied().collect())
                .context(REFUSED)?;
            let commits = |it| self.edition_of(it);
            check_quorums_afresh(world, amendment, &reports, commits, || self.survey_for(step))?
                .context(REFUSED)?;
            check_addresses(world, step, &reports).context(REFUSED)?;
            let bill = self
                .bill(&Draft { amendment: amendment.clone(), ..step.clone() })
                .context(REFUSED)?;
            Verifier::new(world.clone()).bill(&bill).context(REFUSED)?;
            amendment.check_is_as_shown(world).context(REFUSED)?;
            self.folder.iter().try_for_each(|folder| folder.mark_submitted(&step.amendment))?;
            self.client.submit_bill(Arc::new(bill)).context(REFUSED)?;
        }
        Ok(())
    }

    /// A survey that does not wait for a few silent servers, if the amendment can do without them.
    fn survey_for(&self, step: &Draft) -> Result<Vec<(ServerId, Option<Report>)>> {
        let (world, mut patience) = (self.client.world(), BRIEF_SURVEY / 4);
        let suffice = |reports: &Reports| {
            let is_silent =
                |id: &&ServerId| reports.iter().any(|(it, report)| it == *id && report.is_none());
            world.edition().groups().all(|it| it.iter().filter(is_silent).count() <= world.f())
                && check_quorums(world, &step.amendment.upon(world.edition()), reports, |_| None)
                    .is_ok()
                && check_addresses(world, step, reports).is_ok()
        };
        while 2 * patience < self.timeout {
            let reports = self.client.survey(patience)?;
            if suffice(&reports) {
                return Ok(reports);
            }
            patience *= 2;
        }
        self.survey_until(suffice)
    }

    /// That of a block which the region commits while we wait.
    fn edition_of(&self, region: RegionId) -> Option<EditionId> {
        let blocks = self.client.subscribe(region, None).ok()?;
        // The first block of a stream may be the last before a halt.
        blocks.next(BLOCK_PATIENCE).ok()?;
        Some(blocks.next(BLOCK_PATIENCE).ok()?.header().edition)
    }

    /// Fetches the proofs that the council needs.
    fn bill(&self, step: &Draft) -> Result<Bill> {
        let edition = self.client.world().edition();
        let regions = step.amendment.closings_needed(edition);
        let streams = regions.iter().map(|region| self.client.subscribe(*region, None));
        let streams = streams.collect::<Result<Vec<_>, _>>()?;
        let closings = regions.iter().zip(streams).map(|(region, blocks)| {
            let is_present = |it: &Arc<Commit>| it.header.edition >= edition.roster_since(*region);
            let surveyed = self.client.closing(*region).filter(is_present);
            surveyed.map_or_else(|| self.closing(edition, &blocks), Ok)
        });
        Ok(step.clone().into_bill(closings.collect::<Result<_>>()?))
    }

    /// The server that is asked may be behind.
    fn closing(&self, edition: &Edition, blocks: &Blocks) -> Result<Arc<Commit>> {
        loop {
            let block = blocks.next(self.timeout)?;
            if block.header().edition >= edition.roster_since(block.region()) {
                return Ok(block.certified.commit.clone());
            }
        }
    }
}
