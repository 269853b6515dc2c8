/** Goes stale by itself, so that a request that hangs counts the same as one that fails. */

import { signal } from "@preact/signals";

/** What has not been renewed for this long is shown as stale. */
const FRESH_MS = 3000;
/** The time is counted in steps, so a page that is too busy to read an answer loses only one. */
const STEP_MS = 500;

export class Freshness {
  readonly isFresh = signal(true);
  private timer?: ReturnType<typeof setTimeout>;

  constructor() {
    this.renew();
  }

  renew() {
    clearTimeout(this.timer);
    this.countDown(FRESH_MS);
  }

  private countDown(leftMs: number) {
    if (leftMs > 0) this.timer = setTimeout(() => this.countDown(leftMs - STEP_MS), STEP_MS);
    this.isFresh.value = leftMs > 0;
  }
}
