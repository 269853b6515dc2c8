//! The checks that a charter must pass to become a world.

use std::collections::BTreeSet;

use crate::{edition::Keys, keys::CheckingKey, *};

fn require(holds: bool, key: impl ToString, problem: impl ToString) -> Result<(), CharterError> {
    holds
        .then_some(())
        .ok_or_else(|| CharterError { key: key.to_string(), problem: problem.to_string() })
}

pub(super) fn settings(charter: &Charter) -> Result<(), CharterError> {
    charter.format.require_readable().or_else(|problem| require(false, "format", problem))?;
    let has_own_lease = charter.limits.lease_s != Limits::default().lease_s;
    let problem = "is not a setting of format 8: give `baton upgrade` the lease";
    require(charter.format > format8::FORMAT || !has_own_lease, "limits.lease_s", problem)?;
    require((1..=1_000).contains(&charter.tick_hz), "tick_hz", "must be from 1 to 1000")?;
    require((1..=F_MAX).contains(&charter.f), "f", format_args!("must be from 1 to {F_MAX}"))?;
    let starts_in_time = charter.start_unix_ms < Some(START_UNIX_MS_MAX);
    require(starts_in_time, "start_unix_ms", "is too far in the future")?;
    let [longitude, latitude] = charter.origin;
    let on_earth = longitude.abs() <= 180.0 && latitude.abs() <= 85.0;
    require(on_earth, "origin", "must be a longitude within 180 and a latitude within 85 degrees")?;
    let counts = [
        ("agency", charter.agencies.len()),
        ("server", charter.servers.len()),
        ("region", charter.regions.len()),
    ];
    for (key, count) in counts {
        require(
            (1..=usize::from(u16::MAX)).contains(&count),
            key,
            "there must be from 1 to 65535",
        )?;
    }
    for (n, agency) in charter.agencies.iter().enumerate() {
        let in_agency = |error: CharterError| CharterError {
            key: format!("agency.{n}.{}", error.key),
            ..error
        };
        agency.quotas.check().map_err(in_agency)?;
    }
    require(charter.first_tick().0 < 1 << 31, "parent.tick", "leaves too few ticks to play")?;
    let begins_then = |region: &RegionPlan| region.genesis.tick == charter.first_tick();
    require(charter.regions.iter().all(begins_then), "region", "has a genesis of another tick")?;
    charter.limits.check()
}

impl Limits {
    pub fn check(&self) -> Result<(), CharterError> {
        require(self.open_releases > 0, "limits.open_releases", "must be at least 1")?;
        require(
            (1..=OPEN_TICKS_MAX).contains(&self.open_ticks),
            "limits.open_ticks",
            format_args!("must be from 1 to {OPEN_TICKS_MAX}"),
        )?;
        require(self.border_bytes_per_s > 0, "limits.border_bytes_per_s", "must be at least 1")?;
        let is_speed = Speed::times(self.speed_max.into()).is_some();
        require(is_speed, "limits.speed_max", "must be from 1 to 10")?;
        require(self.outage_s >= 5, "limits.outage_s", "must be at least 5")?;
        require(self.lease_s >= LEASE_S_LEAST, "limits.lease_s", "must be at least 5")?;
        require(self.standby_s >= 5, "limits.standby_s", "must be at least 5")?;
        require(self.mempool_bytes > 0, "limits.mempool_bytes", "must be at least 1")?;
        require(
            self.checkpoint_delay_ticks > 0,
            "limits.checkpoint_delay_ticks",
            "must be at least 1",
        )?;
        let spaced = self.checkpoint_ticks > self.checkpoint_delay_ticks;
        require(spaced, "limits.checkpoint_ticks", "must be more than checkpoint_delay_ticks")
    }
}

pub(super) fn keys(charter: &Charter) -> Result<Keys, CharterError> {
    let (mut parties, mut checking) = Keys::default();
    let mut admit = |party, key: PublicKey, path: String| {
        require(parties.insert(key, party).is_none(), &path, "is another member's key too")?;
        let key = CheckingKey::new(key);
        require(key.is_some(), &path, "is not an Ed25519 public key")?;
        checking.extend(key.map(|key| (party, key)));
        Ok(())
    };
    let mut names = BTreeSet::new();
    for (agency, n) in charter.agencies.iter().zip(0..) {
        require(
            names.insert(&agency.name),
            format_args!("agency.{n}.name"),
            "is another agency's name too",
        )?;
        admit(Party::Agency(AgencyId(n)), agency.key, format!("agency.{n}.key"))?;
    }
    for (server, n) in charter.servers.iter().zip(0..) {
        let known = server.agency.index() < charter.agencies.len();
        require(known, format_args!("server.{n}.agency"), "names no agency")?;
        admit(Party::Server(ServerId(n)), server.key, format!("server.{n}.key"))?;
    }
    Ok((parties, checking))
}

pub(super) fn groups(charter: &Charter) -> Result<(), CharterError> {
    let size = 3 * usize::from(charter.f) + 1;
    for (n, region) in charter.regions.iter().enumerate() {
        let key = format!("region.{n}.servers");
        require(
            region.servers.len() == size,
            &key,
            format_args!("f = {} needs {size} servers", charter.f),
        )?;
        require(region.servers.is_sorted(), &key, "must be in rising order")?;
        require(
            region.servers.iter().all(|s| s.index() < charter.servers.len()),
            &key,
            "names no server",
        )?;
        let agencies: BTreeSet<_> =
            region.servers.iter().map(|s| charter.servers[s.index()].agency).collect();
        require(agencies.len() == size, &key, "gives one agency two members")?;
        require(
            region.first_leader.index() < size,
            format_args!("region.{n}.first_leader"),
            "names no member",
        )?;
        let known = region.steward.index() < charter.agencies.len();
        require(known, format_args!("region.{n}.steward"), "names no agency")?;
    }
    for server in charter.parent.iter().flat_map(|parent| &parent.retired) {
        require(server.index() < charter.servers.len(), "parent.retired", "names no server")?;
        let is_seated = charter.regions.iter().any(|region| region.servers.contains(server));
        require(!is_seated, "parent.retired", format_args!("server {server} is in a group"))?;
    }
    expulsions(charter)
}

fn expulsions(charter: &Charter) -> Result<(), CharterError> {
    let Some(Parent { retired, expelled, .. }) = &charter.parent else { return Ok(()) };
    let key = "parent.expelled";
    require(expelled.is_sorted_by(|a, b| a.0 < b.0), key, "must be in rising order")?;
    for (agency, heir) in expelled {
        require(agency.max(heir).index() < charter.agencies.len(), key, "names no agency")?;
        require(expelled.iter().all(|(it, _)| it != heir), key, "has an heir that is expelled")?;
        let mut servers = charter.servers.iter().zip((0..).map(ServerId));
        let has_nothing = servers.all(|(it, id)| it.agency != *agency || retired.contains(&id))
            && charter.regions.iter().all(|region| region.steward != *agency);
        require(
            has_nothing,
            key,
            format_args!("agency {agency} has a server, or administers a region"),
        )?;
    }
    Ok(())
}

/// The world's bounds and each region's neighbours, if the regions tile a rectangle from (0, 0).
pub(super) fn tiling(charter: &Charter) -> Result<(Rect, Vec<Vec<RegionId>>), CharterError> {
    let rects: Vec<Rect> = charter.regions.iter().map(|region| region.bounds).collect();
    let mut world = Rect { min: Point::default(), max: Point::default() };
    for (n, rect) in rects.iter().enumerate() {
        let inside =
            rect.min.x.min(rect.min.y) >= 0 && rect.max.x.max(rect.max.y) <= WORLD_SIDE_MM_MAX;
        let problem = "must be a rectangle with some area, between 0 and 2,000 km";
        require(inside && !rect.is_empty(), format_args!("region.{n}.bounds"), problem)?;
        world.max = Point { x: world.max.x.max(rect.max.x), y: world.max.y.max(rect.max.y) };
    }
    let mut neighbours = vec![Vec::new(); rects.len()];
    for (a, b) in touching_pairs(&rects) {
        let apart = !rects[a].overlaps(&rects[b]);
        require(apart, format_args!("region.{b}.bounds"), format_args!("overlaps region {a}"))?;
        neighbours[a].push(RegionId(b as u16));
        neighbours[b].push(RegionId(a as u16));
    }
    neighbours.iter_mut().for_each(|list| list.sort());
    let covered = rects.iter().map(Rect::area).sum::<i64>() == world.area();
    require(
        covered,
        "region",
        "the regions leave a gap: they must tile a rectangle that starts at (0, 0)",
    )?;
    Ok((world, neighbours))
}

#[cfg(test)]
mod tests {
    use crate::{testing::Fixture, *};

    fn error_after(change: impl FnOnce(&mut Charter)) -> String {
        let mut charter = Fixture::grid(2, 2, 1).world.to_charter();
        change(&mut charter);
        World::new(charter).unwrap_err().to_string()
    }

    #[test]
    fn regions_that_touch_at_a_corner_are_neighbours() {
        let world = Fixture::grid(3, 3, 1).world;
        assert_eq!(world.neighbours(RegionId(0)), [RegionId(1), RegionId(3), RegionId(4)]);
        assert_eq!(world.neighbours(RegionId(4)).len(), 8);
    }

    #[test]
    fn a_bad_charter_names_its_key() {
        assert!(error_after(|c| c.regions[0].bounds.max.x += 1).contains("overlaps region 0"));
        assert!(error_after(|c| c.regions[0].bounds.max.x -= 1).contains("gap"));
        assert!(error_after(|c| c.servers[1].agency = AgencyId(0)).contains("two members"));
        assert!(error_after(|c| c.servers[1].key = c.servers[0].key).starts_with("server.1.key"));
        assert!(error_after(|c| c.regions[3].genesis.tick = Tick(7)).contains("another tick"));
        let error = error_after(|c| c.agencies[2].quotas.motion_bytes_per_s = 0);
        assert!(error.starts_with("agency.2.quotas.motion_bytes_per_s"));
    }
}
