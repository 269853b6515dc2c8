/**
 * The token that came in the page's link: `#token=TOKEN`, perhaps followed by `&` and a camera.
 *
 * On loopback without TLS, any user of the machine may take the gateway's port once it has stopped.
 * That user would get our requests, and after a reload our storage too. So there the token stays in
 * this module. Requests bear a pass, and the storage has a token of the run's own: both are good only
 * for one run of one gateway. The link that such a gateway prints has that token too, as `#pass=`,
 * since it may be opened when the gateway has gone.
 *
 * That user could also make up answers. So we believe only one that proves that it comes from a holder
 * of our token, which we never send.
 */

const KEY = "baton-token";

let token: string | null = null;
/** Where the gateway that served the page listens, which behind a proxy is not the page's address. */
let listensOn: string | null = null;
let run: string | null = null;

/** A page that has come over plain HTTP is a secure context only if it has come from loopback. */
export function usesPasses(): boolean {
  return location.protocol === "http:" && isSecureContext;
}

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
  else takePass(link.pass);
  address.hash = link.camera;
  history.replaceState(null, "", address);
  return true;
}

/** It goes by this tab's storage. A cookie would be sent to every port of its host. */
export function takeToken(given: string) {
  token = given;
  // The next refusal names the run again, and its own token is stored then.
  run = null;
  if (usesPasses()) sessionStorage.removeItem(KEY);
  else sessionStorage.setItem(KEY, given);
}

function takePass(given: string) {
  token = null;
  sessionStorage.setItem(KEY, given);
}

/** What one request bears, and whether an answer to it is to be believed. */
export interface Credentials {
  headers: Record<string, string>;
  isProven: (answer: Response) => boolean;
}

export async function credentials(): Promise<Credentials> {
  const stored = sessionStorage.getItem(KEY);
  if (!usesPasses()) return { headers: stored ? bearing(stored) : {}, isProven: () => true };
  const secret = token ?? stored;
  // The first request is to be refused, so that we learn the address while the gateway still has it.
  if (!secret || run === null) return { headers: {}, isProven: () => false };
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

/** Learns of a run, whose name is `ADDRESS/NONCE`. Returns whether to ask again. */
export async function meetRun(name: string): Promise<boolean> {
  const address = name.slice(0, name.lastIndexOf("/"));
  listensOn ??= address;
  // An impostor could pass on the run of a gateway that has our token and another port.
  if (!usesPasses() || address !== listensOn) return false;
  run = name;
  if (token) sessionStorage.setItem(KEY, await keyedHash(token, `token of ${name}`));
  return true;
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
