/** What has happened since the page was opened, newest first. */

import type { Picture } from "../model/picture";
import { exerciseTime, wallTime } from "../model/words";
import { Prose } from "./Prose";

export function Log({ picture }: { picture: Picture }) {
  const lines = picture.log.value;
  const time = (tick: number | null) => (tick === null ? "?" : exerciseTime(picture.world, tick));
  return (
    <section class="log">
      <h2>Log</h2>
      {lines.length === 0 && (
        <p class="quiet">Nothing has gone wrong since this page was opened.</p>
      )}
      <ol>
        {lines.map(({ tick, unixMs, dated, tone, text }) => (
          <li key={`${unixMs} ${text}`} class={tone}>
            <time title={`${dated === "at" ? "at" : "by"} ${wallTime(unixMs)}`}>
              {dated === "already" ? dated : `${dated === "by" ? "by " : ""}${time(tick)}`}
            </time>
            <span>
              <Prose text={text} />
            </span>
          </li>
        ))}
      </ol>
    </section>
  );
}
