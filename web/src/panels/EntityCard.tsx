/** The entity that was clicked: who commands it, who owns it, and who signed its handoffs. */

import { useEffect, useRef } from "preact/hooks";
import type { Certificate, Entity, Found, Server } from "../gateway/types";
import { State } from "../gateway/view";
import { agencyCss } from "../map/palette";
import { isAbsence } from "../model/glimpse";
import { HANDOFFS_SHOWN, type Picture } from "../model/picture";
import { capitalised, count, exerciseTime, figure } from "../model/words";
import { KindSymbol } from "./Legend";
import { Prose } from "./Prose";
import { AgencyTag, ServerTag } from "./ServerTag";

export function EntityCard({ picture }: { picture: Picture }) {
  const [id, found] = [picture.selected.value, picture.found.value];
  const card = useRef<HTMLElement>(null);
  // On a narrow screen the panels are below the map. The card grows when the find is answered.
  useEffect(() => void card.current?.scrollIntoView({ block: "nearest" }), [id, !found]);
  if (id === null) return null;
  const close = () => {
    picture.selected.value = null;
  };
  const problem = picture.foundProblem.value;
  const entity = newest([found?.entity, picture.glimpse.value]);
  const isAbsent = isAbsence(problem);
  const isLive = found && !problem && picture.conditions.value[found.entity.region] === "ok";
  const state =
    entity &&
    !isAbsent &&
    (waitingSince(picture, entity) ?? { words: doing(entity), tick: entity.tick });
  const absence = isAbsent ? "Not found" : problem ? `Entity ${id}` : "Asking its region…";
  const { isFollowing } = picture;
  const toggleFollowing = () => {
    isFollowing.value = !isFollowing.value;
  };
  const hasColour = entity?.kind === "vehicle" || entity?.kind === "aircraft";
  return (
    <section class="entity" ref={card}>
      <div class="name">
        {entity && (
          <KindSymbol
            kind={entity.kind}
            colour={
              hasColour ? agencyCss(picture.world, entity.lent_to ?? entity.agency) : undefined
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
        {entity && !isAbsent && (
          <button
            type="button"
            class="follow"
            aria-pressed={isFollowing.value}
            onClick={toggleFollowing}
          >
            Follow
          </button>
        )}
        <button type="button" aria-label="Close" onClick={close}>
          ×
        </button>
      </div>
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
      {found && !isAbsent && <Custody picture={picture} found={found} />}
    </section>
  );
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
  const why = picture.handoffsProblem.value ?? (areGone && gone);
  return (
    <>
      <dl>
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
