/** What the symbols mean and how much is shown. Each kind can be switched off. */

import { KINDS, type Kind } from "../gateway/types";
import { isSetAside } from "../gateway/view";
import { DENSITY_SCALE } from "../map/density";
import { agencyColour, css, DENSITY_RAMP, FIRE, PERSON } from "../map/palette";
import { SYMBOLS } from "../map/symbols";
import type { Picture } from "../model/picture";
import { capitalised, count, figure, KIND_PLURALS } from "../model/words";
import { Prose } from "./Prose";

const COLOURS = { person: PERSON, vehicle: agencyColour(0), aircraft: agencyColour(0), fire: FIRE };

export function KindSymbol({ kind, colour = css(COLOURS[kind]) }: { kind: Kind; colour?: string }) {
  return (
    <svg viewBox="0 0 64 64" class={`symbol ${kind}`} aria-hidden="true">
      <path d={SYMBOLS[kind]} fill={colour} />
    </svg>
  );
}

export function Legend({ picture }: { picture: Picture }) {
  const { kinds, wantsDensity, names } = picture;
  const toggle = (kind: Kind) => {
    kinds.value = KINDS.filter((other) => kinds.value.includes(other) !== (other === kind));
  };
  const toggleDensity = () => {
    wantsDensity.value = !wantsDensity.value;
  };
  const toggleNames = () => {
    names.areWanted.value = !names.areWanted.value;
  };
  return (
    <footer>
      {KINDS.map((kind) => (
        <button
          key={kind}
          type="button"
          aria-pressed={kinds.value.includes(kind)}
          onClick={() => toggle(kind)}
        >
          <KindSymbol kind={kind} /> {capitalised(KIND_PLURALS[kind])}
          {kinds.value.includes(kind) && <span class="quiet">{inView(picture, kind)}</span>}
        </button>
      ))}
      <button type="button" aria-pressed={wantsDensity.value} onClick={toggleDensity}>
        <i
          class="ramp"
          style={{ background: `linear-gradient(90deg, ${DENSITY_RAMP.map(css)})` }}
        />
        Density
        {picture.density.value && <small>{DENSITY_SCALE.map(figure).join(" to ")} per km²</small>}
      </button>
      <button type="button" aria-pressed={names.areWanted.value} onClick={toggleNames}>
        Names
      </button>
      <span class="key held">Held at a border</span>
      <span class="key closed">Closed, refused</span>
      <span class="key stale">Stale</span>
      <output>
        <Prose text={picture.viewProblem.value ?? coverage(picture)} />
      </output>
    </footer>
  );
}

/** A sample would give a false figure, so it gives none. */
function inView({ reckoning }: Picture, kind: Kind): string {
  const view = reckoning.value?.view;
  if (!view || view.id.length < view.matched) return "";
  const code = KINDS.indexOf(kind) + 1;
  return figure(view.kind.reduce((sum, other) => sum + Number(other === code), 0));
}

function coverage({ reckoning, density, status, world, search, playhead }: Picture): string {
  const lacking = (regions: Iterable<number>) => {
    const all = [...regions].map((region) => status.value.regions[region].health);
    const lost = all.filter((health) => health === "unreachable").length;
    const why = playhead ? "not recorded" : "unreachable";
    return (
      (all.length > lost ? ` · loading ${count(all.length - lost, "region")}` : "") +
      (lost > 0 ? ` · ${count(lost, "region")} ${why}` : "")
    );
  };
  if (density.value) {
    const oldest = Math.min(
      status.value.tick_due,
      ...density.value.regions.map(({ tick }) => tick),
    );
    const ageS = Math.ceil((status.value.tick_due - oldest) / world.tick_hz);
    const counted = density.value.counts.concat(density.value.fire).reduce((a, b) => a + b, 0);
    const age = ageS > 0 ? `, as of up to ${ageS} s ago` : "";
    return `About ${figure(Number(counted.toPrecision(2)))} in view${age}${lacking(density.value.loading)}`;
  }
  if (!reckoning.value) return "";
  const { id, state, matched, loadingRegions } = reckoning.value.view;
  const sample = id.length < matched ? `A sample of ${figure(id.length)} of ` : "";
  const setAside = state.filter(isSetAside).length;
  const forged = setAside > 0 ? ` · ${figure(setAside)} set aside (magenta): an id is forged` : "";
  return `${sample}${figure(matched)} in view${search.viewQuery.value && " that match"}${forged}${lacking(loadingRegions)}`;
}
