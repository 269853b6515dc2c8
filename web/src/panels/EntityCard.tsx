/** The entity that was clicked: who commands it, who owns it, and who signed its handoffs. */

import { useEffect, useRef } from "preact/hooks";
import type { Certificate, Entity, Found, Server } from "../gateway/types";
import { State } from "../gateway/view";
import { agencyCss } from "../map/palette";
import { HANDOFFS_SHOWN, type Picture } from "../model/picture";
import { capitalised, count, exerciseTime, figure } from "../model/words";
import { KindSymbol } from "./Legend";
import { AgencyTag, ServerTag } from "./ServerTag";

export function EntityCard({ picture }: { picture: Picture }) {
  const [id, found] = [picture.selected.value, picture.found.value];
  const card = useRef<HTMLElement>(null);
  // On a narrow screen the panels are below the map.
  useEffect(() => void card.current?.scrollIntoView({ block: "nearest" }), [id]);
  if (id === null) return null;
  const close = () => {
    picture.selected.value = null;
  };
  const entity = found?.entity;
  const isLive =
    entity && !picture.foundProblem.value && picture.conditions.value[entity.region] === "ok";
  const state =
    entity &&
    (crossingSince(picture, entity) ?? (isLive && { words: doing(entity), tick: entity.tick }));
  const absence = picture.foundProblem.value ? "Not found" : "Asking its region…";
  const hasColour = entity?.kind === "vehicle" || entity?.kind === "aircraft";
  return (
    <section class="entity" ref={card}>
      <div class="name">
        {entity && (
          <KindSymbol
            kind={entity.kind}
            colour={hasColour ? agencyCss(picture.world, entity.agency) : undefined}
          />
        )}
        <div>
          <h3>{found ? (found.name ?? capitalised(found.entity.kind)) : absence}</h3>
          <p>
            id {id}
            {state && ` · ${state.words} at ${exerciseTime(picture.world, state.tick)}`}
          </p>
        </div>
        <button type="button" aria-label="Close" onClick={close}>
          ×
        </button>
      </div>
      {entity && <Label entity={entity} />}
      {entity && !isLive && (
        <p class="problem">Stale: as it was at {exerciseTime(picture.world, entity.tick)}.</p>
      )}
      {picture.foundProblem.value && <p class="problem">{picture.foundProblem.value}</p>}
      {found && <Custody picture={picture} found={found} />}
    </section>
  );
}

function Label({ entity: { type, priority, tags = [] } }: { entity: Entity }) {
  const parts = [type, priority && `${priority} priority`, ...tags.map((tag) => `#${tag}`)];
  return <p class="label">{parts.map((part) => part && <bdi key={part}>{part}</bdi>)}</p>;
}

/** A find of an entity that is crossing waits for the neighbour, which may be down. A view does not. */
function crossingSince(picture: Picture, { id, state, tick }: Entity) {
  const reckoning = picture.reckoning.value;
  if (!reckoning || reckoning.view.tick <= tick || state === "crossing") return undefined;
  const isCrossing = reckoning.view.state[reckoning.rowOf(id) ?? -1] === State.crossing;
  return isCrossing ? { words: "crossing a border", tick: reckoning.view.tick } : undefined;
}

function doing({ state, to, vehicle, vx_mps, vy_mps }: Entity): string {
  const kmh = Math.round(Math.hypot(vx_mps, vy_mps) * 3.6);
  return {
    free: kmh > 0 ? `${kmh} km/h` : "standing",
    crossing: `crossing to region ${to}`,
    held: `held at the border with region ${to}`,
    refused: `refused by region ${to}`,
    aboard: `aboard ${vehicle}`,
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
  const gone = picture.playhead
    ? "`baton custody` finds the older ones."
    : "The servers no longer keep older ones. `baton custody` finds them in a recording.";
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
      {why && <p class="quiet">{why}</p>}
    </>
  );
}
