//! Sends entities' new tags.
//!
//! A command gives the whole list, so it would erase any that somebody gave after the bridge had read the old
//! one. Its region refuses it in that case, and the bridge reads the list again.

use baton_client::{Caller, Client, Error, Failure};
use baton_protocol::{Action, EntityId, EntityKey, LabelChange, Order, Tags, Tick};

use crate::unconfirmed::Told;

pub struct Retag {
    pub key: EntityKey,
    pub id: EntityId,
    pub wanted: Tags,
    /// The tick of the reading that the list was made from, and that of the first which was overtaken.
    pub read_at: Tick,
    pub first_read: Option<Tick>,
}

pub async fn send_tags(
    client: &Client,
    Retag { id, wanted, read_at, first_read, .. }: Retag,
) -> Told {
    let change = LabelChange { tags: Some(wanted), ..LabelChange::default() };
    let order = (
        Order::Entity(id, Action::Label(change.into())),
        Caller::Reader { since: read_at, first_read },
    );
    let Ok((_, reply)) = client.send_as(None, order, Tick(0)..=Tick::NEVER) else {
        return Told::Failed;
    };
    match reply.await {
        Ok(answer) if answer.result.is_ok() => {
            // The next search must see this change.
            client.note_answer(answer.tick);
            Told::Done
        }
        Err(Failure::NoEffect(Error::WrittenSince)) => Told::Overtaken(read_at),
        _ => Told::Failed,
    }
}
