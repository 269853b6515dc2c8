//! Drawing and erasing our agency's shapes.

use std::sync::Arc;

use baton_client::Write;
use baton_protocol::{AgencyId, Name, Term};
use baton_shapes::{BadShape, Naming, Revision, Writer, check_right, read_geojson};
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Gateway,
    api::{self, incoming, labels::under},
    calls::Call,
    error::{Code, Error, Result},
    limits::TURN_TIME,
    work::blocking,
};

impl Gateway {
    pub(crate) async fn draw(
        &self,
        call: &Arc<Call>,
        request: api::DrawRequest,
    ) -> Result<api::Revision> {
        let naming = Naming {
            name: Name::unless_blank(&request.name).map_err(under("name"))?,
            name_from: Some(request.name_from).filter(|it| !it.is_empty()),
            class: Term::unless_blank(&request.shape_class).map_err(under("class"))?,
        };
        let owner = self.owner(&request.agency)?;
        let memory = self.memory_for_batch(request.geojson.len(), Some(0)).await?;
        let (turn, world) = (self.turn_to_revise().await?, self.world().clone());
        let (revision, turn) = blocking(move || {
            let (_memory, shapes) = (memory, read_geojson(&request.geojson, &naming));
            (shapes.and_then(|shapes| Revision::drawing(&world, owner, &shapes)), turn)
        })
        .await;
        self.revise(call, ("draw", revision?), turn).await
    }

    pub(crate) async fn erase(
        &self,
        call: &Arc<Call>,
        request: api::EraseRequest,
    ) -> Result<api::Revision> {
        let names = request.names.iter().map(|name| name.parse().map_err(under("name")));
        let names = names.collect::<Result<_>>()?;
        let revision = Revision::erasing(self.owner(&request.agency)?, names)?;
        self.revise(call, ("erase", revision), self.turn_to_revise().await?).await
    }

    /// The agency of this name, or else our own.
    fn owner(&self, name: &str) -> Result<AgencyId> {
        let us = self.client()?.agency();
        let owner =
            if name.is_empty() { us } else { incoming::agency(self.world(), "agency", name)? };
        check_right(self.world(), us, owner).map_err(|why| Code::Forbidden.because(why))?;
        Ok(owner)
    }

    async fn turn_to_revise(&self) -> Result<OwnedSemaphorePermit> {
        let turn = self.stopping.run_until_cancelled(self.revisions.take(1, TURN_TIME));
        turn.await.ok_or_else(Error::stopping)?
    }

    /// Only its last command belongs to the call, since uploads change nothing.
    async fn revise(
        &self,
        call: &Arc<Call>,
        (verb, revision): (&str, Revision),
        turn: OwnedSemaphorePermit,
    ) -> Result<api::Revision> {
        call.bearer.require_no_limit()?;
        let (names, order): (Vec<_>, _) =
            (revision.names().map(|name| name.to_string()).collect(), revision.order().clone());
        let writer = Writer { client: self.client()?.clone(), timeout: self.timeout };
        // With no uploads it takes no thread, and none of the region's room for them.
        let turn = (!revision.uploads().is_empty()).then_some(turn);
        let (uploaded, _turn) = blocking(move || (writer.upload(&revision), turn)).await;
        uploaded??;
        let its_call = call.clone();
        let issue = move |id| {
            its_call.start(|client, ticks, caller| {
                let sent = client.send_as(id, (order, caller), ticks.range())?;
                Ok((Write::Command(sent.0.id), sent))
            })
        };
        let deed = json!({verb: {"names": names}});
        let (_, (issued, reply)) = self.log_then(&call.bearer, (deed, true), issue).await?;
        let answer = self.await_while_it_moves(issued.id, reply).await?;
        answer.result?;
        Ok(api::Revision { tick: answer.tick.0, names })
    }
}

impl From<BadShape> for Error {
    fn from(problem: BadShape) -> Self {
        Self::invalid(problem)
    }
}
