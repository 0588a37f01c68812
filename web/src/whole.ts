import type { Frame } from "./event.ts";

/** A group that the relay has vouched for, and all of whose frames are here. */
export interface Whole {
  sequence: number;
  frames: Frame[];
  source: string;
  /** When its first frame was made, on our clock. */
  born: number;
  /** How much earlier that is only for caution, which comes and goes. */
  doubt?: number;
}

/** Places a state among those of the process that made it: a lower number is older. */
export interface Revision {
  process: string;
  number: number;
}

/** A hundredth of the budget, up to 40 ms, is kept for the hand-over itself and for a date that is a little out. */
export function isStale(age: number, budget: number): boolean {
  return age > budget - Math.min(budget / 100, 40);
}
