import type { Clock } from "./clock.ts";
import type { Event, Signal } from "./event.ts";
import { after } from "./timer.ts";
import { isStale, type Whole } from "./whole.ts";

/** A group is kept back until it is `due`. Its `onMissed` is called if the application will never get it. */
type Queued = Whole & { type: "group"; relay: string; due?: number; onMissed?: () => void };
type Entry = Signal | (Queued & { arrived: number });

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

  push(entry: Signal | Queued): void {
    // A signal that the application has not seen yet is overtaken by whatever follows it.
    const replaced = entry.type === "group" && this.#budget === undefined;
    const groups = this.#entries.filter((old) => old.type === "group");
    const missed = groups.filter((old) => replaced || !this.#isFresh(old));
    this.#entries = [...groups.filter((old) => !missed.includes(old)), entry.type === "group" ? { ...entry, arrived: this.#now() } : entry];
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
      const held = this.#held();
      const entry = held > 0 ? undefined : this.#entries.shift();
      if (!entry) {
        if (this.#closed && held <= 0) return undefined;
        const cancel = held > 0 ? after(Math.ceil(held), () => this.#changed.resolve(undefined)) : undefined;
        await this.#changed.promise;
        cancel?.();
        this.#changed = Promise.withResolvers();
      } else if (entry.type !== "group") {
        if (entry.type === this.#last) continue; // the groups in between were dropped
        this.#last = entry.type;
        return entry;
      } else if (this.#isFresh(entry)) {
        const [{ type, sequence, frames, source, relay, born, doubt, arrived }, now] = [entry, this.#now()];
        this.#last = type;
        return { type, sequence, frames, source, relay, doubt, age: this.#budget === undefined ? 0 : now - born, arrived: performance.now() - (now - arrived) };
      } else {
        entry.onMissed?.();
        if (this.#entries.length === 0) this.#onDrop();
      }
    }
  }

  /** For how long the next entry is kept back. An application that has closed the watch doesn't wait. */
  #held(): number {
    const [next, abandoned] = [this.#entries[0], this.#closed && this.#entries.at(-1)?.type === "group"];
    return next?.type === "group" && next.due !== undefined && !abandoned ? next.due - this.#now() : 0;
  }

  #isFresh({ born }: Whole): boolean {
    return this.#budget === undefined || !isStale(this.#now() - born, this.#budget);
  }
}
