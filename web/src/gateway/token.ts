/**
 * The token that came in the page's link: `#token=TOKEN`, perhaps followed by `&` and a camera.
 *
 * On loopback without TLS, any user of the machine may take the gateway's port once it has stopped.
 * That user would get our requests, and after a reload our storage too. So there the token stays in
 * this module, and the rest see only a pass that is good for one run of one gateway. The link that
 * such a gateway prints has `#pass=` for the same reason: it may be opened when the gateway has gone.
 */

const KEY = "baton-token";

let token: string | null = null;
/** Where the gateway that served the page listens, which behind a proxy is not the page's address. */
let listensOn: string | null = null;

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

/** Takes the token out of the address bar, where onlookers could read it. */
export function takeTokenFromLink(): boolean {
  const link = splitFragment(location.hash);
  if (!link) return false;
  if ("token" in link) takeToken(link.token);
  else takePass(link.pass);
  const address = new URL(location.href);
  address.hash = link.camera;
  history.replaceState(null, "", address);
  return true;
}

/** It goes by this tab's storage. A cookie would be sent to every port of its host. */
export function takeToken(given: string) {
  token = given;
  if (usesPasses()) sessionStorage.removeItem(KEY);
  else sessionStorage.setItem(KEY, given);
}

function takePass(given: string) {
  token = null;
  sessionStorage.setItem(KEY, given);
}

export function authorization(): Record<string, string> {
  // The first request is to be refused, so that we learn the address while the gateway still has it.
  const secret = usesPasses() && listensOn === null ? null : sessionStorage.getItem(KEY);
  return secret ? { authorization: `Bearer ${secret}` } : {};
}

/** Makes the pass for a run, whose name is `ADDRESS/NONCE`. Returns whether to ask again. */
export async function renewPass(run: string): Promise<boolean> {
  const address = run.slice(0, run.lastIndexOf("/"));
  const isFirst = listensOn === null;
  listensOn ??= address;
  // An impostor could pass on the run of a gateway that has our token and another port.
  if (!usesPasses() || !token || address !== listensOn) return usesPasses() && isFirst;
  sessionStorage.setItem(KEY, await passFor(token, run));
  return true;
}

async function passFor(token: string, run: string): Promise<string> {
  const bytes = (text: string) => new TextEncoder().encode(text);
  const hmac = { name: "HMAC", hash: "SHA-256" };
  const key = await crypto.subtle.importKey("raw", bytes(token), hmac, false, ["sign"]);
  const pass = new Uint8Array(await crypto.subtle.sign(hmac, key, bytes(run)));
  return Array.from(pass, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
