// Encoders that share no clock give one picture different times, so only its birth shows whether it has been seen.
// The library sees to that for one watch's whole groups. A player also has other renditions, a bridge and early frames.
import { maxSkew, type Stretch } from "../../stretch.ts";
import type { Copy } from "./reel.ts";

/** Of checksums, and of pairs of runs. */
const remembered = 32;

const pair = (a: number, b: number): string => `${Math.min(a, b)} ${Math.max(a, b)}`;

/** Knows which publishers' timestamps can be compared. */
export class Encoders {
  #heads: { sequence: number; sum: number; run: number }[] = [];
  /** Runs that have sent the same bytes, as when one encoder sends RTMP to two ingests. */
  #twins: string[] = [];

  /** Takes the start of a group, of any track. */
  note(sequence: number, { run, seam }: Stretch): void {
    if (!seam || seam.sum === 0 || seam.sum === seam.before) return;
    const twin = this.#heads.find((head) => head.run !== run && head.sum === [seam.sum, seam.before][sequence - head.sequence]);
    if (twin && !this.#twins.includes(pair(run, twin.run))) this.#twins = [pair(run, twin.run), ...this.#twins].slice(0, remembered);
    this.#heads = [{ sequence, sum: seam.sum, run }, ...this.#heads].slice(0, remembered);
  }

  /** Whether two groups are from encoders that share no clock. */
  unlocked(a: Stretch | undefined, b: Stretch | undefined): boolean {
    return a !== undefined && b !== undefined && a.run !== b.run && [a, b].some(({ seam }) => seam?.ownClock) && !this.#twins.includes(pair(a.run, b.run));
  }
}

/** Lets a screen or a speaker change between such encoders only to what was made a whole skew after the last that it played. */
export class Continuity {
  readonly #encoders: Encoders;
  #last: { stretch: Stretch | undefined; made: number } = { stretch: undefined, made: -Infinity };

  constructor(encoders: Encoders) {
    this.#encoders = encoders;
  }

  /** Whether a picture or a block of sound is new. If so it counts as played. */
  admits({ at, copy }: { at: number; copy?: Copy | undefined }): boolean {
    if (!copy) return true;
    const made = at + copy.live;
    if (made <= this.#last.made + maxSkew && this.#encoders.unlocked(copy.stretch, this.#last.stretch)) return false;
    this.#last = { stretch: copy.stretch, made };
    return true;
  }
}
