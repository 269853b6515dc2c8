import { signal } from "@preact/signals";

/** What has not been renewed for this long is shown as stale. */
const FRESH_MS = 3000;

/** Goes stale by itself, so that a request that hangs counts the same as one that fails. */
export class Freshness {
  readonly isFresh = signal(true);
  private timer?: ReturnType<typeof setTimeout>;

  constructor() {
    this.renew();
  }

  renew() {
    clearTimeout(this.timer);
    this.isFresh.value = true;
    this.timer = setTimeout(() => {
      this.isFresh.value = false;
    }, FRESH_MS);
  }
}
