import type { SignOfLife, Whole } from "./feed.ts";

/** Playback must resume within this time of a death. */
const resumeWithin = 3000;
/** How much of that a move is allowed. */
const moveTime = 400;
/** How late a long group must be, since 3 s leave it no time anyway. */
const leastOverdue = 600;
/** How long a full relay may take to send a group that has just reached it. */
const sendWindow = 1000;
/** A group that reaches the relay this long after it usually reaches the viewer was late upstream. */
const noticeablyLate = 50;
/** More than a busy relay's timers are late by. One that cannot run them cannot read its links either. */
const unpunctual = 150;
/** With less of the budget to spare than this, a move that begins when the group is due can lose it. */
const tight = 1500;

/** When a track's next group should come, going by the last few and not by what a relay promises. */
export class Rhythm {
  /** The time between the last two groups; until there are two, the usual one. */
  period = 2000;
  #measured = false;
  #last: { sequence: number; born: number } | undefined;
  #ages: number[] = [];

  /**
   * Takes a group that has just been delivered. After one that was `overdue` it forgets the rest, so that
   * a mesh that is late everywhere costs a viewer one try, not one for each group.
   */
  note({ sequence, born }: Whole, now: number, overdue: boolean): void {
    if (this.#last?.sequence === sequence - 1) [this.period, this.#measured] = [born - this.#last.born, true];
    this.#last = { sequence, born };
    this.#ages = [...(overdue ? [] : this.#ages.slice(-2)), now - born];
  }

  /** After an outage, the next group says nothing of the period. */
  interrupt(): void {
    this.#last = undefined;
  }

  /** A relay that hardly runs can keep its promises and still send nothing. It has until a move would just be in time. */
  get limit(): number {
    return this.#measured ? this.#usualArrival() + Math.max(resumeWithin - moveTime - this.period, leastOverdue) : Infinity;
  }

  /** Until when a sign of life puts the delay upstream, where it makes every relay late alike. */
  excuse({ newest, since, late, promised }: SignOfLife): number {
    if (late > unpunctual) return -Infinity;
    if (newest <= (this.#last?.sequence ?? Infinity)) return promised + sendWindow;
    return since > this.#usualArrival() + noticeablyLate ? since + sendWindow : -Infinity;
  }

  /**
   * When to ask whether the relay lives. With a tight budget, a death that shows only when the group is due
   * costs that group. The next makes up for a late death in time, so one question rules out an early one.
   */
  checkUp(budget: number): number {
    const lead = resumeWithin - this.period - 150;
    return budget - this.period < tight && lead > 0 && lead < this.period ? this.#usualArrival() - lead : Infinity;
  }

  #usualArrival(): number {
    return this.#last ? this.#last.born + this.period + Math.min(...this.#ages, this.#measured ? Infinity : this.period) : Infinity;
  }
}
