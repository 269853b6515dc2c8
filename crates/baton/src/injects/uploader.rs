//! The uploads that must come before a row which draws long shapes.
//!
//! They change nothing, so they are not in the journal, and are sent anew after a crash. They go by a
//! client of their own, since the journal must know every number that its client has used.

use std::{
    collections::BTreeMap,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::Result;
use baton_client::{Client, Error};
use baton_protocol::Rejection;
use baton_shapes::{Revision, Writer};

const PATIENCE: Duration = Duration::from_secs(30);

type Uploaded = Result<Result<(), Rejection>, Error>;

pub struct Uploader {
    writer: Writer,
    /// By the row's place in the list.
    begun: BTreeMap<usize, JoinHandle<Uploaded>>,
}

impl Uploader {
    pub fn new(client: Client) -> Self {
        Self { writer: Writer { client: client.into(), timeout: PATIENCE }, begun: BTreeMap::new() }
    }

    /// Whether the row's command may be sent. If not, this begins its uploads, or tries them again. Rows
    /// take turns, so that one's uploads do not push out another's.
    pub fn is_ready(&mut self, place: usize, revision: &Arc<Revision>) -> Result<bool> {
        if self.begun.values().any(|upload| !upload.is_finished()) {
            return Ok(false);
        }
        let Some(upload) = self.begun.remove(&place) else {
            let (writer, revision) = (self.writer.clone(), revision.clone());
            self.begun
                .insert(place, thread::Builder::new().spawn(move || writer.upload(&revision))?);
            return Ok(false);
        };
        match upload.join().expect("uploading does not panic") {
            Err(lasting @ (Error::KeyRetired | Error::Stopped)) => Err(lasting.into()),
            Err(_) | Ok(Err(Rejection::Expired)) => Ok(false),
            // The command meets any other rejection too, and the journal then has that.
            Ok(_) => Ok(true),
        }
    }
}
