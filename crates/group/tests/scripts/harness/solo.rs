//! A crew whose chain has one region, which is all that most stories need.

use std::ops::{Deref, DerefMut};

use baton_group::{Context, Crew, Envelope, Fence, Message, Replica};
use baton_protocol::{
    EntityId, Moment, Now, ProofError, Reach, ReplicaStatus, ServerId, Sighting, Standing,
};
use baton_region::Tip;

pub struct Solo(Crew);

impl Solo {
    pub fn new(replica: Replica, now: Now) -> Self {
        assert_eq!(replica.siblings(), [replica.region()]);
        Self(Crew::new(vec![replica], now))
    }

    fn only(&self) -> &Replica {
        self.replicas().next().unwrap()
    }

    pub fn advance(&mut self, context: Context) -> Moment {
        let (now, alarm) = (context.now, self.0.advance(context));
        if self.0.sketching_since().is_none() {
            return alarm;
        }
        self.0.play_slice();
        now
    }

    pub fn on_message(
        &mut self,
        context: Context,
        from: ServerId,
        message: Message,
    ) -> Result<(), ProofError> {
        let region = self.only().region();
        self.0.on_message(context, from, Envelope { region, message })
    }

    pub fn status(&self) -> ReplicaStatus {
        self.statuses().next().unwrap()
    }

    pub fn reach(&self) -> Option<Reach> {
        self.reaches().next()
    }

    pub fn is_current(&self, now: Moment) -> bool {
        self.current(now).next().is_some()
    }

    pub fn tip(&self) -> Option<Tip> {
        self.only().tip()
    }

    pub fn fence(&self) -> Fence {
        self.only().fence()
    }

    pub fn standing(&self) -> Standing {
        self.only().standing()
    }

    pub fn locate(&self, id: EntityId) -> Option<Sighting> {
        let mut found = Vec::new();
        self.only().locate(&[id], &mut found);
        found.pop().map(|(_, sighting)| sighting)
    }
}

impl Deref for Solo {
    type Target = Crew;
    fn deref(&self) -> &Crew {
        &self.0
    }
}

impl DerefMut for Solo {
    fn deref_mut(&mut self) -> &mut Crew {
        &mut self.0
    }
}
