//! A recorder's dealings with the council: it gets its name, signs for what it has synced, and gives
//! the name up at its end.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use baton_client::Session;
use baton_protocol::*;
use baton_transport::now;

use crate::view::RecorderView;

pub const HOLD_S: u32 = 3_600;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The council is hurried once its entry is behind by one part in so many of the hold. That is sooner
/// than operators are warned.
const HURRIED_AT_ONE_IN: u32 = 8;

/// The recorder that the operator asks for.
pub struct Application {
    pub agency: AgencyId,
    pub name: String,
    /// Whether the name was given, or came with the folder. One that is only made of the folder's own
    /// name may be another machine's, whose death we would hide.
    pub is_chosen: bool,
    pub regions: RegionSet,
    pub hold_s: Option<u32>,
    /// Its own agency's key, and any others with which the world's folder can consent.
    pub keys: Vec<SecretKey>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unasked,
    Asked,
    Named(RecorderId),
    /// It needs no name any more, and the council lists none.
    Over,
}

pub struct Naming {
    application: Application,
    stage: Stage,
    next_ask: Moment,
}

impl Naming {
    pub fn new(application: Application) -> Self {
        Self { application, stage: Stage::Unasked, next_ask: Moment(0) }
    }

    /// Its name, once the council lists it or has been asked to.
    pub fn name(&self) -> Option<&str> {
        matches!(self.stage, Stage::Asked | Stage::Named(_)).then_some(&self.application.name)
    }

    /// Whether the council has been asked for the name, and has yet to give it.
    pub fn is_waiting(&self) -> bool {
        self.stage == Stage::Asked
    }

    /// Whether it is known to hold no name.
    pub fn is_over(&self) -> bool {
        self.stage == Stage::Over || (self.stage == Stage::Unasked && !self.application.is_chosen)
    }

    pub fn add_key(&mut self, key: SecretKey) {
        self.application.keys.push(key);
    }

    /// Asks for the name until the council lists it. Fails if it cannot be had, or has been dropped.
    pub fn seek(&mut self, session: &mut Session, until: Tick) -> Result<()> {
        let Some(clock) = self.fresh_clock(session) else { return Ok(()) };
        let (world, due) = (session.world().clone(), session.time(now()).tick);
        let (entry, Application { agency, name, regions, hold_s, .. }) =
            (clock.entry(&world), &self.application);
        let listed = entry.annex.recorders.find(*agency, name);
        let terms = match (self.stage, listed) {
            (Stage::Named(id), _) if listed.is_none_or(|it| it.terms.id() != id) => {
                bail!(
                    "the recorder {name} has been dropped. Run this again to ask for the name anew"
                )
            }
            (Stage::Named(_) | Stage::Over, _) => return Ok(()),
            // It only copies ticks that have passed, which a name could not bring back.
            (Stage::Unasked, None) if until <= due => return Ok(()),
            (_, None) => RecorderTerms {
                agency: *agency,
                name: name.clone(),
                regions: regions.clone(),
                hold_s: hold_s.unwrap_or(HOLD_S),
                asked_at: entry.height,
            },
            (_, Some(listed)) => {
                self.check_it_is_ours(&world, listed)?;
                if listed.named_at.is_some() {
                    self.stage = Stage::Named(listed.terms.id());
                    return Ok(());
                }
                listed.terms.clone()
            }
        };
        let signed = Filing::Name(terms).signed(&world, &self.application.keys);
        ensure!(
            listed.is_some() || entry.is_changed_by(&world, &signed),
            "the council has no room for another recorder. An agency can have {UNNAMED_RECORDERS_MAX} \
             that wait for consent: have some approved, or drop some with `baton recorders drop`"
        );
        self.stage = Stage::Asked;
        if let Some(listed) =
            listed.filter(|it| signed.signers().all(|ours| it.backers.contains(&ours)))
        {
            let view = RecorderView::new(&world, entry, listed);
            bail!(
                "the agencies have yet to name this recorder, so the servers would not keep its ticks.\n\
                 {}\nThen run this again. To record with no name, which may leave gaps, add --unnamed",
                view.how_to_approve()
            );
        }
        session.file(now(), signed);
        session.hurry_council(now());
        Ok(())
    }

    /// The tick after which the servers keep a region's ticks for named recorders, or will once we are one.
    /// `None` if we are to have no name.
    pub fn owed_after(
        &self,
        session: &Session,
        region: RegionId,
        (due, until): (Tick, Tick),
    ) -> Option<Tick> {
        let (entry, Application { agency, name, .. }) =
            (session.clock().entry(session.world()), &self.application);
        let recorders = &entry.annex.recorders;
        (until > due || recorders.find(*agency, name).is_some())
            .then(|| recorders.recorded(region).unwrap_or(entry.reached))
    }

    /// The tick after which the servers keep a region's ticks for this very name, whatever others have.
    pub fn signed(&self, session: &Session, region: RegionId) -> Option<Tick> {
        let (entry, Application { agency, name, .. }) =
            (session.clock().entry(session.world()), &self.application);
        let listed = entry.annex.recorders.find(*agency, name)?;
        listed.progress.as_ref().map(|it| it.of(region)).or(listed.named_at)
    }

    /// Signs for ticks that have been synced. `progress` is given the council's list, and told how many ticks
    /// a region may be behind the clock before that counts against the hold.
    pub fn confirm(
        &self,
        session: &mut Session,
        progress: impl FnOnce(&Recorders, u32) -> Option<RecorderProgress>,
    ) {
        let (world, Application { agency, name, keys, .. }) =
            (session.world().clone(), &self.application);
        let entry = session.clock().entry(&world);
        let listed = entry.annex.recorders.find(*agency, name);
        let Some(listed) = listed.filter(|it| self.stage == Stage::Named(it.terms.id())) else {
            return;
        };
        let slack = entry.holds(&world).of(&listed.terms) / HURRIED_AT_ONE_IN;
        // With the delay of the entry, that is still short of a warning.
        let Some(progress) = progress(&entry.annex.recorders, slack / 2) else { return };
        let mut excused = listed.progress.iter().flat_map(|it| &it.halted);
        let is_overdue = progress.tick.since(listed.tick()) > slack
            || excused.any(|(region, tick)| progress.of(*region).since(*tick) > slack);
        let (is_first, id) = (listed.progress.is_none(), listed.terms.id());
        let own = keys.iter().filter(|it| it.public() == world.edition().agency(*agency).key);
        session.file(now(), Filing::Receipt(id, progress).signed(&world, own));
        if is_overdue || is_first {
            session.hurry_council(now());
        }
    }

    /// Has the name dropped, since the world must not wait for a recording that is over. Call it until
    /// that [is done](Naming::is_over). The name is left to a copy that has got beyond our `place`.
    pub fn give_up(&mut self, session: &mut Session, place: impl Fn(RegionId) -> Option<Tick>) {
        let Some(clock) = self.fresh_clock(session) else { return };
        let (world, Application { agency, name, keys, .. }) =
            (session.world().clone(), &self.application);
        let listed = clock.entry(&world).annex.recorders.find(*agency, name);
        let is_ahead = |it: &ListedRecorder| {
            let has = |region| it.progress.as_ref().map(|it| it.of(region));
            it.terms.regions.iter().any(|region| has(region) > place(region))
        };
        match listed.filter(|it| self.check_it_is_ours(&world, it).is_ok()) {
            Some(listed) if is_ahead(listed) => {
                tracing::warn!(
                    "another copy of this recorder has got further, and keeps the name {name}: if that is over too, drop it"
                );
                return self.stage = Stage::Over;
            }
            Some(listed) => {
                self.stage = Stage::Named(listed.terms.id());
                session.file(now(), Filing::Drop(listed.terms.id()).signed(&world, keys));
            }
            // Our request may yet be carried.
            None if self.stage == Stage::Asked => {}
            None => return self.stage = Stage::Over,
        }
        session.hurry_council(now());
    }

    /// The clock as a quorum of the council has it, if it is time to look again.
    fn fresh_clock(&mut self, session: &mut Session) -> Option<ClockState> {
        let now = now();
        (now.steady >= self.next_ask && session.reach_council(now).is_ok()).then(|| {
            self.next_ask = now.steady + ASK_AGAIN_AFTER;
            session.clock().clone()
        })
    }

    fn check_it_is_ours(&self, world: &World, listed: &ListedRecorder) -> Result<()> {
        let Application { agency, name, is_chosen, regions, hold_s, .. } = &self.application;
        ensure!(
            *is_chosen || self.stage != Stage::Unasked,
            "our agency has a recorder called {name} already. Give this one another --name, or \
             add `--name {name}` if it takes that one's place"
        );
        ensure!(
            listed.terms.regions == *regions && hold_s.is_none_or(|it| it == listed.terms.hold_s),
            "the recorder {name} is listed with other regions or another --hold. Give this one \
             another --name, or first run `baton recorders drop {}/{name}`",
            world.edition().agency(*agency).name
        );
        Ok(())
    }
}
