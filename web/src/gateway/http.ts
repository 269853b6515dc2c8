/** Requests to the gateway that served the page. */

import { credentials, lacksTls, meetRun } from "./token";

/** Longer than the gateway waits before it names a region as unreachable. */
const TIMEOUT_MS = 15_000;

/**
 * Whoever answers may not be the gateway. So the browser must not ask for the token as a password and
 * send that, nor keep an answer, least of all in place of one of the page's own files.
 */
const WITHOUT_TLS: RequestInit = { credentials: "omit", cache: "no-store", redirect: "error" };

export const UNCHANGED = 304;

type Init = RequestInit & { headers?: Record<string, string> };

/** The gateway's own word that it has not done what was asked, unless the code is `unknown`. */
export class Refusal extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

export function needsToken(error: Error): boolean {
  return error instanceof Refusal && error.code === "unauthenticated";
}

/** For `catch`: what the gateway does not have is null. */
export function unlessAbsent(error: Error): null {
  if (error instanceof Refusal && error.code === "not_found") return null;
  throw error;
}

/** The gateway refuses a request that names another world than its own. */
let meant: Record<string, string> = {};

/** From now on no answer is taken from, and no button acts on, any other world than this. */
export function meanWorld(id: string) {
  meant = { "baton-world": id };
}

export async function request(path: string, init: Init = { headers: meant }): Promise<Response> {
  // A page that was opened as `user:token@host` may not name the credentials again.
  const url = new URL(path, location.origin + location.pathname);
  const caution = lacksTls() ? WITHOUT_TLS : {};
  for (let isFirstTry = true; ; isFirstTry = false) {
    const shown = await credentials();
    const headers = { ...init.headers, ...shown.headers };
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    const response = await fetch(url, { ...init, ...caution, headers, signal }).catch(() => {
      throw new Error("the gateway does not answer");
    });
    const isProven = shown.isProven(response);
    if ((response.ok || response.status === UNCHANGED) && isProven) return response;
    const body = await response.json().catch(() => null);
    if (isFirstTry && typeof body?.run === "string" && meetRun(body.run)) continue;
    // This one cannot have a proof. Its words are not shown, since they may be an impostor's.
    if (response.status === 401) throw new Refusal("unauthenticated", "It needs a token.");
    if (!isProven) throw new Error("the answer does not prove that it is the gateway's");
    if (body?.error) throw new Refusal(body.error.code, body.error.message);
    throw new Error(`${path}: ${response.status} ${response.statusText}`);
  }
}

export async function getJson<T>(path: string, init?: Init): Promise<T> {
  return (await request(path, init)).json();
}

/** For what many pages ask again and again. The answer may be one that has just been made for another. */
export function getShared<T>(path: string): Promise<T> {
  return getJson(path, { headers: { ...meant, "cache-control": "max-age=1" } });
}

export function send(method: string, path: string, more: Record<string, string>, body?: object) {
  const headers = { ...meant, ...more, ...(body && { "content-type": "application/json" }) };
  return request(path, { method, headers, body: body ? JSON.stringify(body) : null });
}

export function post(path: string, body: object = {}): Promise<Response> {
  return send("POST", path, {}, body);
}

export interface Poll<T> {
  everyMs: number;
  ask: () => Promise<T>;
  take: (answer: T) => void;
  fail?: (error: Error) => void;
}

/**
 * Asks again and again, one request at a time, so that a slow gateway is never piled upon.
 * After the returned function is called, nothing more is taken.
 */
export function poll<T>({ everyMs, ask, take, fail }: Poll<T>): () => void {
  let stopped = false;
  const round = async () => {
    if (stopped) return;
    const began = performance.now();
    try {
      await ask().then(
        (answer) => stopped || take(answer),
        (error: Error) => stopped || fail?.(error),
      );
    } finally {
      setTimeout(round, everyMs - (performance.now() - began));
    }
  };
  round();
  return () => {
    stopped = true;
  };
}
