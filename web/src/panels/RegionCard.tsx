/** The region whose tag was pressed: how it is, and for its steward, what it is closed to. */

import { useState } from "preact/hooks";
import { KINDS, type Kind, type RegionStatus } from "../gateway/types";
import { write } from "../gateway/writes";
import { CONDITION_WORDS } from "../model/condition";
import type { Picture } from "../model/picture";
import { closure, count, KIND_PLURALS } from "../model/words";
import { Card } from "./Card";
import { useOrders } from "./orders";
import { AgencyTag } from "./ServerTag";

export function RegionCard({ picture, takesOrders }: { picture: Picture; takesOrders: boolean }) {
  const region = picture.chosenRegion.value;
  if (region === null) return null;
  const { world } = picture;
  const [{ steward }, status] = [world.regions[region], picture.status.value.regions[region]];
  const condition = picture.conditions.value[region];
  const facts = [
    CONDITION_WORDS[condition],
    condition === "ok" && status.entities !== null && count(status.entities, "entity", "entities"),
    status.closed.length > 0 && closure(status.closed),
  ];
  const heading = (
    <div>
      <h3>Region {region}</h3>
      <p>{facts.filter(Boolean).join(" · ")}</p>
    </div>
  );
  const close = () => {
    picture.chosenRegion.value = null;
  };
  return (
    <Card key={region} class="region-card" {...{ heading, close }}>
      {takesOrders && world.role === "control" && steward === world.agency ? (
        <Closing {...status} />
      ) : (
        <p class="quiet">
          Only its administrator, <AgencyTag picture={picture} agency={steward} />, can close it,
          with its gateway’s control token.
        </p>
      )}
    </Card>
  );
}

function Closing({ region, closed }: RegionStatus) {
  const { give, isBusy, report } = useOrders();
  const [chosen, choose] = useState<Kind[]>(closed.length > 0 ? closed : ["person", "vehicle"]);
  const toggle = (kind: Kind) =>
    choose(KINDS.filter((other) => chosen.includes(other) !== (other === kind)));
  const order = (kinds: Kind[]) =>
    give(
      write("POST", "v1/command", { close: { region, kinds } }),
      `Region ${region} is ${closure(kinds)}.`,
    );
  return (
    <div class="orders">
      <div class="controls">
        {KINDS.map((kind) => (
          <label key={kind}>
            <input type="checkbox" checked={chosen.includes(kind)} onChange={() => toggle(kind)} />
            {KIND_PLURALS[kind]}
          </label>
        ))}
      </div>
      <div class="controls">
        <button
          type="button"
          disabled={isBusy || chosen.length === 0}
          onClick={() => order(chosen)}
        >
          Close to these
        </button>
        <button type="button" disabled={isBusy || closed.length === 0} onClick={() => order([])}>
          Open to all
        </button>
      </div>
      {report}
    </div>
  );
}
