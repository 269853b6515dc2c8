//! A takeover comes unannounced, and must not void what agencies are signing. So a draft may be enacted on
//! any edition that only takeovers have made of the one that it names.
//!
//! But clauses name seats, and people sign for servers. So a draft is void once it would retire a server, take
//! an agency's seat or undo a replacement, and its signers were not shown that. The council asks this when it
//! takes a bill, and nobody asks it of a stored one.

use std::collections::BTreeSet;

use crate::*;

impl Amendment {
    /// The same changes to this edition, under the same signatures.
    pub fn upon(&self, edition: &Edition) -> Self {
        let signed = self.as_signed();
        let (amends, follows, mut clauses) = (signed.amends, signed.follows, Vec::new());
        let is_later = (amends, follows) != (edition.id(), edition.hash());
        let expelled = BTreeSet::from_iter(signed.expelled());
        for clause in &signed.clauses {
            let (&Clause::Reseat { region, seat, server }, true) =
                (clause, edition.plays_format12())
            else {
                clauses.push(clause.clone());
                continue;
            };
            let has_stood_in = |holder| {
                is_later
                    && edition.is_retired(server)
                    && edition.former_group(region).get(seat.index()) == Some(&server)
                    && edition.agency_of(server) == edition.agency_of(holder)
            };
            let in_its_place = match edition.server_at(region, seat) {
                Some(holder) if holder == server || has_stood_in(holder) => Some(Vec::new()),
                Some(holder) if is_later && expelled.contains(&edition.agency_of(holder)) => {
                    edition.passing_on(region, seat, server)
                }
                _ => None,
            };
            clauses.extend(in_its_place.map_or(vec![clause.clone()], |it| {
                [vec![Clause::Seated { region, seat, server }], it].concat()
            }));
        }
        clauses.extend(is_later.then_some(Clause::SignedFor { amends, follows }));
        Self::to(edition, clauses)
    }

    /// What the agencies have signed.
    pub fn as_signed(&self) -> Self {
        let (amends, follows, clauses) = match self.clauses.split_last() {
            Some((&Clause::SignedFor { amends, follows }, clauses)) => (amends, follows, clauses),
            _ => (self.amends, self.follows, &self.clauses[..]),
        };
        let mut seated = None;
        let as_signed = |clause: &Clause| match *clause {
            Clause::Seated { region, seat, server } => {
                seated = Some((region, seat));
                Some(Clause::Reseat { region, seat, server })
            }
            Clause::Reseat { region, seat, .. } | Clause::Promise { region, seat, .. }
                if seated == Some((region, seat)) =>
            {
                None
            }
            _ => Some(clause.clone()),
        };
        Self { amends, follows, clauses: clauses.iter().filter_map(as_signed).collect() }
    }

    fn expelled(&self) -> impl Iterator<Item = AgencyId> {
        self.clauses.iter().filter_map(|clause| match clause {
            Clause::Expel { agency, .. } => Some(*agency),
            _ => None,
        })
    }

    /// The known editions that this draft may be enacted on, the oldest first.
    pub fn bases<'a>(&self, world: &'a World) -> impl Iterator<Item = &'a Edition> {
        let editions =
            (self.amends.0..=u16::MAX).map_while(|id| world.edition_named(EditionId(id)));
        editions.filter(|edition| edition.takes(self))
    }

    /// The hash of the draft that has been enacted in this one's place, which may be itself.
    pub fn taker(&self, world: &World) -> Option<Hash> {
        let later =
            world.amendments_after(self.bases(world).next().map_or(self.amends, Edition::id));
        let mut drafts = later.map(|it| &it.bill.amendment).filter(|it| it.takeover().is_none());
        drafts.next().map(|it| it.as_signed().hash())
    }

    /// The edition that this draft was made for. A later step's is what the earlier ones would have made with
    /// no takeover.
    pub fn drafted_for(&self, world: &World) -> Result<Edition, AmendmentError> {
        self.predecessor(world).cloned().or_else(|unknown| {
            let enacted = self.bases(world).next().and_then(Edition::enacted).ok_or(unknown)?;
            let step = enacted.bill.amendment.as_signed();
            step.drafted_for(world)?.after(&step, world.f())
        })
    }

    /// The servers that this draft retires, at once or when all promised seats have been claimed.
    pub fn retires(
        &self,
        before: &Edition,
        f: usize,
    ) -> Result<BTreeSet<ServerId>, AmendmentError> {
        let amendment = self.upon(before);
        let then = before.amended(&amendment, f)?.as_promised(f, |_| true);
        let anyway = before.as_promised(f, |_| true);
        let leavers =
            amendment.seats().filter_map(|(region, seat, _)| before.server_at(region, seat));
        let is_its_doing = |it: &ServerId| !anyway.is_retired(*it);
        let all = before.active_servers().filter(is_its_doing).chain(leavers);
        Ok(all.filter(|it| then.is_retired(*it)).collect())
    }

    /// The servers that are being replaced, and that this draft would leave seated for good.
    fn reprieves(&self, before: &Edition, f: usize) -> Result<BTreeSet<ServerId>, AmendmentError> {
        let [anyway, then] =
            [before, &before.after(self, f)?].map(|it| it.as_promised(f, |_| true));
        let replaced = before.active_servers().filter(|it| before.successor_of(*it).is_some());
        Ok(replaced.filter(|it| anyway.is_retired(*it) && !then.is_retired(*it)).collect())
    }

    /// Refuses a draft that would do more to the edition `now` than to the one that it was made for. An
    /// expulsion is signed against all of an agency's servers, so none of those can void it.
    pub fn check_stands(
        &self,
        drafted: &Edition,
        now: &Edition,
        f: usize,
    ) -> Result<(), AmendmentError> {
        if drafted.hash() == now.hash() {
            return Ok(());
        }
        let (shown, amendment) = (self.retires(drafted, f)?, self.upon(now));
        let check = || {
            let after = now.amended(&amendment, f)?;
            let strangers = amendment.seats().filter_map(|(region, seat, _)| {
                let (was, is) = drafted.server_at(region, seat).zip(now.server_at(region, seat))?;
                (drafted.agency_of(was) != now.agency_of(is)).then_some(is)
            });
            let mut unshown = strangers.chain(&self.retires(now, f)? - &shown);
            let victim = unshown.find(|it| after.is_member(after.agency_of(*it)));
            victim.map_or(Ok(()), |it| Err(AmendmentError::Unshown(it)))?;
            let reprieved = &self.reprieves(now, f)? - &self.reprieves(drafted, f)?;
            reprieved.first().map_or(Ok(()), |it| Err(AmendmentError::Unreplaced(*it)))
        };
        check().map_err(|why| AmendmentError::Void(why.into()))
    }

    /// The same for the amendment of a bill, which names the edition that it is to be enacted on.
    pub fn check_is_as_shown(&self, world: &World) -> Result<(), AmendmentError> {
        let draft = self.as_signed();
        draft.check_stands(&draft.drafted_for(world)?, self.predecessor(world)?, world.f())
    }
}

impl Edition {
    /// The edition that a draft would make of this one, whoever has signed it.
    pub fn after(&self, draft: &Amendment, f: usize) -> Result<Self, AmendmentError> {
        self.amended(&draft.upon(self), f)
    }

    /// What gives away an expelled agency's seat, if the server that it was `meant` for has since been retired or
    /// is being replaced. The agency's own claim can bring about either.
    fn passing_on(&self, region: RegionId, seat: Seat, meant: ServerId) -> Option<Vec<Clause>> {
        let agency = self.servers().get(meant.index())?.agency;
        let server = if self.is_retired(meant) {
            let taken = Vec::from_iter(self.group(region).iter().map(|it| self.agency_of(*it)));
            let (former, successors) = (self.former_group(region), self.successors());
            let may_sit =
                |it: &ServerId| !taken.contains(&self.agency_of(*it)) && !successors.contains(it);
            self.server_ids().filter(|it| !self.is_retired(*it) && may_sit(it)).min_by_key(
                |it| {
                    let load = self.hosted_by(*it).count();
                    (self.agency_of(*it) != agency, load == 0, !former.contains(it), load)
                },
            )?
        } else {
            meant
        };
        let promise =
            self.successor_of(server).map(|server| Clause::Promise { region, seat, server });
        (server != meant || promise.is_some())
            .then(|| [Clause::Reseat { region, seat, server }].into_iter().chain(promise).collect())
    }
}
