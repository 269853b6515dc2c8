/** Sending an entity somewhere, and stopping it. */

import { useState } from "preact/hooks";
import type { Entity, Kind } from "../gateway/types";
import { write } from "../gateway/writes";
import type { Pair } from "../model/geometry";
import type { Picture } from "../model/picture";
import { nameOf, position } from "../model/words";
import { Picking, useOrders } from "./orders";

/** For one that has no speed of its own yet. */
const USUAL_KMH: Record<Kind, number> = { person: 5, vehicle: 50, aircraft: 200, fire: 2 };

export function EntityOrders({ picture, entity }: { picture: Picture; entity: Entity }) {
  const { give, isBusy, report } = useOrders();
  const [kmh, setKmh] = useState(
    `${Math.round(entity.planned_speed_mps * 36) / 10 || USUAL_KMH[entity.kind]}`,
  );
  const [isPicking, setPicking] = useState(false);
  const drive = async (speed_mps: number, plan: object, done: string) => {
    setPicking(false);
    await give(write("POST", "v1/command", { drive: { id: entity.id, speed_mps, plan } }), done);
    picture.selection.refresh();
  };
  const send = ([x_m, y_m]: Pair) => {
    const place = position(picture.projection.degrees([x_m, y_m]));
    drive(Number(kmh) / 3.6, { goto: { x_m, y_m } }, `Sent to ${place}.`);
  };
  const submit = (event: Event) => {
    event.preventDefault();
    setPicking(true);
  };
  return (
    <form class="orders" onSubmit={submit}>
      <div class="controls">
        <button type="submit" disabled={isBusy} aria-pressed={isPicking}>
          Send to…
        </button>
        <label>
          <input
            type="number"
            required
            min={0.1}
            step="any"
            disabled={isPicking}
            value={kmh}
            onInput={({ currentTarget }) => setKmh(currentTarget.value)}
          />
          km/h
        </label>
        <button
          type="button"
          disabled={isBusy}
          onClick={() => drive(entity.planned_speed_mps, { stop: {} }, "Stopped.")}
        >
          Stop
        </button>
      </div>
      {report}
      {isPicking && (
        <Picking
          picture={picture}
          advice={`Choose where ${nameOf(entity)} is to go, in a straight line.`}
          pick={send}
          cancel={() => setPicking(false)}
        />
      )}
    </form>
  );
}
