import { longAgo, never, type Time } from "./event.ts";

const firstBackoff = 50;
export const maxBackoff = 1000;
const maxRefusedBackoff = 8000;
const stableAfter = 3000;
const newsEvery = 30;

/** xorshift32. */
export class Random {
  #state: number;

  constructor(seed: number) {
    this.#state = Math.max(seed, 1);
  }

  below(limit: Time): Time {
    this.#state ^= this.#state << 13;
    this.#state ^= this.#state >>> 17;
    this.#state ^= this.#state << 5;
    return (this.#state >>> 0) % limit;
  }
}

/** A relay to dial, or else when to ask again. */
type Choice = [relay: string | undefined, again: Time];

/** Decides which listed relay to try next: the one tried longest ago, among those not being backed off from. */
export class Roster {
  queue: string[];
  readonly backoff = new Map<string, { until: Time; failures: number }>();
  readonly #random: Random;

  constructor(relays: string[], random: Random) {
    [this.queue, this.#random] = [[...relays], random];
  }

  /** The first of `relays` whose turn has come. */
  take(relays: string[], now: Time, turn: (relay: string) => Time): Choice {
    let again = never;
    for (const relay of relays) {
      const at = turn(relay);
      if (at > now) {
        again = Math.min(again, at);
        continue;
      }
      if (this.queue.includes(relay)) this.putLast(relay);
      return [relay, never];
    }
    return [undefined, again];
  }

  putLast(relay: string): void {
    this.queue = [...without(this.queue, relay), relay];
  }

  restsUntil(relay: string): Time {
    return this.backoff.get(relay)?.until ?? longAgo;
  }

  /** Leaves a relay alone until then, in place of the back-off that `failed` chose. */
  rest(relay: string, until: Time): void {
    this.backoff.set(relay, { until, failures: this.backoff.get(relay)?.failures ?? 0 });
  }

  news(relay: string, since: Time, now: Time): boolean {
    return (this.backoff.get(relay)?.failures ?? 0) % newsEvery === 0 || now - since > stableAfter;
  }

  failed(relay: string, since: Time, now: Time, refused: boolean): void {
    const failures = now - since > stableAfter ? 0 : (this.backoff.get(relay)?.failures ?? 0);
    let delay = doubled(firstBackoff, failures, maxBackoff);
    if (refused) delay = doubled(maxBackoff, failures, maxRefusedBackoff);
    else if (now - since > maxBackoff) delay = firstBackoff;
    const half = share(delay, 1, 2);
    this.backoff.set(relay, { until: now + half + this.#random.below(half), failures: failures + 1 });
  }
}

export function quorum(relays: number): number {
  return Math.min(relays, 3);
}

export function doubled(first: Time, times: number, limit: Time): Time {
  return Math.min(first * 2 ** Math.min(times, 16), limit);
}

/** Multiplies and divides as Go's whole numbers do. */
export function share(time: Time, over: number, under: number): Time {
  return Math.trunc((time * over) / under);
}

/** Returns a new array, so that a loop over the old one is not disturbed. */
export function without<T>(items: T[], item: T | undefined): T[] {
  return items.filter((other) => other !== item);
}
