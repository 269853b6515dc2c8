/**
 * The secret that came in the page's link, perhaps followed by `&` and a camera.
 *
 * `#token=` has a lasting token, which each request bears. The gateway takes that only over TLS.
 *
 * `#pass=` is in the link that a gateway prints, which has no TLS, so any user of the machine may
 * answer once the gateway has stopped. Its secret ends with that run, and is never sent. A request
 * bears a pass that is made from it, and we believe only an answer that proves that it knows it too.
 */

const TOKEN = "baton-token";
const RUNS_SECRET = "baton-pass";

let run: string | null = null;

/** Nothing tells such a page who served it. So it never asks for a token: nobody should get used to that. */
export const lacksTls = () => location.protocol !== "https:";

export const endsWithRun = () => sessionStorage.getItem(RUNS_SECRET) !== null;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;

/** `fetch` throws at such a character in a header, so the token is not sent. */
export const hasStrayCharacter = () => /[^ -~]/.test(sessionStorage.getItem(TOKEN) ?? "");

type Link = ({ token: string } | { pass: string }) & { camera: string };

export function splitFragment(hash: string): Link | null {
  const [, kind, secret, camera = ""] = /^#(token|pass)=([\w.~+/=-]+)(?:&(.*))?$/.exec(hash) ?? [];
  if (!secret) return null;
  return kind === "token" ? { token: secret, camera } : { pass: secret, camera };
}

/** Takes a link's token, and removes it from the address bar, where onlookers could read it. */
export function takeTokenFromLink(opened: string): boolean {
  const address = new URL(opened);
  const link = splitFragment(address.hash);
  if (!link) return false;
  if ("token" in link) takeToken(link.token);
  else keep(RUNS_SECRET, link.pass);
  address.hash = link.camera;
  history.replaceState(null, "", address);
  return true;
}

export function takeToken(given: string) {
  keep(TOKEN, given);
}

/** In this tab's storage. A cookie would be sent to every port of its host. */
function keep(name: string, secret: string) {
  for (const old of [TOKEN, RUNS_SECRET]) sessionStorage.removeItem(old);
  sessionStorage.setItem(name, secret);
  run = null;
}

/** What one request bears, and whether an answer to it is to be believed. */
export interface Credentials {
  headers: Record<string, string>;
  isProven: (answer: Response) => boolean;
}

export async function credentials(): Promise<Credentials> {
  const [token, secret] = [sessionStorage.getItem(TOKEN), sessionStorage.getItem(RUNS_SECRET)];
  if (!secret)
    return { headers: token && !hasStrayCharacter() ? bearing(token) : {}, isProven: () => true };
  // The first request is to be refused, so that we learn the name of the run.
  if (run === null) return { headers: {}, isProven: () => false };
  const challenge = hex(crypto.getRandomValues(new Uint8Array(16)));
  const [pass, proof] = await Promise.all([
    keyedHash(secret, run),
    keyedHash(secret, `proof of ${run} for ${challenge}`),
  ]);
  return {
    headers: { ...bearing(pass), "baton-challenge": challenge },
    isProven: (answer) => answer.headers.get("baton-proof") === proof,
  };
}

/** Learns the name of the run. A secret has only one, so it keeps the first. Returns whether to ask again. */
export function meetRun(name: string): boolean {
  run ??= name;
  return endsWithRun() && run === name;
}

const bearing = (secret: string) => ({ authorization: `Bearer ${secret}` });

const hex = (bytes: Uint8Array) =>
  Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

async function keyedHash(secret: string, text: string): Promise<string> {
  const bytes = (words: string) => new TextEncoder().encode(words);
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes(secret), hmac, false, ["sign"]);
  return hex(new Uint8Array(await crypto.subtle.sign(hmac, key, bytes(text))));
}
