//! The changes of the agencies, and the commands that are sent under every key that any has ever had.

use std::sync::Arc;

use baton_amend::{Change, Conditions, NewServer};
use baton_audit::{Entry, Intent};
use baton_protocol::{
    Action, Agency, AgencyId, Amendment, Clause, Command, Commands, EditionId, EntityId, Hashed,
    Moment, Order, Party, Request, Seal, ServerId, SignedCommands, encode,
};

use super::Operators;
use crate::{
    clients::reporter,
    judge::{Judge, Tenures},
    network::Network,
    server::Server,
    stage::{self, COMMANDING_AGENCIES},
};

/// Added to a seed that changes its seats, it also admits, expels, and changes keys and quotas.
pub const CONSORTIUM_SEEDS: u64 = 10_u64.pow(17);

impl Operators {
    pub(super) fn draft_for_agencies(
        &mut self,
        is_faulty: impl Fn(&ServerId) -> bool,
    ) -> Option<Amendment> {
        let (stage, dice) = (&self.stage, &mut self.dice);
        let (world, edition) = (&stage.world, stage.world.edition());
        let (next, newcomer) = (edition.servers().len(), AgencyId(edition.agencies().len() as u16));
        let terms @ Agency { key, quotas, .. } =
            stage::agency(dice, stage.later_keys.get(edition.id().index())?, newcomer.0);
        let anyone = dice.pick(edition.members())?;
        let change = match dice.roll(0..4) {
            0 => {
                let has_server = stage.hosts.get(next) == Some(&newcomer) && dice.percent(70);
                let server =
                    || NewServer { key: stage.server_keys[next].public(), address: String::new() };
                Change::Admit(terms, Vec::from_iter(has_server.then(server)))
            }
            1 => Change::Rekey(anyone, key),
            2 if stage.has_reports && anyone == reporter::AGENCY => {
                Change::Quotas(anyone, reporter::quotas(quotas))
            }
            2 => Change::Quotas(anyone, quotas),
            // A region that does not wait for a server that is moved would have a fault too many.
            _ if stage.is_impatient => return None,
            _ => {
                let may_go = || edition.members().filter(|it| it.0 >= COMMANDING_AGENCIES);
                let has_fault = |agency: &AgencyId| {
                    edition
                        .active_servers()
                        .any(|it| edition.agency_of(it) == *agency && is_faulty(&it))
                };
                let agency = dice.pick(may_go().filter(has_fault)).or(dice.pick(may_go()))?;
                Change::Expel { agency, heir: anyone }
            }
        };
        let sound = edition.active_servers().filter(|it| !is_faulty(it)).collect();
        let conditions = Conditions { sound, entities: vec![0; world.regions().len()] };
        // The rules allow an admission that gives its seats at once, which is the harder case.
        let draft = change.draft(world, &conditions).ok()?;
        let clauses = draft.steps().flat_map(|step| step.amendment.clauses.clone());
        let at_once = |clause| match clause {
            Clause::Promise { region, seat, server } => Clause::Reseat { region, seat, server },
            other => other,
        };
        Some(Amendment::to(edition, clauses.map(at_once).collect()))
    }

    /// Sends one command to some of a region's servers, under the key that some agency had in some edition.
    /// It goes on another agency's link, as a liar could pass it on.
    pub(super) fn command_under_any_key(
        &mut self,
        now: Moment,
        servers: &[Server],
        network: &mut Network,
        judge: &mut Judge,
    ) -> Option<()> {
        let (stage, dice) = (Arc::clone(&self.stage), &mut self.dice);
        let (world, newest) = (&stage.world, stage.world.edition());
        let then = world.edition_named(EditionId(dice.roll(0..=newest.id().0)))?;
        let edition = dice.among([then, newest]);
        let changed = edition.members().filter(|it| newest.has_changed_key(*it, EditionId::FIRST));
        let (changed, anyone) = (dice.pick(changed), dice.pick(edition.members())?);
        let target = dice.pick(judge.tenures.entities()).filter(|_| dice.percent(50));
        let commander = target
            .map(|(_, agency, _)| edition.commander_of(agency))
            .filter(|it| edition.is_member(*it));
        let agency =
            dice.among([commander, commander.or(changed), changed, None]).unwrap_or(anyone);
        let region = target.map(|(.., region)| region).or(dice.pick(world.region_ids()))?;
        let (id, steer) =
            (target.map_or(EntityId(u64::MAX), |(id, ..)| id), Action::Steer(stage::heading(dice)));
        let (order, copy) = match target {
            None if agency.0 >= COMMANDING_AGENCIES && judge.tenures.has_room() => {
                let spawn = stage::newcomer(dice, &stage.rects(), world.region(region).bounds);
                (Order::Spawn(spawn.clone().into()), Order::Spawn(spawn.into()))
            }
            _ => (Order::Entity(id, steer.clone()), Order::Pinned(id, steer)),
        };
        let tick = judge.chronicle.head(region)?.header.last_tick.next();
        self.commands += 1;
        let command = Command {
            number: self.commands,
            after: None,
            valid_from: tick,
            valid_until: tick.plus(200),
            order,
        };
        let since = edition.key_since(Party::Agency(agency));
        let (client, list) =
            (Tenures::client_for(since), vec![Command { order: copy, ..command.clone() }]);
        let commands = Hashed::new(Commands { region, agency, client, tick, list });
        judge.auditor.feed(Entry::Offered {
            id: commands.id_of(&command),
            command,
            intent: Intent::Doubtful,
        });
        let seal =
            Seal::all(stage.key_in(edition, agency), world.id(), 0, &[commands.hash()]).remove(0);
        let frame = encode(&Request::Commands(vec![SignedCommands { commands, seal }]));
        let courier = world.first_edition().agency_ids().last()?;
        for host in newest.group(region).iter().map(|it| it.index()) {
            if servers[host].world.edition().id() >= since && dice.percent(90) {
                network.send_as_client(now, (host, courier), host, frame.clone().into());
            }
        }
        Some(())
    }
}
