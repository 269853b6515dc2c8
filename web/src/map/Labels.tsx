/** The words on the map, and the hatching of stale regions. They are HTML, over the entities. */

import type { FeatureCollection } from "geojson";
import type { MapLibreMap } from "maplibre-gl";
import type { Region } from "../gateway/types";
import { CONDITION_WORDS, isAtRisk } from "../model/condition";
import { SHORT_LABEL_PX } from "../model/detail";
import { type Box, boxOf, degreesOf, overlap, unwrapped } from "../model/geometry";
import type { Picture } from "../model/picture";
import { closure, figure, lag } from "../model/words";
import { ServerTag } from "../panels/ServerTag";
import { borderOf } from "./borders";

/** The least width of a region on the screen for its whole label. */
const FULL_LABEL_PX = 210;
/** A held border has its count on it if it is this long. */
const HOLD_LABEL_PX = 110;

interface Props {
  picture: Picture;
  map: MapLibreMap;
}

export function Labels({ picture, map, backdrop }: Props & { backdrop: FeatureCollection }) {
  const box = picture.camera.value?.box;
  const shown = picture.world.regions.filter(({ bounds }) => box && overlap(boxOf(bounds), box));
  const names = backdrop.features.map(({ geometry, properties }) => {
    if (geometry?.type !== "Point" || !properties?.name) return null;
    const [lon, lat] = geometry.coordinates;
    const { x, y } = map.project([unwrapped(picture.world, lon), lat]);
    return (
      <span class="place" key={`${geometry.coordinates}`} style={pixels({ left: x, top: y })}>
        {String(properties.name)}
      </span>
    );
  });
  return (
    <div class="labels">
      {names}
      {shown.map((region) => (
        <RegionLabel key={region.region} {...{ picture, map, region }} />
      ))}
      {picture.holds.value.map((hold) => {
        const { left, top, width, height } = onScreen(map, borderOf(picture.world, hold));
        const middle = { left: left + width / 2, top: top + height / 2 };
        return (
          width + height >= HOLD_LABEL_PX && (
            <span class="hold" key={`${hold.between}`} style={pixels(middle)}>
              {hold.severed ? "severed" : `${figure(hold.waiting)} held`}
            </span>
          )
        );
      })}
    </div>
  );
}

function RegionLabel({
  picture,
  map,
  region: { region, bounds, group },
}: Props & { region: Region }) {
  const place = onScreen(map, degreesOf(picture.world, bounds));
  const condition = picture.conditions.value[region];
  const status = picture.status.value;
  const { regions, unreachable } = status;
  const { leader, lag_ms, voting, closed } = regions[region];
  // A group without a quorum cannot replace a leader that has died, and goes on naming it.
  const isLed = leader && !unreachable.some(({ server }) => server === leader.server);
  const isOwner = picture.selection.found.value?.entity.region === region;
  const isKnown = condition !== "silent" && lag_ms !== null;
  if (condition === "ok" && closed.length === 0 && place.width < SHORT_LABEL_PX) return null;
  const choose = () => {
    picture.chosenRegion.value = region;
  };
  return (
    <div
      class={`region ${condition === "ok" ? "live" : "stale"} ${isOwner ? "owner" : ""} ${closed.length > 0 ? "closed" : ""}`}
      style={pixels(place)}
      data-region={region}
    >
      {place.width >= SHORT_LABEL_PX && (
        <button
          type="button"
          class={`tag ${place.width < FULL_LABEL_PX ? "short" : ""}`}
          aria-label={`Region ${region}`}
          onClick={choose}
        >
          <b>{region}</b>
          {isKnown && isLed && <ServerTag picture={picture} server={leader} />}
          {isKnown && <span class="lag">{lag(lag_ms)}</span>}
          {isKnown && isAtRisk(picture.world, status, region) && (
            <span class="risk">{`${voting}/${group.length}`}</span>
          )}
        </button>
      )}
      {closed.length > 0 && place.width >= SHORT_LABEL_PX && (
        <span class="closure">{place.width >= FULL_LABEL_PX ? closure(closed) : "closed"}</span>
      )}
      {condition !== "ok" && place.width >= FULL_LABEL_PX && (
        <span class="why">
          {picture.playhead && condition !== "silent" && condition !== "loading"
            ? "not recorded"
            : `stale: ${CONDITION_WORDS[condition]}`}
        </span>
      )}
    </div>
  );
}

function pixels(lengths: Record<string, number>): Record<string, string> {
  return Object.fromEntries(Object.entries(lengths).map(([name, px]) => [name, `${px}px`]));
}

/** The part of a box that is on the screen, so that a region's label stays in sight. */
function onScreen(map: MapLibreMap, [west, south, east, north]: Box) {
  const [a, b] = [map.project([west, north]), map.project([east, south])];
  const { width, height } = map.getCanvas().style;
  const screen: Box = [-2, -2, Number.parseFloat(width) + 2, Number.parseFloat(height) + 2];
  const [left, top, right, bottom] = overlap([a.x, a.y, b.x, b.y], screen) ?? [0, 0, 0, 0];
  return { left, top, width: right - left, height: bottom - top };
}
