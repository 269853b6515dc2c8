//! Drawing and erasing our agency's shapes.

use std::sync::Arc;

use baton_protocol::{Name, Term};
use baton_shapes::{
    BadShape, Committed, Litter, Naming, Revision, WriteError, Writer, read_geojson,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::reading::{home_in, pieces_in};
use crate::{
    Gateway,
    api::{self, incoming, labels::under},
    batch::TURN_TIME,
    error::{Code, Error, Result},
    filter::Filter,
    work::blocking,
};

impl Gateway {
    pub(crate) async fn draw(self: Arc<Self>, request: api::DrawRequest) -> Result<api::Revision> {
        let naming = Naming {
            name: Name::unless_blank(&request.name).map_err(under("name"))?,
            name_from: Some(request.name_from).filter(|it| !it.is_empty()),
            class: Term::unless_blank(&request.shape_class).map_err(under("class"))?,
        };
        let memory = self.memory_for_batch(request.geojson.len(), Some(0)).await?;
        let (turn, world) = (self.turn_to_revise().await?, self.world().clone());
        let (revision, turn) = blocking(move || {
            let (_memory, shapes) = (memory, read_geojson(&request.geojson, &naming));
            (shapes.and_then(|shapes| Revision::drawing(&world, &shapes)), turn)
        })
        .await;
        self.revise(revision?, turn).await
    }

    pub(crate) async fn erase(
        self: Arc<Self>,
        request: api::EraseRequest,
    ) -> Result<api::Revision> {
        let (world, us) = (self.world(), self.client()?.agency());
        let owner = match &*request.agency {
            "" => us,
            name => incoming::agency(world, "agency", name)?,
        };
        let names = request.names.iter().map(|name| name.parse().map_err(under("name")));
        let revision = Revision::erasing(world, (us, owner), names.collect::<Result<_>>()?)?;
        let turn = self.turn_to_revise().await?;
        let atlas = self.atlas_in(&self.exact(&Filter::of_pieces(world), None).await?).await?;
        if let Some(name) = revision.missing_from(&atlas) {
            return Err(WriteError::NoSuchShape(name.clone()).into());
        }
        self.revise(revision, turn).await
    }

    async fn turn_to_revise(&self) -> Result<OwnedSemaphorePermit> {
        self.client()?;
        let turn = self.stopping.run_until_cancelled(self.revisions.take(1, TURN_TIME));
        turn.await.ok_or_else(Error::stopping)?
    }

    /// A task of its own does the work, since the sweep comes after the answer.
    async fn revise(
        self: Arc<Self>,
        revision: Revision,
        turn: OwnedSemaphorePermit,
    ) -> Result<api::Revision> {
        let names = revision.names().map(|name| name.to_string()).collect();
        let writer = Writer { client: self.client()?.clone(), timeout: self.timeout };
        let ((tell, told), sweeper) = (oneshot::channel(), writer.clone());
        tokio::spawn(async move {
            _ = tell.send(blocking(move || writer.commit(writer.stage(&revision)?)).await);
            _ = self.sweep(sweeper).await;
            drop(turn);
        });
        let Committed { tick, version } =
            told.await.unwrap_or(Err(WriteError::Unknown(baton_client::Error::Stopped)))?;
        Ok(api::Revision { tick: tick.0, version, names })
    }

    async fn sweep(&self, writer: Writer) -> Result<()> {
        let (world, us) = (self.world(), writer.client.agency());
        let picture = self.exact(&Filter::of_pieces(world), None).await?;
        let (pieces, tick) = (pieces_in(world, home_in(world, &picture)?), picture.tick());
        drop(picture);
        blocking(move || writer.sweep(&Litter::of(writer.client.world(), us, &pieces, tick))).await;
        Ok(())
    }
}

impl From<BadShape> for Error {
    fn from(problem: BadShape) -> Self {
        Self::invalid(problem)
    }
}

impl From<WriteError> for Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Unsent(why) => why.into(),
            WriteError::Rejected(why) => why.into(),
            WriteError::NoSuchShape(_) => Code::NotFound.because(error),
            WriteError::Unknown(_) => Code::Unknown.because(error),
        }
    }
}
