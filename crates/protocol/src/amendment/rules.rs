//! What an amendment may change, and whose signatures it needs.

use std::collections::BTreeSet;

use crate::*;

/// Why an amendment cannot be enacted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmendmentError {
    #[error("it follows epoch {amends}, and the world has gone on to epoch {newest}")]
    Outdated { amends: EditionId, newest: EditionId },
    #[error(
        "it was drafted for another world, or on top of a reconfiguration that was not enacted"
    )]
    OtherPredecessor,
    #[error("it changes nothing")]
    Empty,
    #[error(
        "it takes more than {BILL_BYTES_MAX} bytes, or about ten thousand changes of member, so split it"
    )]
    TooLarge,
    #[error("the world has no room for another agency, server or epoch")]
    Full,
    #[error("the world has no agency {0}")]
    NoSuchAgency(AgencyId),
    #[error("{0} is expelled, and can be given nothing")]
    Expelled(String),
    #[error("{0:?} is or was another agency's name, or is not 1 to 64 letters, digits, - and _")]
    BadName(String),
    #[error(transparent)]
    BadQuotas(CharterError),
    #[error("it would expel agency {1}, and leave it a server in region {0}")]
    StillSeated(RegionId, AgencyId),
    #[error("the world has no server {0}")]
    NoSuchServer(ServerId),
    #[error("the world has no region {0}")]
    NoSuchRegion(RegionId),
    #[error("region {0} has no member {1}")]
    NoSuchSeat(RegionId, Seat),
    #[error("{0} is not an Ed25519 public key, or is or was another member's")]
    BadKey(PublicKey),
    #[error("server {1} is in region {0}'s group already")]
    AlreadySeated(RegionId, ServerId),
    #[error("it would give agency {1} two servers in region {0}")]
    TwoSeats(RegionId, AgencyId),
    #[error(
        "it changes more than f members of region {0} at once, so those who stay would not be a quorum"
    )]
    TooManySeats(RegionId),
    #[error("nothing proves that the last change of region {0}'s members is over")]
    Unfinished(RegionId),
    #[error("it is not a standby's takeover of a silent server of its own agency")]
    NoTakeover,
    #[error(
        "it promises a seat to server {0}, which is no standby, or is of a world that has yet to be upgraded"
    )]
    NoSuccessor(ServerId),
    #[error("it gives a seat to server {0}, which has been retired since it was drafted")]
    TakenOver(ServerId),
    #[error("it would now take the place of server {0}, which its signers were not shown")]
    Unshown(ServerId),
    #[error("it would now keep server {0} in a group, though that is being replaced")]
    Unreplaced(ServerId),
    #[error("it is void, and must be drafted again, since a server has taken over meanwhile: {0}")]
    Void(Box<AmendmentError>),
    #[error("it needs {0}")]
    TooFewSigners(String),
    #[error("its proof does not enact it")]
    NotEnacted,
    #[error(transparent)]
    Unproven(#[from] ProofError),
}

impl From<AmendmentError> for ProofError {
    fn from(why: AmendmentError) -> Self {
        if let AmendmentError::Unproven(why) = why { why } else { Self::WrongContent }
    }
}

impl Amendment {
    /// The edition that it amends.
    pub fn predecessor<'a>(&self, world: &'a World) -> Result<&'a Edition, AmendmentError> {
        let edition = world.edition_named(self.amends);
        let edition = edition.ok_or(ProofError::UnknownEdition(self.amends))?;
        (edition.hash() == self.follows).then_some(edition).ok_or(AmendmentError::OtherPredecessor)
    }

    /// The edition that it would make, whoever has signed it.
    pub fn outcome(&self, world: &World) -> Result<Edition, AmendmentError> {
        self.predecessor(world)?.amended(self, world.f())
    }

    /// The agency whose own affair it is, if it only changes that agency's key or servers.
    pub fn affair_of(&self, edition: &Edition) -> Option<AgencyId> {
        // An id that is not the edition's is of a server that this amendment adds.
        let owner = |server: &ServerId| Some(edition.servers().get(server.index())?.agency);
        let concerned = self.clauses.iter().map(|clause| match clause {
            Clause::AddServer { agency, .. } | Clause::Rekey { agency, .. } => {
                Some([Some(*agency), None])
            }
            Clause::Address { server, .. } | Clause::Retire(server) | Clause::Pardon(server) => {
                Some([owner(server), None])
            }
            Clause::Reseat { region, seat, server }
            | Clause::Seated { region, seat, server }
            | Clause::Promise { region, seat, server } => {
                Some([edition.server_at(*region, *seat).as_ref().and_then(owner), owner(server)])
            }
            Clause::Steward { region, agency } => {
                let is_known = region.index() < edition.groups().len();
                Some([is_known.then(|| edition.steward(*region)), Some(*agency)])
            }
            Clause::Crews
            | Clause::Format10
            | Clause::Format11
            | Clause::Format12
            | Clause::SignedFor { .. } => Some([None, None]),
            Clause::Admit(_)
            | Clause::Quotas { .. }
            | Clause::Expel { .. }
            | Clause::TakeOver(_) => None,
        });
        let concerned = concerned.collect::<Option<Vec<_>>>()?;
        let concerned = BTreeSet::from_iter(concerned.into_iter().flatten().flatten());
        concerned.first().copied().filter(|_| concerned.len() == 1)
    }

    /// P7: no one agency can make an amendment, and none can block one. An agency's own affair takes
    /// f others. Over two thirds of the agencies that hold seats can make any amendment.
    pub fn check_signers(
        &self,
        world: &World,
        signers: &BTreeSet<AgencyId>,
    ) -> Result<(), AmendmentError> {
        self.check_signers_in(world, self.predecessor(world)?, signers)
    }

    /// The same, where the edition that it amends may be yet to be enacted.
    pub fn check_signers_in(
        &self,
        world: &World,
        edition: &Edition,
        signers: &BTreeSet<AgencyId>,
    ) -> Result<(), AmendmentError> {
        let (seated, f) = (edition.seated_agencies(), world.f());
        let (most, affair) = (2 * seated.len() / 3 + 1, self.affair_of(edition));
        let count_but = |own| seated.intersection(signers).filter(|it| Some(**it) != own).count();
        if count_but(None) >= most
            || self.only_upgrades(world, edition)
            || affair.is_some_and(|own| signers.contains(&own) && count_but(affair) >= f)
        {
            return Ok(());
        }
        let anything = format!("{most} of the {} voting agencies", seated.len());
        let own = affair.and_then(|own| edition.agencies().get(own.index()));
        Err(AmendmentError::TooFewSigners(match own {
            Some(own) => format!(
                "the signatures of {} and of {f} more that vote, or else those of {anything}",
                own.name
            ),
            None => format!("the signatures of {anything}"),
        }))
    }

    /// The regions for which its bill must hold a closing.
    pub fn closings_needed(&self, edition: &Edition) -> BTreeSet<RegionId> {
        self.reseated().filter(|it| !edition.former_group(*it).is_empty()).collect()
    }

    /// Each seat that it gives or promises, with the server that is to have it.
    pub fn seats(&self) -> impl Iterator<Item = (RegionId, Seat, ServerId)> {
        self.clauses.iter().filter_map(|clause| match *clause {
            Clause::Reseat { region, seat, server } | Clause::Promise { region, seat, server } => {
                Some((region, seat, server))
            }
            _ => None,
        })
    }

    /// The regions whose seats it changes. One may come more than once.
    pub fn reseated(&self) -> impl Iterator<Item = RegionId> {
        self.clauses.iter().filter_map(|clause| match clause {
            Clause::Reseat { region, .. } => Some(*region),
            _ => None,
        })
    }
}

impl Verifier {
    /// Checks one agency's signature on an amendment, by the key that it had until then.
    pub fn signature(
        &mut self,
        amendment: &Hashed<Amendment>,
        agency: AgencyId,
        seal: &Seal,
    ) -> Result<(), ProofError> {
        self.seal(amendment.amends, Party::Agency(agency), amendment.as_signed().hash(), seal)
    }

    /// The signatures come first, so that one agency alone cannot make us do the rest.
    fn signers<C>(
        &mut self,
        Bill { amendment, seals, .. }: &Bill<C>,
    ) -> Result<(), AmendmentError> {
        let world = self.world().clone();
        let edition = amendment.predecessor(&world)?;
        if let Some(takeover) = amendment.takeover().filter(|_| seals.is_empty()) {
            return self.takeover(edition, takeover);
        }
        if !seals.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(ProofError::RepeatedSigner.into());
        }
        for (agency, seal) in seals {
            self.signature(amendment, *agency, seal)?;
        }
        amendment.check_signers(self.world(), &seals.iter().map(|(agency, _)| *agency).collect())
    }

    /// Checks the signatures and certificates in one of a bill's [parts](Bill::parts).
    pub fn bill_part(&mut self, part: &Bill) -> Result<(), AmendmentError> {
        self.signers(part)?;
        Ok(part.closings.iter().try_for_each(|closing| self.certificate(closing))?)
    }

    /// Checks all of a bill but its closings' certificates, and returns the edition that it makes.
    pub fn act(&mut self, act: &Act) -> Result<Edition, AmendmentError> {
        if encoded_len(act) > BILL_BYTES_MAX {
            return Err(AmendmentError::TooLarge);
        }
        self.signers(act)?;
        let (amendment, mut closings) = (&act.amendment, act.closings.iter());
        let (edition, next) =
            (amendment.predecessor(self.world())?, amendment.outcome(self.world())?);
        for region in amendment.closings_needed(edition) {
            let present = edition.roster_since(region)..=edition.id();
            let closing =
                closings.next().filter(|it| it.region == region && present.contains(&it.edition));
            closing.ok_or(AmendmentError::Unfinished(region))?;
        }
        closings.next().map_or(Ok(next), |_| Err(ProofError::WrongContent.into()))
    }

    /// Checks all of a bill, and returns the edition that it makes.
    pub fn bill(&mut self, bill: &Bill) -> Result<Edition, AmendmentError> {
        let next = self.act(&bill.act())?;
        self.bill_part(bill).map(|()| next)
    }
}
