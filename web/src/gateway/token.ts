/** The token that came in the page's link: `#token=TOKEN`, perhaps followed by `&` and a camera. */

const KEY = "baton-token";

export function splitFragment(hash: string): { token: string; camera: string } | null {
  const [, token, camera = ""] = /^#token=([\w.~+/=-]+)(?:&(.*))?$/.exec(hash) ?? [];
  return token ? { token, camera } : null;
}

/**
 * Moves the token from the address bar, where onlookers could read it, to this tab's storage.
 * A cookie would not do, since browsers send one to every port of its host.
 */
export function takeTokenFromLink(): boolean {
  const link = splitFragment(location.hash);
  if (!link) return false;
  sessionStorage.setItem(KEY, link.token);
  const address = new URL(location.href);
  address.hash = link.camera;
  history.replaceState(null, "", address);
  return true;
}

/** With no token the gateway answers 401, and the browser asks for one as a password. */
export function authorization(): Record<string, string> {
  const token = sessionStorage.getItem(KEY);
  return token ? { authorization: `Bearer ${token}` } : {};
}
