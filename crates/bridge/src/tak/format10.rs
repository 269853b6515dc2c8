//! The deleted markers that a bridge of format 10 had the world remember, for a bridge that has yet
//! to hear a whole greeting. It removed a key that it made from each one's last event, which left a tombstone.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use baton_client::Client;
use baton_protocol::{Binding, EntityKey, Format, KeyDigest, Tick};
use futures_util::{StreamExt, stream};

const DOWNLOADS_AT_ONCE: usize = 4;

#[derive(Default)]
pub struct Tombstones {
    regions: usize,
    keys: BTreeSet<KeyDigest>,
}

impl Tombstones {
    /// Those in each region's newest checkpoint. A region that does not answer is passed over.
    pub async fn fetch(client: &Client, timeout: Duration) -> Self {
        let (world, mut keys) = (client.world(), BTreeSet::new());
        let regions = world.region_ids().filter(|_| world.first_edition().format() <= Format(10));
        let checkpoints = Vec::from_iter(regions)
            .into_iter()
            .map(|region| client.checkpoint(region, Tick::NEVER, timeout).into_future());
        let mut checkpoints = stream::iter(checkpoints).buffer_unordered(DOWNLOADS_AT_ONCE);
        while let Some(fetched) = checkpoints.next().await {
            let warn = |error: &_| tracing::warn!(%error, "some deleted markers may come back");
            let checkpoint = fetched.inspect_err(warn);
            for ((agency, key), binding) in
                checkpoint.iter().flat_map(|it| &it.appendix.keys.bindings)
            {
                // It asked about each live marker with a removal from tick 0.
                let is_kept = matches!(binding, Binding::Freed(it) if it.revives_from > Tick(1));
                keys.extend((is_kept && *agency == client.agency()).then_some(*key));
            }
        }
        Self { regions: world.regions().len(), keys }
    }

    pub fn has(&self, marker: &EntityKey, digest: u64) -> bool {
        !self.keys.is_empty() && self.keys.contains(&key_of(marker, digest, self.regions).digest())
    }
}

/// It is the first of a series that has the marker's home.
fn key_of(marker: &EntityKey, digest: u64, regions: usize) -> EntityKey {
    let home = |key: &EntityKey| key.digest().home(regions);
    let (wanted, bridge) = (home(marker), marker.split('/').next().unwrap_or_default());
    let first = BuildHasherDefault::<DefaultHasher>::new().hash_one((marker, digest));
    let key = |step| format!("{bridge}/deleted/{:016x}", first.wrapping_add(step)).parse();
    let mut keys = (0..).map(|step| key(step).expect("a bridge's name is short"));
    keys.find(|key| home(key) == wanted).expect("each region is some key's home")
}

#[cfg(test)]
mod tests {
    use super::key_of;
    use crate::{Stamp, tak::decode};

    /// A new compiler may change the standard hasher. Memories and worlds hold what this one gives.
    #[test]
    fn an_events_digest_and_its_tombstones_key_stay_as_they_were_stored() {
        let xml = br#"<event uid="a" type="a-h-X-i-f" time="1970-01-01T00:00:10Z"
            stale="1970-01-01T00:09:00Z"><point lat="1" lon="2" hae="3"/></event>"#;
        let Stamp::Utc(event) = decode(xml, 0).unwrap().stamp else { panic!() };
        let key = key_of(&"tak/a".parse().unwrap(), event.digest, 16);
        assert_eq!(
            (event.digest, &*key),
            (324_781_374_620_918_174, "tak/deleted/0badcac1645e08d1")
        );
    }
}
