import type { Clock } from "./clock.ts";
import type { Event, Frame, Signal } from "./event.ts";
import type { Feed, OpenFeed, Whole } from "./feed.ts";
import { Inbox } from "./inbox.ts";
import { Code } from "./notice.ts";
import { Rhythm } from "./rhythm.ts";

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
  /** Has the relay asked for its clock. One that doesn't answer is soon in trouble. */
  askClock(relay: URL): void;
  /** The relay to which an idle connection is open, if any. */
  spare(): URL | undefined;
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
/** The longest pause between the frames of a line that is merely slow. */
const lineGap = 500;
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
  /** Until when a late group is not the relay's doing. One that has brought none yet has no limit to keep. */
  excused: number;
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
  readonly #rhythm = new Rhythm();
  /** Since the last group, a relay has sat on the next; and the relay has been asked whether it lives. */
  #overdue = false;
  #checkedUp = false;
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
    this.#overdue ||= attempts.some((attempt) => this.#withholds(attempt, now));
    const urgent = this.#last !== undefined && attempts.length === 2 && attempts[0]?.feed.troubled === true;
    const hopeful = attempts.filter((attempt) => {
      const { feed, fedAt } = attempt;
      if (feed.troubled || this.#withholds(attempt, now)) return false;
      return !(expecting && now - fedAt > starvedAfter) && !(urgent && !feed.answered && now - fedAt >= urgentPatience);
    });
    if (this.#kind === "media" && !this.#checkedUp && now >= this.#rhythm.checkUp(this.#request.budget)) {
      this.#checkedUp = true;
      for (const relay of this.#attempts.keys()) this.#world.askClock(relay);
    }
    // Where silence is normal, a feed that has outlasted the relay's wait for a source is proof enough.
    if (!expecting && hopeful.some(({ fedAt }) => now - fedAt > settledAfter)) this.#fedAt = now;
    if (now - this.#fedAt > unavailableAfter && !this.#unavailable) {
      this.#unavailable = true;
      this.#rhythm.interrupt();
      this.#inbox.push({ type: "unavailable", detail: this.#lastFailure });
    }
    if (hopeful.length === 0 && now >= this.#nextTry) this.#tryAnother(now);
  }

  /** Whether a relay is sitting on a group. A second copy would only make a slow line slower. */
  #withholds({ feed, excused }: Attempt, now: number): boolean {
    return this.#kind === "media" && now > Math.max(this.#rhythm.limit, excused, feed.frameAt + lineGap);
  }

  #tryAnother(now: number): void {
    const { relays } = this.#world;
    // A feed that has brought nothing for so long may hang on a dead connection. A new one is no worse.
    for (const [relay, { fedAt }] of this.#attempts) {
      if (this.#kind === "media" && now - fedAt > unavailableAfter) this.#drop(relay);
    }
    const ring = [...relays.slice(this.#turn), ...relays.slice(0, this.#turn)];
    const ready = this.#last && this.#tries === 0 ? this.#world.spare() : undefined;
    const relay = (ready ? [ready, ...ring] : ring).find((candidate) => !this.#attempts.has(candidate));
    if (!relay) return;

    // The oldest feed is the one that worked, and may again.
    const [, second] = this.#attempts.keys();
    if (second && this.#attempts.size >= maxFeeds) this.#drop(second);
    this.#turn = relays.indexOf(relay) + 1;
    this.#nextTry = now + pauseAfter(this.#tries++, pauses);

    // After an outage nothing is left to resume, and naming a start would hide sources that count from lower down.
    const start = this.#last && this.#kind !== "state" && !this.#unavailable ? this.#last.sequence + 1 : undefined;
    const feed = this.#world.open(relay, { ...this.#request, start }, {
      group: (group) => this.#group(relay, group),
      alive: (sign) => this.#excuse(relay, this.#rhythm.excuse(sign)),
      // Its source failed, or the line is slow.
      reset: () => this.#excuse(relay, this.#world.now() + this.#rhythm.period),
      over: (code, detail) => this.#over(relay, code, detail),
    });
    this.#attempts.set(relay, { feed, fedAt: now, excused: Infinity });
  }

  #excuse(relay: URL, until: number): void {
    const attempt = this.#attempts.get(relay);
    if (attempt) attempt.excused = Math.max(attempt.excused, until);
  }

  #group(relay: URL, group: Whole): void {
    const attempt = this.#attempts.get(relay);
    if (!attempt) return;
    if (!this.#inbox.isFresh(group)) {
      this.#lastFailure = `groups from ${relay.host} arrive older than the budget`;
      this.#world.askClock(relay); // Our estimate of its clock may be at fault.
      return;
    }
    const last = this.#last;
    attempt.fedAt = attempt.excused = this.#world.now();
    if (this.#kind === "state") this.#fedAt = attempt.fedAt;
    if (this.#kind === "state") {
      // Each relay numbers a state track for itself, so only the content tells what is new.
      if (!last || this.#unavailable || !sameFrames(last.frames, group.frames)) {
        this.#deliver(relay, { ...group, sequence: Math.max(group.sequence, (last?.sequence ?? -1) + 1) });
      }
    } else if (!last || group.sequence > last.sequence) {
      this.#deliver(relay, group);
    } else if ((last.sequence + 1 - group.sequence) * this.#rhythm.period > renumberedBeyond) {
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
    this.#rhythm.note(group, this.#world.now(), this.#overdue);
    this.#overdue = this.#checkedUp = false;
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
