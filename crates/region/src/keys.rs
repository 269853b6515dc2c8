//! What a region knows of keys: the bindings of those whose home it is, and its vacant ids.

use baton_protocol::{
    AgencyId, Binding, Edition, EntityId, KeyDigest, KeyRecords, Removal, Tick, Vacancy,
};

use crate::ledger::{self, Ledger};

pub(crate) struct Keys {
    bindings: Ledger<(AgencyId, KeyDigest), Binding>,
    /// How many of each agency's keys are bound.
    bound: Ledger<AgencyId, u32>,
    vacancies: Ledger<(AgencyId, EntityId), Vacancy>,
}

#[derive(Default)]
pub(crate) struct UndoLog {
    bindings: ledger::UndoLog<(AgencyId, KeyDigest), Binding>,
    bound: ledger::UndoLog<AgencyId, u32>,
    vacancies: ledger::UndoLog<(AgencyId, EntityId), Vacancy>,
}

fn binding_lasts(binding: &Binding, now: Tick) -> bool {
    !matches!(binding, Binding::Freed(removal) if removal.until < now)
}

fn vacancy_lasts(vacancy: &Vacancy, now: Tick) -> bool {
    let (Vacancy::Reserved { until } | Vacancy::Removed(Removal { until, .. })) = vacancy;
    now <= *until
}

impl Keys {
    pub fn restore(KeyRecords { bindings, vacancies }: KeyRecords) -> Self {
        let bindings = Ledger::<_, _>::from_iter(bindings);
        let bound = bindings.iter().filter(|(_, binding)| matches!(binding, Binding::To { .. }));
        let agencies = Vec::from_iter(bound.map(|((agency, _), _)| *agency));
        let bound = agencies.chunk_by(|a, b| a == b).map(|all| (all[0], all.len() as u32));
        Self { bindings, bound: bound.collect(), vacancies: Ledger::from_iter(vacancies) }
    }

    pub fn binding(&self, agency: AgencyId, key: KeyDigest, now: Tick) -> Option<Binding> {
        self.bindings.get(&(agency, key)).copied().filter(|it| binding_lasts(it, now))
    }

    pub fn bound(&self, agency: AgencyId) -> u32 {
        self.bound.get(&agency).copied().unwrap_or(0)
    }

    pub fn set_binding(&mut self, agency: AgencyId, key: KeyDigest, binding: Binding) {
        let count =
            |binding: Option<&Binding>| u32::from(matches!(binding, Some(Binding::To { .. })));
        let others = self.bound(agency) - count(self.bindings.get(&(agency, key)));
        self.bound.insert(agency, others + count(Some(&binding)));
        self.bindings.insert((agency, key), binding);
    }

    pub fn vacancy(&self, agency: AgencyId, id: EntityId, now: Tick) -> Option<Vacancy> {
        self.vacancies.get(&(agency, id)).copied().filter(|it| vacancy_lasts(it, now))
    }

    pub fn set_vacancy(&mut self, agency: AgencyId, id: EntityId, vacancy: Vacancy) {
        self.vacancies.insert((agency, id), vacancy);
    }

    pub fn fill(&mut self, agency: AgencyId, id: EntityId) {
        self.vacancies.remove((agency, id));
    }

    pub fn is_reserved(&self, edition: &Edition, id: EntityId, now: Tick) -> bool {
        let has_it = |it| matches!(self.vacancy(it, id, now), Some(Vacancy::Reserved { .. }));
        !self.vacancies.is_empty() && edition.agency_ids().any(has_it)
    }

    pub fn unexpired(&self, now: Tick) -> KeyRecords {
        KeyRecords {
            bindings: self.bindings.list(|it| binding_lasts(it, now)),
            vacancies: self.vacancies.list(|it| vacancy_lasts(it, now)),
        }
    }

    pub fn free_expired(&mut self, now: Tick) {
        self.bindings.keep(|it| binding_lasts(it, now));
        self.vacancies.keep(|it| vacancy_lasts(it, now));
    }

    pub fn commit(&mut self) {
        self.bindings.commit();
        self.bound.commit();
        self.vacancies.commit();
    }

    pub fn swap_undo_log(&mut self, other: &mut UndoLog) {
        self.bindings.swap_undo_log(&mut other.bindings);
        self.bound.swap_undo_log(&mut other.bound);
        self.vacancies.swap_undo_log(&mut other.vacancies);
    }

    pub fn undo(&mut self) {
        self.bindings.undo();
        self.bound.undo();
        self.vacancies.undo();
    }
}
