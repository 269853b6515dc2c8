/** The shape that was chosen: whose it is, what it says, and for its own agency, erasing it. */

import { write } from "../gateway/writes";
import type { Picture } from "../model/picture";
import type { Shape } from "../model/shapes";
import { exerciseTime } from "../model/words";
import { Card } from "./Card";
import { useOrders } from "./orders";

interface Props {
  picture: Picture;
  takesOrders: boolean;
}

export function ShapeCard(props: Props) {
  const { all, chosen } = props.picture.shapes;
  const shape = all.value.find(({ key }) => key === chosen.value);
  return shape ? <Chosen key={shape.key} shape={shape} {...props} /> : null;
}

function Chosen({ picture, takesOrders, shape }: Props & { shape: Shape }) {
  const { name, agency, tick, properties, box } = shape;
  const { give, isBusy, report } = useOrders();
  const heading = (
    <div>
      <h3>{name}</h3>
      <p>
        <bdi>{shape.class ?? "shape"}</bdi> · drawn by {agency} at{" "}
        {exerciseTime(picture.world, tick)}
      </p>
    </div>
  );
  const close = () => {
    picture.shapes.chosen.value = null;
  };
  const goTo = () => {
    picture.destination.value = [...box];
  };
  const askToErase = () =>
    confirm(`Erase “${name}” for every agency?`) &&
    give(write("DELETE", `v1/shapes?${new URLSearchParams({ name })}`), "Erased.");
  return (
    <Card class="shape" {...{ heading, close }}>
      <dl>
        {Object.entries(properties).map(([key, value]) => [
          <dt key="name">{key}</dt>,
          <dd key="value">{typeof value === "string" ? value : JSON.stringify(value)}</dd>,
        ])}
      </dl>
      <div class="orders">
        <div class="controls">
          <button type="button" onClick={goTo}>
            Go to
          </button>
          {takesOrders && agency === picture.world.agency && (
            <button type="button" disabled={isBusy} onClick={askToErase}>
              Erase
            </button>
          )}
        </div>
        {report}
      </div>
    </Card>
  );
}
