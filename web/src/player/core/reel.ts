import type { Stretch } from "../../stretch.ts";
import type { Format, Sample } from "../media/format.ts";

/** Two times closer than this many milliseconds are one. Sources round them to their own timescales. */
export const instant = 4;
/** The reel waits for what is missing until the playhead is this near. */
const lastMoment = 100;

/** One source's copy of a group, in one rendition, as far as it has come. */
export class Copy {
  readonly sequence: number;
  readonly rendition: string;
  readonly format: Format;
  /** In the order of decoding, from the keyframe. */
  readonly samples: Sample[] = [];
  state: "open" | "whole" | "withdrawn" = "open";
  /** Known once it is whole. */
  source: string | undefined;
  /** What its publisher says of it. */
  stretch: Stretch | undefined;
  /** The lag at which it would be shown as it is made. */
  live = 0;
  /** The times of its earliest and latest samples. */
  start = Infinity;
  reach = -Infinity;

  constructor(sequence: number, rendition: string, format: Format) {
    [this.sequence, this.rendition, this.format] = [sequence, rendition, format];
  }

  add(sample: Sample): void {
    this.samples.push(sample);
    [this.start, this.reach] = [Math.min(this.start, sample.at), Math.max(this.reach, sample.at)];
  }
}

/**
 * Decides what one decoder is fed. It changes from one copy to another only at that one's first sample,
 * so no decoder is fed a mixed group. A second copy of a group is therefore decoded from its start.
 */
export class Reel {
  /** In the order of their coming. */
  #copies: Copy[] = [];
  #current: Copy | undefined;
  #index = 0;
  /** The latest time that has been fed. */
  #fed = -Infinity;
  /** The mean time between the samples of the last whole group. */
  #step: number | undefined;

  /** Whether all that has come has been fed. */
  get spent(): boolean {
    return this.#index >= (this.#current?.samples.length ?? 0) && this.#copies.every(({ reach }) => reach < this.#fed + instant);
  }

  /** Takes a copy that has a sample. */
  add(copy: Copy): void {
    const before = this.#copies.at(-1);
    if (before?.state === "whole" && before.sequence === copy.sequence - 1) this.#step = Math.max(copy.start - before.start, 0) / before.samples.length;
    this.#copies.push(copy);
  }

  /** Gives up other renditions from the time at which a copy starts. */
  prefer(copy: Copy): void {
    const current = this.#current;
    this.#keep(({ rendition, reach }) => rendition === copy.rendition || reach < copy.start);
    if (current !== this.#current) this.#fed = Math.min(this.#fed, copy.start - instant);
  }

  /** Forgets the groups before the one that the playhead is in. It returns one of them that had yet to be fed in full. */
  forget(position: number): Copy | undefined {
    const unfed = this.#index < (this.#current?.samples.length ?? 0) ? this.#current : undefined;
    const begun = this.#copies.reduce((latest, { start }) => (start <= position ? Math.max(latest, start) : latest), -Infinity);
    this.#keep(({ reach }) => reach > begun - instant);
    return this.#current ? undefined : unfed;
  }

  /** The newest copy that has media for a time, or had until `slack` before it. */
  at(position: number, slack: number): Copy | undefined {
    return this.#copies.findLast(({ start, reach, samples }) => start <= position && position <= reach + slack + (this.#step ?? (reach - start) / Math.max(samples.length - 1, 1)));
  }

  /** Whether anything is still to be played. */
  lasts(position: number): boolean {
    return this.#copies.some(({ reach }) => reach > position);
  }

  /** Returns the next sample to decode, unless its time is after `until`. */
  next(position: number, until: number): { copy: Copy; sample: Sample; key: boolean } | undefined {
    const pending = this.#index < (this.#current?.samples.length ?? 0);
    const [copy, index] = pending ? [this.#current, this.#index] : [this.#successor(position), 0];
    const sample = copy?.samples[index];
    if (!copy || !sample || sample.at > until) return undefined;
    [this.#current, this.#index, this.#fed] = [copy, index + 1, Math.max(this.#fed, sample.at)];
    return { copy, sample, key: index === 0 };
  }

  #successor(position: number): Copy | undefined {
    const current = this.#current;
    // A withdrawn copy's replacement is decoded while it comes, before it has anything new.
    const replaces = (copy: Copy): boolean =>
      current?.state === "withdrawn" && copy.state === "open" && copy.sequence === current.sequence && this.#copies.indexOf(copy) > this.#copies.indexOf(current);
    const useful = this.#copies.filter((copy) => copy !== current && (copy.reach >= this.#fed + instant || replaces(copy)));
    const earliest = Math.min(...useful.map(({ start }) => start));
    const next = useful.findLast(({ start }) => start < earliest + instant);
    if (!next || !current) return next;
    const follows = current.state !== "open" && next.sequence <= current.sequence + Number(current.state === "whole");
    return follows || Math.max(next.start, this.#fed) <= position + lastMoment ? next : undefined;
  }

  #keep(wanted: (copy: Copy) => boolean): void {
    this.#copies = this.#copies.filter(wanted);
    if (this.#current && !wanted(this.#current)) this.#current = undefined;
  }
}
