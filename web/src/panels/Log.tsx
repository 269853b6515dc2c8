/** What has happened since the page was opened, newest first. */

import type { Picture } from "../model/picture";
import { exerciseTime, wallTime } from "../model/words";

export function Log({ picture }: { picture: Picture }) {
  const lines = picture.log.value;
  return (
    <section class="log">
      <h2>Log</h2>
      {lines.length === 0 && (
        <p class="quiet">Nothing has gone wrong since this page was opened.</p>
      )}
      <ol>
        {lines.map(({ tick, unixMs, tone, text }) => (
          <li key={`${unixMs} ${text}`} class={tone}>
            <time title={wallTime(unixMs)}>
              {tick === null ? "?" : exerciseTime(picture.world, tick)}
            </time>
            <span>{text}</span>
          </li>
        ))}
      </ol>
    </section>
  );
}
