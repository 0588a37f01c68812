import { usualAge } from "../../handover.ts";
import type { Kind } from "../media/format.ts";

/** Times are in milliseconds. */
export interface Pace {
  /** Frames are shown as they come, and not only once their group is whole. */
  early: boolean;
  /** By how much media may be later than usual before anybody sees it. */
  buffer: number;
  /** The oldest that a picture may be, unless its sound takes longer to come. */
  budget: number;
}

/** Media that has just become playable: a whole group, or an early frame. */
export interface Arrival {
  kind: Kind;
  /** Its earliest time, and the latest that its track has reached. */
  first: number;
  last: number;
  /** The lag at which it would be shown as it is made. */
  live: number;
  /** It is a watch's first whole group, which came when it was asked for and says little of the next. */
  joining?: boolean;
  /** It is from another publisher than the last arrival, through a fault or not. */
  change?: "forced" | "planned" | undefined;
}

/** The playhead follows the earliest arrival of this long. */
const memory = 20_000;
/** It gains or loses at most 0.5%, which is a twelfth of a semitone, and closes small gaps over this long. */
const [slew, easing] = [0.005, 5000];
/** What decoding takes, and the wait for the page's next turn. */
const headroom = 80;
/** A joiner's first group counts as this late, at most, and the playhead eases back from there. More would keep its first picture still for longer. */
const joinersHold = 500;
/** By how much the dates of punctual groups differ. */
const dating = 20;
/** A joiner's early frames begin with a backlog, which the playhead follows until it has had no reason to jump for this long. */
const settling = 1000;
/** Early frames that have all been late for this long are not about to catch up. */
const starving = 1000;
/** Lateness that comes in each of so many spans in a row is no passing fault. */
const [spans, span] = [3, 2000];
/** Frames whose lateness changes by no more than this part of the time that passes are coming at their source's pace. */
const even = 0.03;

/** Where an arrival is to be played. */
interface Outlet {
  /** How long before its time the output must have it, as a sound card does. */
  lead: number;
  /** The bridge has what is due. */
  bridged: boolean;
}

interface Observation extends Outlet {
  at: number;
  /** The lags at which its last and its first time would have been due as it came. */
  least: number;
  most: number;
  /** As `most`, if the library handed it over at once. */
  came: number;
  live: number;
}

/** Says what time of the media is due. That is the page's clock less a lag, which follows the source's clock. */
export class Playhead {
  /** When it last jumped. */
  jumped = -Infinity;

  readonly #pace: Pace;
  readonly #seen = new Map<Kind, Observation[]>();
  /** Kinds whose only observation is an estimate. */
  readonly #estimated = new Set<Kind>();
  readonly #lateSince = new Map<Kind, number>();
  #lag = Infinity;
  #target = Infinity;
  #since = 0;

  constructor(pace: Pace) {
    this.#pace = pace;
  }

  /** It is -Infinity until something has come. */
  position(now: number): number {
    if (this.#lag === Infinity) return -Infinity;
    const elapsed = now - this.#since;
    const eased = (this.#target - this.#lag) * (1 - Math.exp(-elapsed / easing));
    return now - this.#lag - Math.min(Math.max(eased, -slew * elapsed), slew * elapsed);
  }

  arrived(now: number, arrival: Arrival, outlet: Outlet): void {
    const [{ early, buffer }, { kind, first, live, joining, change }, { lead }] = [this.#pace, arrival, outlet];
    const known = this.#recall(now, kind);
    if (joining && known) return;
    [this.#lag, this.#since] = [now - this.position(now), now];
    const latest = this.#lag - lead - headroom / 2;
    const late = now - first > latest;
    const starved = this.#starved(now, kind, late) && !hidden(this.#seen.get(kind) ?? [], now, starving);
    // A new source will not catch up if it makes its groups too late, or is late with no fault to make up for.
    const lags = change !== undefined && (live > latest || (change === "planned" && late));
    const fresh = !known || (early && (starved || lags));
    this.#observe(now, arrival, outlet, fresh);

    const tracks = [...this.#seen.values()];
    const { freshest, longest } = limits(tracks, now, this.#pace.budget);
    const needed = Math.max(...tracks.map((seen) => Math.max(chronic(seen, now), punctual(seen)) + (seen.at(-1)?.lead ?? 0))) + headroom;
    const wanted = Math.min(Math.max(needed, ...tracks.map((seen) => punctual(seen) + buffer)), longest);
    this.#target = Math.min(wanted, freshest);
    const short = this.#target - this.#lag;
    // Whole groups are cut only for the budget's sake.
    const tolerated = !early ? Infinity : now - this.jumped < settling ? 10 : buffer / 2;
    const tooShort = fresh ? short > (early ? 10 : buffer / 2) : Math.min(short, needed - this.#lag) > headroom / 2;
    const tooLong = this.#lag - wanted > tolerated || this.#lag > (known ? longest : freshest) + dating;
    if (tooShort || tooLong) this.#jump(now, this.#target);
    // A whole group is shown whole, so the playhead goes back for one that is late.
    if (!early && !joining && now - first + lead > this.#lag) this.#jump(now, Math.min(now - first + lead + headroom, longest));
  }

  #jump(now: number, lag: number): void {
    [this.#lag, this.jumped] = [lag, now];
  }

  /** Forgets what is old, and returns whether anything is left of a kind. */
  #recall(now: number, kind: Kind): boolean {
    for (const [each, seen] of this.#seen) {
      while (seen[0] && now - seen[0].at > memory) seen.shift();
      if (seen.length === 0) this.#seen.delete(each);
    }
    return this.#seen.has(kind);
  }

  #starved(now: number, kind: Kind, late: boolean): boolean {
    const since = this.#lateSince.get(kind) ?? now;
    if (late) this.#lateSince.set(kind, since);
    else this.#lateSince.delete(kind);
    return late && now - since >= starving;
  }

  #observe(now: number, { kind, first, last, live, joining }: Arrival, outlet: Outlet, fresh: boolean): void {
    const seen = this.#estimated.delete(kind) || fresh ? [] : (this.#seen.get(kind) ?? []);
    // No whole group counts as earlier than the library would hand it over.
    const held = this.#pace.early ? -Infinity : live + usualAge(last - first, this.#pace.budget) - (last - first);
    const least = joining ? Math.min(Math.max(now - last, held), live + joinersHold) : Math.max(now - last, held);
    seen.push({ at: now, least, most: least + last - first, came: (joining ? live : now - last) + last - first, live, ...outlet });
    if (fresh) this.#lateSince.delete(kind);
    this.#seen.set(kind, seen);
    if (joining) this.#estimated.add(kind);
  }
}

/**
 * A feed may multiplex one track well behind another, and one lag must serve both. `freshest` keeps the earlier within the budget,
 * unless the later would then be too late to play. `longest` keeps the later within it.
 */
function limits(tracks: Observation[][], now: number, budget: number): { freshest: number; longest: number } {
  const flowing = tracks.flatMap((seen) => seen.slice(-1)).filter(({ at }) => now - at < budget);
  const lives = flowing.map(({ live }) => live);
  const slowest = Math.max(...tracks.map((seen) => seen.reduce((most, { came, lead }) => Math.max(most, came + lead), -Infinity)));
  const longest = Math.max(...lives) + budget;
  return { freshest: Math.min(Math.max(Math.min(...lives) + budget, slowest + headroom), longest), longest };
}

/** The lag that a track needs when its longest piece comes as early as any has. */
function punctual(seen: Observation[]): number {
  let [earliest, longest] = [Infinity, 0];
  for (const { least, most } of seen) [earliest, longest] = [Math.min(earliest, least), Math.max(longest, most - least)];
  return earliest + longest;
}

/** The lag that a track has needed again and again, as for keyframes on a narrow line or sound that comes in bursts. */
function chronic(seen: Observation[], now: number): number {
  if (hidden(seen, now, spans * span)) return -Infinity;
  const worst = new Array<number>(spans).fill(-Infinity);
  for (const { at, most } of seen) {
    const i = Math.floor((now - at) / span);
    if (most > (worst[i] ?? Infinity)) worst[i] = most;
  }
  return Math.min(...worst);
}

/** Whether the bridge is hiding a passing fault. Lateness that has neither risen nor fallen over some time is the source's own, and won't pass. */
function hidden(seen: Observation[], now: number, over: number): boolean {
  if (!seen.at(-1)?.bridged) return false;
  const best = new Array<number>(spans).fill(Infinity);
  for (const { at, least } of seen) {
    const i = Math.floor((spans * (now - at)) / over);
    if (least < (best[i] ?? -Infinity)) best[i] = least;
  }
  return Math.max(...best) > Math.min(...best) + even * over;
}
