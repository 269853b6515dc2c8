/**
 * The token that came in the page's link: `#token=TOKEN`, perhaps followed by `&` and a camera.
 *
 * On loopback without TLS, any user of the machine may take the gateway's port once it has stopped.
 * That user would get our requests, and after a reload our storage too. So there the token stays in
 * this module, and the rest see only a pass that is good for one run of one gateway.
 */

const KEY = "baton-token";

let token: string | null = null;
/** Where the gateway that served the page listens, which behind a proxy is not the page's address. */
let listensOn: string | null = null;

/** A page that has come over plain HTTP is a secure context only if it has come from loopback. */
export function usesPasses(): boolean {
  return location.protocol === "http:" && isSecureContext;
}

export function splitFragment(hash: string): { token: string; camera: string } | null {
  const [, token, camera = ""] = /^#token=([\w.~+/=-]+)(?:&(.*))?$/.exec(hash) ?? [];
  return token ? { token, camera } : null;
}

/** Takes the token out of the address bar, where onlookers could read it. */
export function takeTokenFromLink(): boolean {
  const link = splitFragment(location.hash);
  if (!link) return false;
  takeToken(link.token);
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

export function authorization(): Record<string, string> {
  const secret = sessionStorage.getItem(KEY);
  return secret ? { authorization: `Bearer ${secret}` } : {};
}

/** Makes the pass for a run, whose name is `ADDRESS/NONCE`. Returns whether it could. */
export async function renewPass(run: string): Promise<boolean> {
  const address = run.slice(0, run.lastIndexOf("/"));
  listensOn ??= address;
  // An impostor could pass on the run of a gateway that has our token and another port.
  if (!usesPasses() || !token || address !== listensOn) return false;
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
