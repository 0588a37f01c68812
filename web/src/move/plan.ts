// The moves that no fault forces. The old relay goes on serving until the new one does.
import type { Conn } from "./conn.ts";
import { longAgo, never, type Purpose, type Time } from "./event.ts";
import type { Leg } from "./leg.ts";
import { adoptNeighbours, candidates, isNear, tried } from "./near.ts";
import type { Policy } from "./policy.ts";
import { doubled } from "./roster.ts";

const planLimit = 10_000;
const [returnWait, longestReturn] = [45_000, 600_000];
const [detourWait, giveBackWait] = [8000, 8000];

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

  /** When to leave a borrowed transport; 0 if that is not planned. */
  giveBackAt: Time = 0;
  giveBacks = 0;

  /** When to try another relay, since home is behind a shedding link; 0 if that is not planned. */
  detourAt: Time = 0;
  nextDetour: Time = 0;
  detours = 0;
}

/** Plans to try one other relay. Only a crowd spreads that, over its handshakes. */
export function shedding({ plans, home, now, random }: Policy, { conn }: Leg): void {
  if (conn !== home || plans.detourAt !== 0 || now < plans.nextDetour) return;
  if (now > plans.nextDetour + longestReturn) plans.detours = 0;
  plans.detourAt = now + 1 + random.below(Math.max(conn.crowd, 1));
}

/** Begins that move. Neighbours may share the link, so other sites come first every other time. */
function detour(p: Policy): void {
  const { plans } = p;
  plans.detourAt = 0;
  if (!p.settled || !p.home?.legs.some(({ behind }) => behind)) return;
  for (const relays of candidates(p, plans.detours % 2 === 0)) {
    const [relay] = p.roster.take(relays, p.now, (relay) => (p.spares.conn?.relay === relay ? longAgo : p.dialAt(relay)));
    if (relay === undefined) continue;
    tried(p, relay);
    plan(p, relay, "move");
    plans.nextDetour = p.now + doubled(detourWait, plans.detours++, longestReturn);
    return;
  }
}

/** Begins a move, unless the viewer is moving already. */
export function plan(p: Policy, relay: string, purpose: Purpose): void {
  const { home } = p;
  if (!home?.usable || home.relay === relay || !p.settled) return;
  if (!p.connected(relay) && p.now < p.gate.dialAt(relay)) return;
  handOver(p, p.connTo(relay) ?? p.dial(relay, purpose));
}

function handOver({ plans, home, now }: Policy, to: Conn): void {
  [plans.from, plans.to, plans.until, plans.asked] = [home, to, now + planLimit, false];
}

/** Leaves a borrowed transport for the viewer's own, at the same relay. */
function giveBack(p: Policy): void {
  const { home, plans } = p;
  plans.giveBackAt = 0;
  if (!home?.borrowed) return;
  if (home.usable && p.settled) handOver(p, p.dial(home.relay, "move"));
  planToGiveBack(p, plans.giveBacks + 1);
}

function planToGiveBack({ plans, gate, now, random }: Policy, tries: number): void {
  const wait = doubled(Math.max(giveBackWait, gate.crowd), tries, longestReturn);
  [plans.giveBacks, plans.giveBackAt] = [tries, now + giveBackWait + random.below(wait)];
}

/** Makes a connection home, and notes where to go back to if a fault brought the viewer there. */
export function settle(p: Policy, conn: Conn): void {
  const [{ plans }, left] = [p, p.plans.playedAt];
  p.home = plans.playedAt = conn;
  if (conn === left) return;
  if (conn.near.length > 0) adoptNeighbours(p, conn);
  if (conn.borrowed) planToGiveBack(p, 0);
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
      plan(p, plans.origin, "join");
      returnTo(p, plans.origin, plans.returns + 1);
    }
  }
  if (plans.detourAt !== 0 && p.now >= plans.detourAt) detour(p);
  if (plans.giveBackAt !== 0 && p.now >= plans.giveBackAt) giveBack(p);
  const [again, { from, to }] = [Math.min(plans.origin ? plans.returnAt : never, plans.detourAt || never, plans.giveBackAt || never), plans];
  if (!from || !to) return again;
  if (!plans.asked && to.answers > 0 && !to.closed && !from.closed) {
    plans.asked = true;
    for (const { sub } of from.legs) if (!sub.legAt(to)) sub.try(to);
  }
  const failed = to.closed || (from.closed && !plans.asked) || p.now >= plans.until || to.legs.some((leg) => leg.doubt !== undefined || leg.behind);
  if (!failed && !(plans.asked && to.legs.every((leg) => leg.proven))) return Math.min(again, plans.until);
  if (!failed && p.subs.length === 0) p.home = to;
  plans.from = plans.to = undefined;
  for (const leg of to.legs) {
    const old = leg.sub.legAt(from);
    if (old && !old.doubt && !leg.proven) leg.close();
  }
  return again;
}
