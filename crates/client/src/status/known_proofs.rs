//! The evidence in each server's last answer, so that the next need not carry it again.

use std::collections::BTreeMap;

use baton_protocol::*;

/// A liar could fill the client's memory, so a longer list is not kept. This has room for a whole agency's proofs.
const KEPT_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub(super) struct KnownProofs(BTreeMap<ServerId, (Hash, Vec<Evidence>)>);

impl KnownProofs {
    pub fn question_for(&self, server: ServerId) -> Request {
        let known = self.0.get(&server);
        known.map_or(Request::Status, |(evidence, _)| Request::StatusAgain { evidence: *evidence })
    }

    /// Puts back what an answer has left out, or else notes what it has. Returns false if it has left out
    /// evidence that a later answer has displaced, and so must be asked for again.
    pub fn complete(&mut self, server: ServerId, status: &mut ServerStatus) -> bool {
        match (status.evidence_left_out, self.0.remove(&server)) {
            (Some(named), Some((digest, _))) if named != digest => return false,
            (Some(_), Some(known)) => {
                status.evidence.extend(known.1.iter().cloned());
                self.0.insert(server, known);
            }
            _ if status.evidence.is_empty() || encoded_len(&status.evidence) > KEPT_BYTES_MAX => {}
            _ => _ = self.0.insert(server, (status.evidence_digest(), status.evidence.clone())),
        }
        true
    }
}
