import type { Kind } from "../media/format.ts";

/** How far the sources of a pair, and tracks that state no run, can differ in the timestamp that they give one moment. */
const sameClock = 2500;
/** How far apart a feed can multiplex its tracks. */
const sameFeed = 8000;
const remembered = 3;

interface Clock {
  /** Each kind's latest birth less its timestamp, which follows a clock that drifts. */
  offsets: Partial<Record<Kind, number>>;
  /** The latest of those, and the run that it came from. */
  offset: number;
  run: number | undefined;
  shift: number;
}

/**
 * Puts every group on one timeline, which goes on evenly when timestamps leap or go back, as they do between
 * sources that are not locked to each other. Tracks that share a clock get the same shift, and so stay in step.
 */
export class Timeline {
  /** Newest first. */
  #clocks: Clock[] = [];

  /** Returns what to add to the timestamps of a group that begins at `at`, and was born at `born` on the page's clock. */
  shift(kind: Kind, run: number | undefined, at: number, born: number): number {
    const [offset, newest] = [born - at, this.#clocks[0]];
    const within = (most: number, other: number): boolean => Math.abs(other - offset) < most;
    let clock = this.#clocks.find((known) => within(sameClock, known.offsets[kind] ?? known.offset));
    clock ??= this.#clocks.find((known) => run !== undefined && known.run === run && !(kind in known.offsets) && within(sameFeed, known.offset));
    if (!clock) {
      clock = { offsets: {}, offset, run, shift: Math.round(offset - (newest ? (newest.offsets[kind] ?? newest.offset) - newest.shift : 0)) };
      this.#clocks = [clock, ...this.#clocks].slice(0, remembered);
    }
    [clock.offsets[kind], clock.offset, clock.run] = [offset, offset, run];
    return clock.shift;
  }
}
