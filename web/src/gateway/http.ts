/** Requests to the gateway that served the page. */

import { authorization } from "./token";

/** Longer than the gateway waits before it names a region as unreachable. */
const TIMEOUT_MS = 15_000;

type Init = RequestInit & { headers?: Record<string, string> };

export async function request(path: string, init: Init = {}): Promise<Response> {
  // A page that was opened as `user:token@host` may not name the credentials again.
  const url = new URL(path, location.origin + location.pathname);
  const headers = { ...init.headers, ...authorization() };
  const response = await fetch(url, { ...init, headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  throw new Error(body?.error?.message ?? `${path}: ${response.status} ${response.statusText}`);
}

export async function getJson<T>(path: string): Promise<T> {
  return (await request(path)).json();
}

export function post(path: string, body: object = {}): Promise<Response> {
  const headers = { "content-type": "application/json" };
  return request(path, { method: "POST", headers, body: JSON.stringify(body) });
}

export interface Poll<T> {
  everyMs: number;
  ask: () => Promise<T>;
  take: (answer: T) => void;
  fail?: (problem: string) => void;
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
        (error: Error) => stopped || fail?.(error.message),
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
