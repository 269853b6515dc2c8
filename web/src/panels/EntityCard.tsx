/** The entity that was clicked: who commands it, who owns it, and who signed its handoffs. */

import type { Certificate, Entity, Found, Server } from "../gateway/types";
import { State } from "../gateway/view";
import { agencyCss } from "../map/palette";
import { isAbsence } from "../model/glimpse";
import type { Picture } from "../model/picture";
import { isTheirUnit, loanSteps, unitsOf } from "../model/rights";
import { HANDOFFS_SHOWN } from "../model/selection";
import { capitalised, count, exerciseTime, figure, nameOf, position } from "../model/words";
import { Card } from "./Card";
import { EntityOrders } from "./EntityOrders";
import { KindSymbol } from "./Legend";
import { LoanOrders } from "./LoanOrders";
import { Prose } from "./Prose";
import { AgencyTag, ServerTag } from "./ServerTag";

const RIDERS_NAMED = 6;

const carries = ({ kind }: Entity) => kind === "vehicle" || kind === "aircraft";

export function EntityCard({ picture, takesOrders }: { picture: Picture; takesOrders: boolean }) {
  const { selection } = picture;
  const [id, found, problem] = [selection.id.value, selection.found.value, selection.problem.value];
  if (id === null) return null;
  const close = () => {
    selection.id.value = null;
  };
  const entity = newest([found?.entity, selection.glimpse.value]);
  const isAbsent = isAbsence(problem);
  const isLive = found && !problem && picture.conditions.value[found.entity.region] === "ok";
  const state =
    entity &&
    !isAbsent &&
    (waitingSince(picture, entity) ?? { words: doing(entity), tick: entity.tick });
  const absence = isAbsent ? "Not found" : problem ? `Entity ${id}` : "Asking its region…";
  const heading = (
    <>
      {entity && (
        <KindSymbol
          kind={entity.kind}
          colour={
            carries(entity) ? agencyCss(picture.world, entity.lent_to ?? entity.agency) : undefined
          }
        />
      )}
      <div>
        <h3>{entity ? (entity.name ?? capitalised(entity.kind)) : absence}</h3>
        <p>
          id {id}
          {state && ` · ${state.words} at ${exerciseTime(picture.world, state.tick)}`}
        </p>
      </div>
    </>
  );
  return (
    <Card key={id} class="entity" isLoading={!found} {...{ heading, close }}>
      {entity && <Label entity={entity} />}
      {entity && (found || problem) && !isLive && (
        <p class="problem">
          {isAbsent ? "Retired after" : "Stale: as it was at"}{" "}
          {exerciseTime(picture.world, entity.tick)}.
        </p>
      )}
      {problem && !(entity && isAbsent) && (
        <p class="problem">
          <Prose text={capitalised(problem.message)} />
        </p>
      )}
      {entity && !isAbsent && <CameraButtons {...{ picture, entity }} />}
      {found && !isAbsent && takesOrders && <Orders {...{ picture, found }} />}
      {found && !isAbsent && <Custody picture={picture} found={found} />}
    </Card>
  );
}

function Orders({ picture, found }: { picture: Picture; found: Found }) {
  const { world } = picture;
  if (!isTheirUnit(world, found.entity))
    return (
      loanSteps(world, found).length > 0 && (
        <p class="quiet limit">You may command only {unitsOf(world).join(", ")}.</p>
      )
    );
  return (
    <>
      {found.commander === world.agency && <EntityOrders picture={picture} entity={found.entity} />}
      <LoanOrders {...{ picture, found }} />
    </>
  );
}

function CameraButtons({ picture, entity }: { picture: Picture; entity: Entity }) {
  const { isFollowed } = picture.selection;
  const goTo = () => {
    const drawnAt = picture.reckoning.peek()?.placeOf(entity.id, performance.now());
    picture.destination.value = picture.projection.degrees(drawnAt ?? [entity.x_m, entity.y_m]);
  };
  const toggle = () => {
    isFollowed.value = !isFollowed.value;
    if (isFollowed.value) goTo();
  };
  return (
    <div class="controls">
      <button type="button" onClick={goTo}>
        Go to
      </button>
      <button type="button" class="follow" aria-pressed={isFollowed.value} onClick={toggle}>
        Follow
      </button>
    </div>
  );
}

function aboard(riders: Entity[] | null): string {
  if (!riders) return "not known";
  const names = riders.slice(0, RIDERS_NAMED).map(nameOf).join(", ");
  return names ? `${riders.length}: ${names}${riders.length > RIDERS_NAMED ? ", …" : ""}` : "none";
}

function newest(sightings: (Entity | null | undefined)[]): Entity | undefined {
  return sightings.flatMap((it) => it ?? []).sort((a, b) => b.tick - a.tick)[0];
}

function Label({ entity: { type, priority, tags = [] } }: { entity: Entity }) {
  const parts = [type, priority && `${priority} priority`, ...tags.map((tag) => `#${tag}`)];
  return <p class="label">{parts.map((part) => part && <bdi key={part}>{part}</bdi>)}</p>;
}

/** A find of an entity that is crossing waits for the neighbour, which may be down. A view does not. */
function waitingSince(picture: Picture, { id, state, tick }: Entity) {
  const reckoning = picture.reckoning.value;
  if (!reckoning || reckoning.view.tick <= tick || state !== "free") return undefined;
  const now = reckoning.view.state[reckoning.rowOf(id) ?? -1];
  const words =
    now === State.crossing ? "crossing a border" : now === State.held && "held at the border";
  return words ? { words, tick: reckoning.view.tick } : undefined;
}

function doing({ state, to, vehicle, vx_mps, vy_mps }: Entity): string {
  const kmh = Math.round(Math.hypot(vx_mps, vy_mps) * 3.6);
  return {
    free: kmh > 0 ? `${kmh} km/h` : "standing",
    crossing: `crossing to region ${to}`,
    held: `held at the border with region ${to}`,
    refused: `refused by region ${to}`,
    aboard: `riding in vehicle ${vehicle}`,
    set_aside: "set aside until its id is free",
  }[state];
}

function Custody({
  picture,
  found: { entity, commander, owners, handoffs },
}: {
  picture: Picture;
  found: Found;
}) {
  const servers = (list: Server[]) => (
    <span class="signers">
      {list.map((server) => (
        <ServerTag key={server.server} picture={picture} server={server} />
      ))}
    </span>
  );
  const signed = (what: string, { header, tick, signers }: Certificate) => (
    <>
      <dt title={`tick ${figure(tick)}, block ${header}`}>{what}</dt>
      <dd>{servers(signers)}</dd>
    </>
  );
  const isPart = handoffs.length > 0 && handoffs.length < entity.hops;
  const shown = isPart ? `, the last ${handoffs.length} shown` : "";
  const areGone = handoffs.length < Math.min(entity.hops, HANDOFFS_SHOWN);
  const reachS = Math.round(picture.world.handoff_ticks / picture.world.tick_hz);
  const gone = `The map looks back only ${figure(reachS)} s of the exercise. \`baton custody\` finds older ones in a recording.`;
  const why = picture.selection.handoffsProblem.value ?? (areGone && gone);
  return (
    <>
      <dl>
        <dt>Position</dt>
        <dd class="position">{position([entity.lon, entity.lat])}</dd>
        {carries(entity) && (
          <>
            <dt>Riders</dt>
            <dd class="riders">{aboard(picture.selection.riders.value)}</dd>
          </>
        )}
        <dt>Commanded by</dt>
        <dd class="commander">
          <AgencyTag picture={picture} agency={commander} />
        </dd>
        {commander !== entity.agency && (
          <>
            <dt>{entity.lent_to ? "Lent by" : "Inherited from"}</dt>
            <dd>
              <AgencyTag picture={picture} agency={entity.agency} />
            </dd>
          </>
        )}
        {entity.offered_to && (
          <>
            <dt>Offered to</dt>
            <dd>
              <AgencyTag picture={picture} agency={entity.offered_to} />
            </dd>
          </>
        )}
        <dt>Owned by</dt>
        <dd class="owner">
          <b>Region {entity.region}</b>
          {servers(owners)}
        </dd>
      </dl>
      <h2>{entity.hops === 0 ? "No handoffs yet" : count(entity.hops, "handoff") + shown}</h2>
      <ol class="handoffs">
        {handoffs.map(({ release, accept }) => (
          <li key={accept.tick}>
            <b>
              Region {release.region} → {accept.region}
            </b>
            <time>
              {exerciseTime(picture.world, accept.tick)} · tick {figure(release.tick)} →{" "}
              {figure(accept.tick)}
            </time>
            <dl>
              {signed("released", release)}
              {signed("accepted", accept)}
            </dl>
          </li>
        ))}
      </ol>
      {why && (
        <p class="quiet">
          <Prose text={why} />
        </p>
      )}
    </>
  );
}
