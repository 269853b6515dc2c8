/** Each shape's name and count, where there is room. The fullest come first. */

import type { MapLibreMap } from "maplibre-gl";
import { type Box, overlap } from "../model/geometry";
import type { Picture } from "../model/picture";
import type { Shape } from "../model/shapes";
import { Count } from "../panels/Trend";
import { shapeColour } from "./palette";

/** About the room that a tag takes, in rem. */
const [WIDTH, HEIGHT] = [7, 3];

export function ShapeTags({ picture, map }: { picture: Picture; map: MapLibreMap }) {
  const { shapes, tallies, projection } = picture;
  const screen = picture.camera.value?.box;
  const rem = Number.parseFloat(getComputedStyle(document.documentElement).fontSize);
  const heads = ({ key }: Shape) => tallies.of(key)?.count ?? 0;
  const taken: Box[] = [];
  const tag = ({ key, name, labelAt, box, isArea, class: kind }: Shape) => {
    const metres = projection.metres(labelAt);
    if (!screen || !overlap(screen, [...metres, ...metres])) return null;
    // On a speck, the count would be taken for that of the whole town around it.
    if (map.project([box[0], box[1]]).dist(map.project([box[2], box[3]])) < HEIGHT * rem)
      return null;
    const { x, y } = map.project(labelAt);
    const room: Box = [x, y, x + WIDTH * rem, y + HEIGHT * rem];
    if (taken.some((other) => overlap(room, other))) return null;
    taken.push(room);
    const choose = () => {
      shapes.chosen.value = key;
    };
    const style = { left: `${x}px`, top: `${y}px`, borderColor: shapeColour(kind) };
    return (
      <button key={key} type="button" style={style} onClick={choose}>
        <bdi>{name}</bdi>
        {isArea && <Count tally={tallies.of(key)} />}
      </button>
    );
  };
  return (
    <div class="labels shape-tags">
      {shapes.all.value.toSorted((a, b) => heads(b) - heads(a)).map(tag)}
    </div>
  );
}
