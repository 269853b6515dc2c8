//! Whether the seats that an amendment gives bring more traffic than their agency's link carries.

use anyhow::{Result, bail};
use baton_protocol::{Amendment, Clause, Edition, World};
use baton_setup::{Card, Draft, Hosting, with_rates};

/// A link's Mbit/s in bytes a second.
const BYTES_PER_MBIT: u64 = 125_000;

/// An agency that gains a further patch's allowance, and whose card declares its link.
struct Gainer {
    card: Card,
    hosted: Hosting,
    /// In bytes a second.
    link: u64,
}

/// The `cards` are read only if some agency gains, so that a damaged one holds up no replacement of a server.
fn gainers(
    world: &World,
    (before, after): (&Edition, &Edition),
    cards: impl FnOnce() -> Result<Vec<Card>>,
) -> Result<Vec<Gainer>> {
    let hosting = |edition, agency| Hosting::under(world, edition, agency);
    let gains = |it: &_| hosting(after, *it).allowances > hosting(before, *it).allowances;
    let agencies = Vec::from_iter(after.members().filter(gains));
    let gainer = |card: Card| {
        let agency = after.agency_named(&card.name).filter(|it| agencies.contains(it))?;
        let link = u64::from(card.link_mbit_s?.get()) * BYTES_PER_MBIT;
        Some(Gainer { card, hosted: hosting(after, agency), link })
    };
    let cards = if agencies.is_empty() { Vec::new() } else { cards()? };
    Ok(cards.into_iter().filter_map(gainer).collect())
}

/// Refuses to give an agency a further patch's allowance that its card's link cannot carry.
pub fn check_allowances(
    world: &World,
    (before, after): (&Edition, &Edition),
    cards: impl FnOnce() -> Result<Vec<Card>>,
) -> Result<()> {
    for Gainer { card, hosted, link } in gainers(world, (before, after), cards)? {
        let needs = |it| hosted.needs_beyond(link, world.f() as u64, after.agency(it).quotas);
        if let Some(needed) = after.members().filter_map(needs).max() {
            bail!(
                "{} would carry the patch_bytes_per_s of {} shards. That takes {} Mbit/s, and its card says \
                 {}. First lower the quotas with `baton amend`, or get a card with a larger link",
                card.name,
                hosted.allowances,
                needed.div_ceil(BYTES_PER_MBIT),
                link / BYTES_PER_MBIT
            );
        }
    }
    Ok(())
}

/// Has an amendment to the newest edition lower the members' rates too, until the links carry what it gives
/// them. It is for an expulsion, which no small link may hold up, and whose signers can change any quota.
pub fn fit_allowances(
    world: &World,
    amendment: &Amendment,
    cards: impl FnOnce() -> Result<Vec<Card>>,
) -> Result<Draft> {
    let (before, f) = (world.edition(), world.f());
    let after = before.after(amendment, f)?;
    let gainers = gainers(world, (before, &after), cards)?;
    let fit = |quotas, Gainer { hosted, link, .. }: &Gainer| {
        let needed = hosted.needs_beyond(*link, f as u64, quotas);
        needed.map_or(quotas, |needed| with_rates(quotas, |rate| rate * link / needed))
    };
    let mut fitted = amendment.clone();
    for agency in after.members() {
        let held = after.agency(agency).quotas;
        let quotas = gainers.iter().fold(held, fit);
        fitted.clauses.extend((quotas != held).then_some(Clause::Quotas { agency, quotas }));
    }
    Ok(Draft::new(fitted))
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
        let card = |mbit_s: u32| {
            let (name, link_mbit_s) = ("parks".parse().unwrap(), mbit_s.try_into().ok());
            let (connects_from, servers) = Default::default();
            Card { name, key: key(70), link_mbit_s, connects_from, standbys: 0, servers }
        };
        let check = |clause, mbit_s: u32| {
            let after = before.amended(&Amendment::to(before, vec![clause]), 1).unwrap();
            check_allowances(world, (before, &after), || Ok(vec![card(mbit_s)]))
                .map_err(|it| it.to_string())
        };
        let seat = || Clause::Reseat { region: RegionId(0), seat: Seat(3), server: ServerId(4) };
        let refusal = check(seat(), 10).unwrap_err();
        assert!(refusal.contains("of 2 shards. That takes 18 Mbit/s"), "{refusal}");
        assert_eq!([18, 0].map(|mbit_s| check(seat(), mbit_s)), [Ok(()), Ok(())]);
        let address = Clause::Address { server: ServerId(4), address: "127.0.0.1:72".into() };
        assert_eq!(check(address, 1), Ok(()), "it gives no allowance");

        let cards = || Ok(vec![card(10)]);
        let fitted = fit_allowances(world, &Amendment::to(before, vec![seat()]), cards).unwrap();
        let after = before.amended(&fitted.amendment, 1).unwrap();
        assert_eq!(after.agency(AgencyId(0)).quotas.patch_bytes_per_s, 284_090);
        check_allowances(world, (before, &after), cards).unwrap();
    }
}
