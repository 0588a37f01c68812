// Every relay that is asked sends its copy down the viewer's one line, so a search races handshakes but not copies.
import { longAgo, never, type Time } from "./event.ts";
import { playing, promiseMargin } from "./haste.ts";
import type { Leg } from "./leg.ts";
import { share } from "./roster.ts";
import type { Subscription } from "./subscription.ts";
import { lineGap } from "./times.ts";

const contest = 100;
const lookEvery = 50;
const [longestQueue, longestBacklog] = [1000, 1500];
const [jamContests, jamMemory] = [3, 15_000];
const [jamWait, jamQuiet] = [8000, 2000];

/** Knows a line that is full of copies. */
export class Jam {
  until: Time = longAgo;
  /** When the last bytes came. */
  fed: Time = 0;

  /** When a subscription that has a request, and last made one at `asked`, may make another. */
  freeAt(asked: Time): Time {
    return Math.min(asked + jamWait, Math.max(asked, this.fed) + jamQuiet, this.until);
  }
}

/** When a request would no longer compete with a copy that is doing well. */
export function lineFreeAt(sub: Subscription): Time {
  const sending = sub.legs.filter((leg) => leg.request.bytes > 0 && !leg.failing && ((!sub.between && !leg.behind) || !leg.leaving));
  const asking = sub.legs.filter((leg) => leg.request.asking && !leg.leaving);
  // A pause between early frames is no time to cut them.
  const quietAt = (leg: Leg): Time => leg.request.fed + Math.max(lineGap, sub.early && leg.leaving ? sub.period : 0);
  return Math.max(asking.length > 0 ? sub.p.jam.freeAt(sub.asked) : longAgo, ...asking.map(awaited), ...sending.map(quietAt));
}

/** Until when the first copy from a leg's relay may be on its way, though none of it has come. */
export function awaited({ sub, conn, request, proven, failing }: Leg): Time {
  const answer = Math.min(sub.p.handshake, lineGap);
  if (proven || failing || request.fed !== longAgo) return longAgo;
  const queued = conn.fed > request.sent ? Math.min(conn.fed + Math.max(answer, contest), request.sent + longestQueue) : longAgo;
  return Math.max(request.sent + share(answer, 3, 2), queued);
}

/** When the groups under way will have passed, even if they are given up. */
export function offTheLine({ legs, crossing, p }: Subscription): Time {
  const writes = legs.map(lastWrite).filter((written) => written !== never);
  return Math.max(longAgo, ...writes.map((written) => Math.min(written + crossing.last, p.now + longestBacklog)));
}

/** When the relay wrote the group under way. It may write one before it hears of a change, or have done so unheard. */
function lastWrite(leg: Leg): Time {
  const { sub, conn, request } = leg;
  const next = sub.usualArrival - sub.crossing.last;
  const imminent = request.written === never && playing(leg) && next <= sub.p.now + conn.roundTrip + promiseMargin;
  return imminent ? Math.min(next, sub.p.now) : request.written;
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
    if (++search.contests >= jamContests) jam.until = now + jamMemory;
  }
  search.contested = never;
  return now + lookEvery;
}
