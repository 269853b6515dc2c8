//! Checks the certificates in several frames as one batch, so a client that is late pays less for each.
//!
//! That only fills the verifier's cache. Each block is then verified as usual.

use baton_protocol::*;

use crate::{feed::Feeds, servers::Servers};

/// A longer batch is hardly cheaper for each signature.
const STAMPS_MAX: usize = 64;

/// What one frame has brought.
pub(crate) type Frame = (ServerId, Vec<Response>);

/// The sender of a false seal is refused, so it spoils no more batches.
pub(super) fn check_together(now: Now, frames: &[Frame], feeds: &mut Feeds, servers: &mut Servers) {
    let world = servers.world().clone();
    let (mut places, mut stamps, mut senders) = (Vec::new(), Vec::new(), Vec::new());
    for (sender, commit) in frames.iter().flat_map(commits_in) {
        let Commit { header, certificate } = commit;
        let place = certificate.place(header);
        // Siblings share a certificate. And old ones, of which a liar has plenty, may need no check.
        if places.contains(&place)
            || header.edition != world.edition().id()
            || servers.is_shunned(now, sender)
            || feeds
                .of(header.region)
                .and_then(|it| it.oldest_wanted())
                .is_none_or(|it| header.last_tick < it)
        {
            continue;
        }
        if stamps.len() >= STAMPS_MAX || places.len() == STAMPS_MAX {
            break;
        }
        places.push(place);
        let leaf = commit.vote().hash();
        for (seat, seal) in certificate.seals.iter().take(world.group_size()) {
            if let Some(signer) = world.edition().server_at(place.0, *seat).map(Party::Server)
                && seal.path.len() <= Seal::PATH_MAX
                && let stamp = seal.stamp(leaf)
                && !servers.verifier().knows(signer, stamp)
            {
                stamps.push((signer, stamp));
                senders.push(sender);
            }
        }
    }
    if stamps.len() <= world.group_size() || servers.verifier().stamps(&stamps).is_ok() {
        return;
    }
    for ((signer, stamp), sender) in stamps.into_iter().zip(senders) {
        if !servers.is_shunned(now, sender)
            && let Err(why) = servers.verifier().stamp(signer, stamp)
        {
            servers.refuse(now, sender, why);
        }
    }
}

fn commits_in((sender, responses): &Frame) -> impl Iterator<Item = (ServerId, &Commit)> {
    responses.iter().filter_map(|response| match response {
        Response::Block(CertifiedBlock { commit, .. })
        | Response::Summary(Summary { commit, .. }) => Some((*sender, &**commit)),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_protocol::testing::Fixture;

    use super::*;
    use crate::{Options, feed::Owner};

    /// Two servers send five blocks each to a reader that has the first two. Returns the checks that each
    /// block then needs, or `None` if it is false, and which senders are shunned.
    fn check(forge: impl Fn(&mut Commit)) -> (Vec<Option<u64>>, [bool; 2]) {
        let (fixture, options) = (Fixture::grid(1, 1, 1), Options::new(ClientId(1)));
        let now = Now { steady: Moment(1), unix_us: 0 };
        let mut servers = Servers::new(fixture.world.clone(), &options);
        let mut feeds = Feeds::new(&options);
        feeds.add(RegionId(0), Owner::Tracker, Some(Tick(3)));
        let header = |n| Header { height: Height(n), last_tick: Tick(n), ..Header::default() };
        let mut commits = Vec::from_iter((1..=10).map(|n| fixture.certify(header(n))));
        forge(&mut commits[7]);
        let block = |it: &Commit| {
            Response::Block(CertifiedBlock {
                commit: Arc::new(it.clone()),
                changes: Default::default(),
            })
        };
        let frames = commits
            .chunks(5)
            .zip(0..)
            .map(|(its, n)| (ServerId(n), its.iter().map(block).collect()));
        check_together(now, &Vec::from_iter(frames), &mut feeds, &mut servers);
        let shunned = [0, 1].map(|n| servers.is_shunned(now, ServerId(n)));
        let checks = |commit| {
            let before = servers.verifier().checks();
            servers
                .verifier()
                .certificate(commit)
                .ok()
                .map(|()| servers.verifier().checks() - before)
        };
        (commits.iter().map(checks).collect(), shunned)
    }

    #[test]
    fn the_blocks_that_are_wanted_need_no_further_check() {
        assert_eq!(check(|_| {}), ([3, 3, 0, 0, 0, 0, 0, 0, 0, 0].map(Some).into(), [false; 2]));
    }

    #[test]
    fn a_false_seal_stays_false_and_only_its_sender_is_shunned() {
        let (checks, shunned) = check(|it| it.certificate.seals[1].1.sequence += 1);
        assert_eq!(
            (&checks[2..8], shunned),
            (&[Some(0), Some(0), Some(0), Some(0), Some(0), None][..], [false, true])
        );
    }
}
