/** Drawing a zone, corner by corner. */

import { useState } from "preact/hooks";
import { post } from "../gateway/http";
import { type Pair, wrapped } from "../model/geometry";
import type { Picture } from "../model/picture";
import { Picking, useOrders } from "./orders";

/** As the gateway compares names. */
const folded = (name: string) => name.normalize().toLowerCase().replaceAll("’", "'");

export function ZoneDrawing({ picture }: { picture: Picture }) {
  const { sketch, all } = picture.shapes;
  const { give, isBusy, report } = useOrders();
  const [typed, setTyped] = useState("");
  const [corners, name] = [sketch.value, typed.trim().replace(/\s+/g, " ")];
  const setCorners = (corners: Pair[] | null) => {
    sketch.value = corners;
  };
  if (!corners) {
    return (
      <div class="orders">
        <div class="controls">
          <button type="button" onClick={() => setCorners([])}>
            Draw a zone
          </button>
        </div>
        {report}
      </div>
    );
  }
  const save = async (event: Event) => {
    event.preventDefault();
    const ours = all.value.filter(({ agency }) => agency === picture.world.agency);
    const old = ours.find((it) => folded(it.name) === folded(name));
    if (old && !confirm(`This replaces the shape “${old.name}”.`)) return;
    const ring = [...corners, corners[0]].map(([lon, lat]) => [wrapped(lon), lat]);
    const path = `v1/shapes?${new URLSearchParams({ name, class: "zone" })}`;
    if (await give(post(path, { type: "Polygon", coordinates: [ring] }), `${name} is drawn.`)) {
      setCorners(null);
      setTyped("");
    }
  };
  return (
    <form class="orders" onSubmit={save}>
      <div class="controls">
        <input
          required
          aria-label="The zone’s name"
          placeholder="Its name"
          value={typed}
          onInput={({ currentTarget }) => setTyped(currentTarget.value)}
        />
        <button
          type="button"
          disabled={corners.length === 0}
          onClick={() => setCorners(corners.slice(0, -1))}
        >
          Undo
        </button>
        <button type="submit" disabled={isBusy || corners.length < 3}>
          Save
        </button>
      </div>
      {report}
      <Picking
        picture={picture}
        advice="Choose the zone’s corners, then name it and save it."
        pick={(metres) =>
          setCorners([...(sketch.peek() ?? []), picture.projection.degrees(metres)])
        }
        cancel={() => setCorners(null)}
      />
    </form>
  );
}
