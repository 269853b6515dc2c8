/** Requests that change the world. One that the page no longer waits for undoes no later write. */

import { Refusal, send } from "./http";

/** How often a request that is waited for shows that. Only one that has been overtaken needs it. */
const PING_MS = 200;
/** A reading that is overtaken twice has the turn, so only a slow link needs more tries. */
const TRIES_MAX = 6;

/** Regions refuse it if another has written since the page was last heard from. */
export async function write(method: "POST" | "DELETE", path: string, body?: object) {
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  let headers: Record<string, string> = { "baton-caller": id };
  const ping = async () => {
    const since = (await send("GET", "v1/time", headers)).headers.get("baton-since");
    if (since) headers = { ...headers, "baton-since": since };
  };
  await ping().catch((error: Error) => {
    throw error instanceof Refusal
      ? error
      : new Refusal("unavailable", `Nothing was sent: ${error.message}.`);
  });
  let isWaiting = true;
  const keepAlive = async () => {
    if (!isWaiting) return;
    await ping().catch(() => null);
    setTimeout(keepAlive, PING_MS);
  };
  setTimeout(keepAlive, PING_MS);
  try {
    return await send(method, path, headers, body);
  } finally {
    isWaiting = false;
  }
}

/** What to post, and the tick of the reading that it was made from. */
export interface Rewrite {
  path: string;
  body: object;
  tick: number;
}

/** Writes back what `make` has read, and has it read again if somebody has written since. */
export async function rewrite(make: () => Promise<Rewrite>): Promise<Response> {
  let first = "";
  for (let tries = 1; ; tries++) {
    const { path, body, tick } = await make();
    try {
      return await send("POST", path, { "baton-read-at": `${tick}${first}` }, body);
    } catch (error) {
      const isOvertaken = error instanceof Refusal && error.code === "overtaken";
      if (!isOvertaken || tries === TRIES_MAX) throw error;
      first ||= `,${tick}`;
    }
  }
}
