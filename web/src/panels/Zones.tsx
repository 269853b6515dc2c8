/** Every shape with its count and trend, and the way to draw another. */

import { useState } from "preact/hooks";
import { KINDS, type Kind } from "../gateway/types";
import { shapeColour } from "../map/palette";
import type { Picture } from "../model/picture";
import type { Shape } from "../model/shapes";
import { figure, KIND_PLURALS } from "../model/words";
import { Count, Trend } from "./Trend";
import { ZoneDrawing } from "./ZoneDrawing";

const ROWS_MAX = 200;
/** With more than this, the list scrolls, has the fullest first, and can be narrowed. */
const FEW = 10;
const byName = new Intl.Collator("en", { numeric: true }).compare;

export function Zones({ picture, takesOrders }: { picture: Picture; takesOrders: boolean }) {
  const { shapes, tallies } = picture;
  const [wanted, setWanted] = useState("");
  const all = shapes.all.value;
  if (all.length === 0 && !takesOrders) return null;
  const heads = ({ key }: Shape) => (all.length > FEW && tallies.of(key)?.count) || 0;
  const listed = all
    .filter(({ name }) => name.toLowerCase().includes(wanted.trim().toLowerCase()))
    .sort((a, b) => heads(b) - heads(a) || byName(a.name, b.name));
  const problem = shapes.problem.value ?? tallies.problem.value;
  return (
    <section class="zones">
      <div class="controls">
        <h2>Zones</h2>
        {(all.length > FEW || wanted) && (
          <input
            type="search"
            aria-label="Find a zone"
            placeholder="Find a zone"
            onInput={({ currentTarget }) => setWanted(currentTarget.value)}
          />
        )}
        <select
          aria-label="What to count"
          value={tallies.kind.value ?? ""}
          onInput={({ currentTarget }) => {
            tallies.kind.value = (currentTarget.value as Kind) || null;
          }}
        >
          {KINDS.map((kind) => (
            <option key={kind} value={kind}>
              Count {KIND_PLURALS[kind]}
            </option>
          ))}
          <option value="">Count nothing</option>
        </select>
      </div>
      <ol>
        {listed.slice(0, ROWS_MAX).map((shape) => (
          <Row key={shape.key} {...{ picture, shape }} />
        ))}
      </ol>
      {listed.length > ROWS_MAX && <p class="quiet">and {figure(listed.length - ROWS_MAX)} more</p>}
      {problem && <p class="bad">{problem}</p>}
      {takesOrders && <ZoneDrawing picture={picture} />}
    </section>
  );
}

function Row({ picture: { shapes, tallies }, shape }: { picture: Picture; shape: Shape }) {
  const tally = shape.isArea ? tallies.of(shape.key) : undefined;
  const { status } = shape.properties;
  const choose = () => {
    shapes.chosen.value = shape.key;
  };
  return (
    <li>
      <button
        type="button"
        title={`${shape.agency}’s`}
        style={{ borderColor: shapeColour(shape.class) }}
        onClick={choose}
      >
        <span>
          <bdi>{shape.name}</bdi> {typeof status === "string" && <small dir="auto">{status}</small>}
        </span>
        <Count tally={tally} />
        <Trend tally={tally} />
      </button>
    </li>
  );
}
