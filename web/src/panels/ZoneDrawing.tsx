/** Drawing a zone, corner by corner. */

import { useState } from "preact/hooks";
import { Refusal } from "../gateway/http";
import { ourShape } from "../gateway/ourShape";
import { type Rewrite, rewrite } from "../gateway/writes";
import { type Pair, wrapped } from "../model/geometry";
import type { Picture } from "../model/picture";
import { Picking, useOrders } from "./orders";

export function ZoneDrawing({ picture }: { picture: Picture }) {
  const { sketch } = picture.shapes;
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
    const ring = [...corners, corners[0]].map(([lon, lat]) => [wrapped(lon), lat]);
    const geometry = { type: "Polygon", coordinates: [ring] };
    let isConfirmed = false;
    const draw = async (): Promise<Rewrite> => {
      const { tick, old } = await ourShape(picture.world, name);
      if (old && !isConfirmed) {
        const question = `This gives “${old.name}” a new outline. It keeps its class and properties.`;
        if (!confirm(question)) throw new Refusal("cancelled", `${old.name} is left as it was.`);
        // It may have been changed while the question stood.
        isConfirmed = true;
        return draw();
      }
      const { properties, ...naming } = old ?? { name, class: "zone", properties: {} };
      const body = { type: "Feature", properties, geometry };
      return { path: `v1/shapes?${new URLSearchParams(naming)}`, body, tick };
    };
    if (await give(rewrite(draw), `${name} is drawn.`)) {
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
