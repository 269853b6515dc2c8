//! Whether the seats that an amendment gives bring more traffic than their agency's link carries.

use anyhow::{Result, bail};
use baton_protocol::{Edition, World};
use baton_setup::{Card, Hosting};

/// A link's Mbit/s in bytes a second.
const BYTES_PER_MBIT: u64 = 125_000;

/// Refuses to give an agency a further patch's allowance that its card's link cannot carry. The `cards` are
/// read only if it gives any, so that a damaged one holds up no replacement of a server.
pub fn check_allowances(
    world: &World,
    (before, after): (&Edition, &Edition),
    cards: impl FnOnce() -> Result<Vec<Card>>,
) -> Result<()> {
    let hosting = |edition, agency| Hosting::under(world, edition, agency);
    let gainers = Vec::from_iter(
        after
            .members()
            .filter(|it| hosting(after, *it).allowances > hosting(before, *it).allowances),
    );
    for card in if gainers.is_empty() { Vec::new() } else { cards()? } {
        let agency = after.agency_named(&card.name).filter(|it| gainers.contains(it));
        let Some((agency, mbit_s)) = agency.zip(card.link_mbit_s) else { continue };
        let (hosted, link) = (hosting(after, agency), u64::from(mbit_s.get()) * BYTES_PER_MBIT);
        let needs = |it| hosted.needs_beyond(link, world.f() as u64, after.agency(it).quotas);
        if let Some(needed) = after.members().filter_map(needs).max() {
            bail!(
                "{} would carry the patch_bytes_per_s of {} shards. That takes {} Mbit/s, and its card says \
                 {mbit_s}. First lower the quotas with `baton amend`, or get a card with a larger link",
                card.name,
                hosted.allowances,
                needed.div_ceil(BYTES_PER_MBIT)
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use baton_protocol::{testing::Fixture, *};

    use super::*;

    /// A fifth agency has a seat in region 1 alone, and is given one in region 0 too.
    #[test]
    fn a_seat_in_a_further_patch_is_refused_if_the_link_cannot_carry_its_allowance() {
        let key = |seed| SecretKey::from_seed([seed; 32]).public();
        let fixture = Fixture::with(
            2,
            1,
            1,
            |_, _| Vec::new(),
            |charter| {
                let quotas = Quotas {
                    command_bytes_per_s: 25_000,
                    motion_bytes_per_s: 25_000,
                    patch_bytes_per_s: 500_000,
                    ..Quotas::DEFAULT
                };
                charter.agencies.push(Agency { name: "parks".into(), key: key(70), quotas });
                charter.agencies.iter_mut().for_each(|agency| agency.quotas = quotas);
                let address = "127.0.0.1:71".into();
                charter.servers.push(Server { agency: AgencyId(4), key: key(71), address });
                charter.regions[1].servers[3] = ServerId(4);
            },
        );
        let (world, before) = (&*fixture.world, fixture.world.edition());
        let check = |clause, mbit_s: u32| {
            let after = before.amended(&Amendment::to(before, vec![clause]), 1).unwrap();
            let (name, link_mbit_s) = ("parks".parse().unwrap(), mbit_s.try_into().ok());
            let (connects_from, servers) = Default::default();
            let card = Card { name, key: key(70), link_mbit_s, connects_from, servers };
            check_allowances(world, (before, &after), || Ok(vec![card]))
                .map_err(|it| it.to_string())
        };
        let seat = || Clause::Reseat { region: RegionId(0), seat: Seat(3), server: ServerId(4) };
        let refusal = check(seat(), 10).unwrap_err();
        assert!(refusal.contains("of 2 shards. That takes 18 Mbit/s"), "{refusal}");
        assert_eq!([18, 0].map(|mbit_s| check(seat(), mbit_s)), [Ok(()), Ok(())]);
        let address = Clause::Address { server: ServerId(4), address: "127.0.0.1:72".into() };
        assert_eq!(check(address, 1), Ok(()), "it gives no allowance");
    }
}
