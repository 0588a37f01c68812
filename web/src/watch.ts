import type { Clock } from "./clock.ts";
import type { Event, Frame, Signal } from "./event.ts";
import type { Feed, OpenFeed, Whole } from "./feed.ts";
import { Inbox } from "./inbox.ts";
import { Code } from "./notice.ts";

export interface WatchOptions {
  /** The oldest that a delivered group may be, in milliseconds from its first frame. 4,000 by default; at most 30,000. */
  budget?: number;
  /**
   * - `media`, the default: groups keep coming, and 8 s without one is `unavailable`.
   * - `sparse`: long silences are normal, as in subtitles.
   * - `state`, the default for `catalog.json`: the latest group is always served, and is never stale.
   */
  kind?: "media" | "sparse" | "state";
}

/** The events of one track, for one `for await` loop. Leaving the loop closes it. */
export interface Watch extends AsyncIterable<Event> {
  close(): void;
}

export interface Surroundings {
  /** In this viewer's order of preference. */
  relays: URL[];
  open: OpenFeed;
  now: Clock;
  /** Called when a group arrives too old, which may be the fault of our estimate of the relay's clock. */
  doubtClock(relay: URL): void;
}

const defaultBudget = 4000;
const maxBudget = 30_000;
/** Without a group for this long, other relays are tried, so that they have had their turn before `unavailable`. */
const starvedAfter = 5000;
/** Numbers that are further behind than this have restarted. A source that lags by less is waited for. */
const renumberedBeyond = 30_000;
const unavailableAfter = 8000;
/** A longer time between ticks means that the page was frozen. A hidden tab's throttled timers stay under it. */
const frozenAfter = 2500;
/** A relay reports a channel without a source within this time. */
const settledAfter = 7000;
const maxFeeds = 3;
/** When a relay that was playing goes silent, the next may share its fault, and gets this long to answer before a third is tried too. */
const urgentPatience = 300;
/** The pause after each feed opened since the last group. The last one repeats. */
const pauses = [0, 0, 100, 250, 500, 1000, 1000, 1000, 2000];
/** The same, after each refusal by a full relay. Every refusal costs it a handshake, and all who don't fit go on asking. */
const refusedPauses = [0, 0, 0, 500, 1000, 2000, 4000, 8000, 16_000, 40_000];

function pauseAfter(count: number, table: number[]): number {
  return (table[Math.min(count, table.length - 1)] ?? 0) * (0.5 + Math.random() / 2);
}

const endings = new Map<number | undefined, Signal["type"]>([
  [Code.ended, "ended"],
  [Code.renumbered, "renumbered"],
  [Code.unauthorized, "unauthorized"],
  [Code.tooLong, "too-long"],
]);

interface Attempt {
  feed: Feed;
  /** When it was opened, or last brought a fresh group. */
  fedAt: number;
}

/**
 * Keeps one track coming from a list of relays. When its feed is in doubt it opens another and keeps the
 * first, since asking early costs only bytes. The first whole copy of a group wins, and a healthy feed
 * that brings one ends the others. It does no I/O and sets no timer: its owner calls tick.
 */
export class Watcher implements Watch {
  closed = false;

  readonly #world: Surroundings;
  readonly #request: { channel: string; track: string; budget: number };
  readonly #kind: NonNullable<WatchOptions["kind"]>;
  readonly #inbox: Inbox;
  /** Oldest first. */
  readonly #attempts = new Map<URL, Attempt>();
  #turn = 0;
  #tries = 0;
  #refusals = 0;
  #nextTry = -Infinity;
  /** The time between the last two groups; until there are two, the usual one. */
  #period = 2000;
  #last: Whole | undefined;
  #fedAt: number;
  #tickedAt: number;
  /** A freeze has been allowed for since the last group. */
  #excused = false;
  #unavailable = false;
  #lastFailure = "no group has come for 8 s";

  constructor(world: Surroundings, channel: string, track: string, options: WatchOptions) {
    const { budget = defaultBudget, kind = track === "catalog.json" ? "state" : "media" } = options;
    if (!Number.isInteger(budget) || budget <= 0 || budget > maxBudget) {
      throw new RangeError(`budget must be a whole number of milliseconds from 1 to ${maxBudget}, not ${budget}`);
    }
    this.#world = world;
    this.#request = { channel, track, budget };
    this.#kind = kind;
    this.#inbox = new Inbox(world.now, kind === "state" ? undefined : budget);
    this.#fedAt = this.#tickedAt = world.now();
    this.tick();
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Event, void> {
    try {
      for (let event; (event = await this.#inbox.take()); ) yield event;
    } finally {
      this.close();
    }
  }

  close(): void {
    this.closed = true;
    for (const relay of this.#attempts.keys()) this.#drop(relay);
    this.#inbox.close();
  }

  tick(): void {
    if (this.closed) return;
    const now = this.#world.now();
    // Our own freeze says nothing of the channel, so the relays still get their turn.
    if (now - this.#tickedAt > frozenAfter && !this.#excused) {
      this.#excused = true;
      this.#fedAt = Math.max(this.#fedAt, now - starvedAfter);
    }
    this.#tickedAt = now;
    const expecting = this.#kind === "media" || (this.#kind === "state" && !this.#last);
    const attempts = [...this.#attempts.values()];
    const urgent = this.#last !== undefined && attempts.length === 2 && attempts[0]?.feed.troubled === true;
    const hopeful = attempts.filter(
      ({ feed, fedAt }) =>
        !feed.troubled && !(expecting && now - fedAt > starvedAfter) && !(urgent && !feed.connected && now - fedAt >= urgentPatience),
    );
    // Where silence is normal, a feed that has outlasted the relay's wait for a source is proof enough.
    if (!expecting && hopeful.some(({ fedAt }) => now - fedAt > settledAfter)) this.#fedAt = now;
    if (now - this.#fedAt > unavailableAfter && !this.#unavailable) {
      this.#unavailable = true;
      this.#inbox.push({ type: "unavailable", detail: this.#lastFailure });
    }
    if (hopeful.length === 0 && now >= this.#nextTry) this.#tryAnother(now);
  }

  #tryAnother(now: number): void {
    const { relays } = this.#world;
    // A feed that has brought nothing for so long may hang on a dead connection. A new one is no worse.
    for (const [relay, { fedAt }] of this.#attempts) {
      if (this.#kind === "media" && now - fedAt > unavailableAfter) this.#drop(relay);
    }
    const ring = [...relays.slice(this.#turn), ...relays.slice(0, this.#turn)];
    const relay = ring.find((candidate) => !this.#attempts.has(candidate));
    if (!relay) return;

    // The oldest feed is the one that worked, and may again.
    const [, spare] = this.#attempts.keys();
    if (spare && this.#attempts.size >= maxFeeds) this.#drop(spare);
    this.#turn = relays.indexOf(relay) + 1;
    this.#nextTry = now + pauseAfter(this.#tries++, pauses);

    // After an outage nothing is left to resume, and naming a start would hide sources that count from lower down.
    const start = this.#last && this.#kind !== "state" && !this.#unavailable ? this.#last.sequence + 1 : undefined;
    const feed = this.#world.open(relay, { ...this.#request, start }, {
      group: (group) => this.#group(relay, group),
      over: (code, detail) => this.#over(relay, code, detail),
    });
    this.#attempts.set(relay, { feed, fedAt: now });
  }

  #group(relay: URL, group: Whole): void {
    const attempt = this.#attempts.get(relay);
    if (!attempt) return;
    if (!this.#inbox.isFresh(group)) {
      this.#lastFailure = `groups from ${relay.host} arrive older than the budget`;
      this.#world.doubtClock(relay);
      return;
    }
    const last = this.#last;
    attempt.fedAt = this.#world.now();
    if (this.#kind === "state") this.#fedAt = attempt.fedAt;
    if (this.#kind === "state") {
      // Each relay numbers a state track for itself, so only the content tells what is new.
      if (!last || this.#unavailable || !sameFrames(last.frames, group.frames)) {
        this.#deliver(relay, { ...group, sequence: Math.max(group.sequence, (last?.sequence ?? -1) + 1) });
      }
    } else if (!last || group.sequence > last.sequence) {
      this.#deliver(relay, group);
    } else if ((last.sequence + 1 - group.sequence) * this.#period > renumberedBeyond) {
      this.#finish("renumbered", `group ${group.sequence} came after group ${last.sequence}`);
    } else if (group.sequence < last.sequence) {
      return; // This relay is behind, and has proved nothing yet.
    }
    if (attempt.feed.troubled) return;
    this.#tries = this.#refusals = 0;
    this.#nextTry = -Infinity;
    // If this relay fails, it is the last to be tried again.
    this.#turn = this.#world.relays.indexOf(relay) + 1;
    for (const other of this.#attempts.keys()) if (other !== relay) this.#drop(other);
  }

  #deliver(relay: URL, group: Whole): void {
    if (this.#last?.sequence === group.sequence - 1 && !this.#unavailable) this.#period = group.born - this.#last.born;
    this.#last = group;
    this.#fedAt = this.#world.now();
    this.#unavailable = this.#excused = false;
    this.#inbox.push({ ...group, type: "group", relay: relay.host });
  }

  #over(relay: URL, code: number | undefined, detail: string): void {
    this.#drop(relay);
    const ending = endings.get(code);
    if (ending) {
      this.#finish(ending, detail);
    } else {
      this.#lastFailure = `${relay.host}: ${detail}`;
      if (code === Code.overloaded) {
        this.#nextTry = Math.max(this.#nextTry, this.#world.now() + pauseAfter(this.#refusals++, refusedPauses));
      }
      this.tick();
    }
  }

  #finish(type: Signal["type"], detail: string): void {
    this.#inbox.push({ type, detail });
    this.close();
  }

  #drop(relay: URL): void {
    this.#attempts.get(relay)?.feed.close();
    this.#attempts.delete(relay);
  }
}

function sameFrames(a: Frame[], b: Frame[]): boolean {
  const same = (x: Uint8Array, y?: Uint8Array): boolean => x.length === y?.length && x.every((byte, i) => byte === y[i]);
  return a.length === b.length && a.every((frame, i) => same(frame.payload, b[i]?.payload));
}
