// Every relay that is asked sends its copy down the viewer's one line, so a search races handshakes but not copies.
import { longAgo, never, type Time } from "./event.ts";
import { lineGap } from "./leg.ts";
import type { Subscription } from "./subscription.ts";

const contest = 100;
const lookEvery = 50;
const [jamContests, jamMemory] = [3, 15_000];
const [jamWait, jamQuiet] = [8000, 2000];

/** Knows a line that is full of copies. */
export class Jam {
  /** When the last request was sent, and the last bytes came. */
  asked: Time = 0;
  fed: Time = 0;
  #contests = 0;
  #contested: Time = 0;

  contest(now: Time): void {
    if (now - this.#contested >= jamMemory) this.#contests = 0;
    [this.#contests, this.#contested] = [this.#contests + 1, now];
  }

  /** When a subscription that has a request may make another. */
  get freeAt(): Time {
    if (this.#contests < jamContests) return longAgo;
    return Math.min(this.asked + jamWait, Math.max(this.asked, this.fed) + jamQuiet, this.#contested + jamMemory);
  }
}

/** When a request would no longer compete with a copy that is doing well. */
export function lineFreeAt(sub: Subscription): Time {
  const sending = sub.legs.filter((leg) => leg.request.bytes > 0 && !leg.failing && (!sub.between || !leg.leaving));
  const second = sub.legs.some((leg) => leg.request.asking && !leg.leaving);
  return Math.max(second ? sub.p.jam.freeAt : longAgo, ...sending.map(({ request }) => request.fed + lineGap));
}

/** Drops all but the best of the legs that are sending at once, and returns when to look again. */
export function shareLine({ p: { now, jam }, legs, search }: Subscription): Time {
  const sending = legs.filter(({ request }) => request.bytes > 0);
  const began = Math.max(longAgo, ...sending.map(({ request }) => request.began));
  const fed = Math.max(longAgo, ...sending.map(({ request }) => request.fed));
  if (legs.filter(({ request }) => request.asking).length < 2 || now - fed >= lineGap) {
    search.contested = never;
    return never;
  }
  const rivals = sending.filter(({ request }) => request.fed >= Math.min(began, search.contested));
  if (rivals.length > 1) {
    search.contested = Math.min(search.contested, now);
    if (now < search.contested + contest) return search.contested + contest;
    const [best] = rivals.toSorted((a, b) => b.standing - a.standing || b.request.bytes - a.request.bytes);
    for (const leg of rivals) if (leg !== best) leg.close();
    jam.contest(now);
  }
  search.contested = never;
  return now + lookEvery;
}
