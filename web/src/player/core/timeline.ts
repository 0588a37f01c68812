/** How far the tracks of one programme, and the sources of a pair, can differ in the timestamp that they give one moment. */
const sameClock = 2500;
const remembered = 3;

/**
 * Puts every group on one timeline, which goes on evenly when timestamps leap or go back, as they do between
 * sources that are not locked to each other. Tracks that share a clock get the same shift, and so stay in step.
 */
export class Timeline {
  /** Newest first. `offset` is the latest group's birth less its timestamp, so it follows a clock that drifts. */
  #clocks: { offset: number; shift: number }[] = [];

  /** Returns what to add to the timestamps of a group that begins at `at`, and was born at `born` on the page's clock. */
  shift(at: number, born: number): number {
    const [offset, newest] = [born - at, this.#clocks[0]];
    let clock = this.#clocks.find((known) => Math.abs(known.offset - offset) < sameClock);
    if (!clock) {
      clock = { offset, shift: Math.round(offset - (newest ? newest.offset - newest.shift : 0)) };
      this.#clocks = [clock, ...this.#clocks].slice(0, remembered);
    }
    clock.offset = offset;
    return clock.shift;
  }
}
