import type { Time } from "./event.ts";
import { doubled, type Random, share } from "./roster.ts";
import { urgentPatience } from "./search.ts";

export const firstSpacing = 40;
export const largestCrowd = 30_000;
const unknownCrowd = 4000;
const budgetRenewal = 10_000;

/** Spaces the dials of searches by the size of the crowd that makes the same ones. */
export class Budget {
  /** The viewers of the last relay that brought a group, or else of the last that answered. */
  crowd: Time = unknownCrowd;
  /** Dials since it was renewed. */
  spent = 0;
  next: Time = 0;
  /** Relays whose process has ended. Each is owed a dial outside the budget. */
  readonly free = new Set<string>();

  /** Counts a dial. After the first, the next may go at `leaveBy`. */
  spend(now: Time, leaveBy: Time, random: Random): void {
    const wait = doubled(share(this.crowd, 1, firstSpacing), this.spent, this.crowd);
    this.next = now + share(wait, 3, 4) + random.below(share(wait, 1, 2) + 1);
    if (this.spent++ === 0) this.next = Math.min(this.next, Math.max(leaveBy, now + urgentPatience));
  }

  allows(relay: string, now: Time): boolean {
    return now >= this.next || this.free.has(relay);
  }

  /** Takes back a dial to a port where nothing listens. */
  refund(now: Time): void {
    [this.spent, this.next] = [Math.max(this.spent - 1, 0), now];
  }

  played(now: Time, crowd: Time): void {
    this.crowd = crowd;
    this.free.clear();
    if (now - this.next >= budgetRenewal) this.spent = 0;
  }
}
