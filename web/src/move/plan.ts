// The moves that no fault forces. The old relay goes on serving until the new one does.
import type { Conn } from "./conn.ts";
import { never, type Time } from "./event.ts";
import { isNear } from "./near.ts";
import type { Policy } from "./policy.ts";
import { doubled } from "./roster.ts";
import { attempt } from "./search.ts";

const planLimit = 10_000;
const [returnWait, longestReturn] = [45_000, 600_000];

export class Plans {
  /** Of the move under way. */
  from: Conn | undefined;
  to: Conn | undefined;
  until: Time = 0;
  /** The subscriptions have been given legs at `to`. */
  asked = false;

  playedAt: Conn | undefined;
  /** The relay to go back to. */
  origin = "";
  returnAt: Time = 0;
  returns = 0;
}

/** Begins a move, unless the viewer is moving already. */
export function plan(p: Policy, relay: string): void {
  const { home, plans } = p;
  if (!home?.usable || home.relay === relay || !p.settled) return;
  if (!p.connected(relay) && p.now < p.gate.dialAt(relay)) return;
  const to = p.connTo(relay) ?? p.dial(relay, "join");
  [plans.from, plans.to, plans.until, plans.asked] = [home, to, p.now + planLimit, false];
}

/** Makes a connection home, and notes where to go back to if a fault brought the viewer there. */
export function settle(p: Policy, conn: Conn): void {
  const [{ plans }, left] = [p, p.plans.playedAt];
  p.home = plans.playedAt = conn;
  if (conn === left) return;
  p.spares.waiting = false;
  if (conn.near.length > 0) p.near = conn.near;
  if (conn === plans.to || conn.relay === plans.origin) plans.origin = "";
  else if (left && left.relay !== conn.relay && !plans.origin) returnTo(p, left.relay, 0);
}

function returnTo({ plans, now, random }: Policy, relay: string, tries: number): void {
  const wait = doubled(returnWait, tries, longestReturn);
  [plans.origin, plans.returns, plans.returnAt] = [relay, tries, now + wait + random.below(2 * wait)];
}

/** Begins, advances and ends planned moves, and returns when to look again. */
export function followPlans(p: Policy): Time {
  const { plans } = p;
  if (plans.origin && p.now >= plans.returnAt) {
    if (isNear(p, plans.origin)) {
      plans.origin = "";
    } else {
      plan(p, plans.origin);
      returnTo(p, plans.origin, plans.returns + 1);
    }
  }
  const [again, { from, to }] = [plans.origin ? plans.returnAt : never, plans];
  if (!from || !to) return again;
  if (!plans.asked && to.answers > 0 && !to.closed && !from.closed) {
    plans.asked = true;
    for (const { sub } of from.legs) if (!sub.legAt(to)) attempt(sub, to);
  }
  const failed = to.closed || (from.closed && !plans.asked) || p.now >= plans.until || to.legs.some((leg) => leg.doubt);
  if (!failed && !(plans.asked && to.legs.every((leg) => leg.proven))) return Math.min(again, plans.until);
  if (!failed && p.subs.length === 0) p.home = to;
  plans.from = plans.to = undefined;
  for (const leg of to.legs) {
    const old = leg.sub.legAt(from);
    if (old && !old.doubt && !leg.proven) leg.close();
  }
  return again;
}
