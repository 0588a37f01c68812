import { type Failure, longAgo, type Time, type Verdict } from "./event.ts";
import { maxBackoff, type Random, share } from "./roster.ts";
import { unavailableAfter } from "./subscription.ts";

const [moverTries, newcomerTries] = [4, 1];
const [firstWait, longestWait] = [400, 20_000];
const refusalMemory = 20_000;

/** Keeps a viewer from adding to a mesh's overload. It starts afresh with each group. */
export class Crowding {
  /** When the last group came. */
  readonly played: Time;
  nextDial: Time = longAgo;
  /** Relays that were not full but gone, which asking cannot harm. */
  readonly down = new Set<string>();

  #refusals = 0;
  #refused: Time = longAgo;
  #wait: Time = 0;
  readonly #fullAt = new Map<string, Time>();

  constructor(played: Time) {
    this.played = played;
  }

  playing(now: Time): boolean {
    return now - this.played < unavailableAfter;
  }

  crowded(now: Time): boolean {
    return now - this.#refused < refusalMemory;
  }

  mayDial(relay: string, now: Time): boolean {
    return now >= this.nextDial || (this.played !== longAgo && this.down.has(relay));
  }

  failed(relay: string, cause: Verdict | Failure, now: Time, random: Random): void {
    this.down.delete(relay);
    if (cause === "full") {
      this.#refused = now;
      this.#fullAt.set(relay, now);
    } else if (cause === "gone" || !this.#mayBeFull(relay, now)) {
      this.down.add(relay);
      return;
    }
    if (++this.#refusals > (this.playing(now) ? moverTries : newcomerTries) && now >= this.nextDial) {
      this.#wait = Math.min(Math.max(3 * this.#wait, firstWait), this.played === longAgo ? longestWait : maxBackoff);
      this.nextDial = now + share(this.#wait, 1, 2) + random.below(this.#wait);
    }
  }

  #mayBeFull(relay: string, now: Time): boolean {
    return this.crowded(now) && (this.played === longAgo || now - (this.#fullAt.get(relay) ?? longAgo) < refusalMemory);
  }
}
