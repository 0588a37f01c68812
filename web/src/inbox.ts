import type { Clock } from "./clock.ts";
import type { Event, Signal } from "./event.ts";
import type { Whole } from "./request.ts";

/** A group's `onMissed` is called if the application will never get it. */
type Entry = Signal | (Whole & { type: "group"; relay: string; onMissed?: () => void });

/** A hundredth of the budget, up to 40 ms, is kept for the hand-over itself and for a date that is a little out. */
export function isStale(age: number, budget: number): boolean {
  return age > budget - Math.min(budget / 100, 40);
}

/** Holds a watch's events until the application asks. The budget bounds it: what goes stale here is dropped. */
export class Inbox {
  readonly #now: Clock;
  /** Undefined for a state track, whose latest group is all that matters and is never stale. */
  readonly #budget: number | undefined;
  readonly #onDrop: () => void;
  #entries: Entry[] = [];
  #closed = false;
  /** What the application last got. */
  #last: Entry["type"] | undefined;
  #changed = Promise.withResolvers<undefined>();

  /** `onDrop` is called when the newest group goes stale before the application takes it. */
  constructor(now: Clock, budget: number | undefined, onDrop: () => void) {
    this.#onDrop = onDrop;
    this.#now = now;
    this.#budget = budget;
  }

  push(entry: Entry): void {
    // A signal that the application has not seen yet is overtaken by whatever follows it.
    const replaced = entry.type === "group" && this.#budget === undefined;
    const groups = this.#entries.filter((old) => old.type === "group");
    const missed = groups.filter((old) => replaced || !this.#isFresh(old));
    this.#entries = [...groups.filter((old) => !missed.includes(old)), entry];
    this.#changed.resolve(undefined);
    for (const old of missed) old.onMissed?.();
  }

  /** Ends the events, after those that are waiting. */
  close(): void {
    this.#closed = true;
    this.#changed.resolve(undefined);
  }

  async take(): Promise<Event | undefined> {
    for (;;) {
      const entry = this.#entries.shift();
      if (!entry) {
        if (this.#closed) return undefined;
        await this.#changed.promise;
        this.#changed = Promise.withResolvers();
      } else if (entry.type !== "group") {
        if (entry.type === this.#last) continue; // the groups in between were dropped
        this.#last = entry.type;
        return entry;
      } else if (this.#isFresh(entry)) {
        const { born, ...group } = entry;
        delete group.onMissed;
        this.#last = entry.type;
        return { ...group, age: this.#budget === undefined ? 0 : this.#now() - born };
      } else {
        entry.onMissed?.();
        if (this.#entries.length === 0) this.#onDrop();
      }
    }
  }

  #isFresh({ born }: Whole): boolean {
    return this.#budget === undefined || !isStale(this.#now() - born, this.#budget);
  }
}
