// Parks an idle connection at a second relay, the successor, which also says at once when the site stops hearing the first.
import type { Conn } from "./conn.ts";
import { longAgo, type Neighbour, never, type Time } from "./event.ts";
import { firstSpacing } from "./gate.ts";
import { lastChance, lastHeard, needsSpare, playing, timeToLeave } from "./haste.ts";
import { type Leg, mayBeCutOff } from "./leg.ts";
import { guarded, isNear, known, witnessed } from "./near.ts";
import type { Policy } from "./policy.ts";
import { doubled, share } from "./roster.ts";
import type { Subscription } from "./subscription.ts";
import { resumeWithin, urgentPatience } from "./times.ts";

const [keepAliveEach, leastKeepAlive, longestKeepAlive] = [4, 8000, 25_000];
const stayingPerMilli = 12;
const fullFor = 8000;
const spareSpread = 10_000;
const [maxSpareFailures, absentFailures] = [5, 1];

export class Spares {
  conn: Conn | undefined;
  /** The name of the relay that it was parked for, and of the one that it raises the alarm for. */
  guards = "";
  watches = "";
  /** When to pick one. */
  at: Time = never;
  failures = 0;
  /** Relays that have been, since one last served. */
  tried = 0;
  /** The last spare on a borrowed transport got no answer. */
  noUDP = false;
}

/** How long a spare leaves between its questions. */
export function keepAlive({ gate }: Policy, { crowd }: Conn): Time {
  return Math.min(Math.max(keepAliveEach * Math.max(crowd, gate.crowd), leastKeepAlive), longestKeepAlive);
}

/** The name of the spare's relay, if another relay than the connection's chose it. */
export function broughtSuccessor(p: Policy, conn: Conn): string | undefined {
  return (guarded(p, conn) && p.spares.guards !== conn.name && p.spares.conn?.name) || undefined;
}

/** Whether a connection is a crowd's spare that is worth keeping through a silence. */
export function awaitsSpare(p: Policy, conn: Conn): boolean {
  return conn === p.spares.conn && !conn.draining && p.gate.inCrowd && known(p) > 2;
}

/** Replaces the spare with one where home says. */
export function toldToPark(p: Policy, home: Conn): void {
  const { conn } = p.spares;
  if (p.config.spare === "never" || !p.settled || !home.near.some(takesSpare) || conn?.legs.length) return;
  if (conn && !conn.closed) {
    conn.absent = !conn.up;
    conn.close("unused");
  }
  if (conn) forgetSpare(p, conn);
  parkNear(p, home);
}

function takesSpare({ spare = false, borrow = false }: Neighbour): boolean {
  return spare || borrow;
}

function parkNear(p: Policy, home: Conn): void {
  const offer = home.near.find((n) => takesSpare(n) && !p.connected(n.relay));
  if (offer) park(p, home, offer.relay, !!offer.borrow && (!offer.spare || !p.spares.noUDP));
}

function park(p: Policy, { name }: Conn, relay: string, borrow: boolean): void {
  [p.spares.conn, p.spares.guards, p.spares.watches] = [p.dial(relay, "spare", name, borrow), name, name];
}

/** Has the spare raise the alarm for the relay that a planned move has led to. */
function redirectSpare(p: Policy): void {
  const [{ home, spares }, { conn }] = [p, p.spares];
  if (!conn?.up || !home || spares.watches === home.name || conn.asked !== never || !p.settled || p.plans.origin) return;
  if (!home.near.some(({ relay }) => relay === conn.relay)) return;
  [conn.asked, spares.watches] = [p.now, home.name];
  p.act({ kind: "ask", conn: conn.id, parked: false, name: home.name });
}

/** Learns from a spare that has been closed. */
function forgetSpare({ spares, now }: Policy, conn: Conn): void {
  [spares.conn, spares.tried, spares.failures] = [undefined, spares.tried + 1, Math.min(spares.failures + 1, maxSpareFailures)];
  if (conn.answers > 0 && now - conn.dialled > doubled(spareSpread, spares.failures, never)) spares.failures = 0;
  else if (conn.absent) spares.failures = absentFailures;
  if (conn.borrowed) spares.noUDP = conn.absent;
}

/** Picks a successor if none has been named, tells home whether there is one, and returns when to look again. */
export function keepSpare(p: Policy): Time {
  const [{ home, config }, { conn, noUDP }] = [p, p.spares];
  if (conn && conn === home) p.spares = Object.assign(new Spares(), { noUDP });
  else if (conn?.closed) forgetSpare(p, conn);
  redirectSpare(p);
  if (home && home.toldParked !== guarded(p, home) && p.settled) home.ask();
  const { spares } = p;
  const wanted = home && !p.gate.newcomer && known(p) > 1 && (config.spare === "always" || (needsSpare(home) && config.spare !== "never"));
  if (!spares.conn && wanted && p.now >= spares.at) {
    spares.at = never;
    pickSuccessor(p, home);
  }
  if (spares.conn || !wanted) {
    spares.at = never;
  } else if (spares.at === never) {
    const spread = doubled(Math.max(spareSpread, home.crowd), spares.failures, never);
    spares.at = p.now + share(spread, 1, 5) + p.random.below(spread);
  }
  return spares.at;
}

/** Tries the listed relays in order, unless it is for home to name one. */
function pickSuccessor(p: Policy, home: Conn): void {
  if (!p.settled) return;
  if (home.near.length > 0) {
    if (p.config.spare === "always") parkNear(p, home);
    return;
  }
  const others = p.config.relays.filter((relay) => !p.connected(relay));
  others.sort((a, b) => Number(a === p.plans.origin) - Number(b === p.plans.origin));
  const from = p.spares.tried % Math.max(others.length, 1);
  const [relay] = p.roster.take([...others.slice(from), ...others.slice(0, from)], p.now, (relay) => p.gate.askAt(relay));
  if (relay !== undefined) park(p, home, relay, false);
}

/** Until when a crowd waits for its successor before it dials. */
export function successorPatience({ sub, conn, answered, opened, request }: Leg): Time {
  const { p } = sub;
  if (conn !== p.spares.conn || !p.gate.inCrowd) return longAgo;
  if (answered !== never && (request.spoken || !sub.search.cut)) return lastChance(sub);
  return Math.max(Math.min(opened + share(p.gate.crowd, 1, firstSpacing), lastHeard(sub) + timeToLeave(p)), opened + urgentPatience);
}

/** Whether a crowd's own relay has no source for the track, and is not cut off. Its neighbours have none either. */
export function siteLacks(sub: Subscription): boolean {
  const { p } = sub;
  const leg = p.home && sub.legAt(p.home);
  if (!leg || !p.gate.inCrowd || leg.conn.relay !== sub.lastRelay || !leg.conn.usable) return false;
  return leg.doubt === "unavailable" && !leg.request.sourced && !mayBeCutOff(sub) && (!p.spares.conn || isNear(p, p.spares.conn.relay));
}

/** Until when a crowd takes its relay's trouble to be the whole site's, and asks no neighbour; and until when it asks no other site either. */
export function staysUntil(sub: Subscription): [Time, Time] {
  const { p } = sub;
  if (siteLacks(sub)) return [sub.search.lastTry + sub.jittered(Math.max(fullFor, p.gate.crowd)), longAgo];
  const leg = p.home && sub.legAt(p.home);
  if (!leg || leg.conn.draining || (guarded(p, leg.conn) && p.now - (p.spares.conn?.alarmed ?? longAgo) < resumeWithin)) return [longAgo, longAgo];
  const full = leg.conn.siteFull + sub.jittered(Math.max(fullFor, leg.conn.crowd));
  if (full > p.now && leg.doubt === "overdue") return [full, Math.min(full, lastChance(sub))];
  if (full > p.now && leg.conn.silent) return [full, longAgo];
  if (leg.doubt !== "cut-off" || leg.overdue || !witnessed(p, leg.conn)) return [longAgo, longAgo];
  const near = Math.min(leg.cutOff + share(leg.conn.crowd, 1, stayingPerMilli), playing(leg) ? lastChance(sub) : never);
  return [near, leg.siteCut ? longAgo : Math.min(near, leg.cutOff + urgentPatience)];
}
