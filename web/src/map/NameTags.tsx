/** Entities' names. They move in every frame, so they are placed by hand and not rendered again. */

import type { MapLibreMap } from "maplibre-gl";
import { useLayoutEffect, useRef } from "preact/hooks";
import { type Box, overlap } from "../model/geometry";
import type { Named } from "../model/names";
import type { Picture } from "../model/picture";
import { nameOf } from "../model/words";
import { everyFrame } from "./frames";

const TAGS_MAX = 80;
/** From the middle of the symbol. */
const GAP_PX = 12;

const MEASURE_EVERY_MS = 250;

/** Where the words are that a name must not cover. */
function otherLabels(map: MapLibreMap): Box[] {
  const { x, y } = map.getContainer().getBoundingClientRect();
  return [...document.querySelectorAll(".labels :is(button, .hold, .place, .why, .closure)")]
    .map((label) => label.getBoundingClientRect())
    .map(({ left, top, right, bottom }) => [left - x, top - y, right - x, bottom - y]);
}

export function NameTags({ picture, map }: { picture: Picture; map: MapLibreMap }) {
  const { names, selection } = picture;
  const askedFor: Named[] = [names.hovered.value ?? [], selection.found.value?.entity ?? []].flat();
  const wanted = askedFor.concat(
    names.areWanted.value ? names.notable.value.slice(0, TAGS_MAX) : [],
  );
  const tags = [...new Map(wanted.map((entity) => [entity.id, entity])).values()];
  const holder = useRef<HTMLDivElement>(null);

  useLayoutEffect(() => {
    const spans = [...(holder.current?.children ?? [])] as HTMLElement[];
    const sizes = spans.map(({ offsetWidth, offsetHeight }) => [offsetWidth, offsetHeight]);
    let [others, measuredMs] = [[] as Box[], -MEASURE_EVERY_MS];
    return everyFrame((nowMs) => {
      if (nowMs > measuredMs + MEASURE_EVERY_MS) [others, measuredMs] = [otherLabels(map), nowMs];
      const taken = [...others];
      spans.forEach(({ style }, n) => {
        const at = picture.reckoning.peek()?.placeOf(tags[n].id, nowMs);
        style.visibility = "hidden";
        if (!at) return;
        const [{ x, y }, [width, height]] = [map.project(picture.projection.degrees(at)), sizes[n]];
        const box: Box = [x + GAP_PX, y - height / 2, x + GAP_PX + width, y + height / 2];
        if (
          !askedFor.some(({ id }) => id === tags[n].id) &&
          taken.some((other) => overlap(box, other))
        )
          return;
        taken.push(box);
        style.visibility = "visible";
        style.translate = `${box[0]}px ${box[1]}px`;
      });
    });
  });

  return (
    <div class="labels names" ref={holder}>
      {tags.map((entity) => (
        <bdi key={entity.id} class={entity.priority}>
          {nameOf(entity)}
        </bdi>
      ))}
    </div>
  );
}
