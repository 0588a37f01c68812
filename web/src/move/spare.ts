// Keeps an idle connection to a second relay, which also says at once when it stops hearing the first.
import type { Conn } from "./conn.ts";
import { never, type Time } from "./event.ts";
import { needsSpare } from "./haste.ts";
import { known } from "./near.ts";
import type { Policy } from "./policy.ts";
import { doubled } from "./roster.ts";

const spareSpread = 10_000;
/** Replaces that for a viewer that has just come: its relay may admit the next only once this one has its spare. */
const joinSpread = 200;
const joinWithin = 7000;
const maxSpareFailures = 5;
/** Replaces that after a dial that found nobody, which burdened no relay. */
const absentFailures = 1;

export class Spares {
  conn: Conn | undefined;
  /** The connection that it raises the alarm for. */
  guards: Conn | undefined;
  /** When to seek one. */
  at: Time = never;
  /** By the last refusal. */
  notBefore: Time = 0;
  /** For home to name a neighbour with room for it. */
  waiting = false;
  failures = 0;
  /** Relays that have been, since one last served. */
  tried = 0;
  /** When the viewer was last seen never to have played. */
  newUntil: Time = 0;
}

/** Whether the viewer is a newcomer, whose relay has advised a spare from the start. */
function justCame({ spares, now }: Policy, home: Conn): boolean {
  return spares.failures === 0 && home.crowded && home.dialled <= spares.newUntil && now - home.dialled < joinWithin;
}

/** Seeks a spare if one is wanted, and returns when to look again. */
export function keepSpare(p: Policy): Time {
  const [{ home, config }, { conn, guards, failures, tried }] = [p, p.spares];
  if (p.gate.newcomer) p.spares.newUntil = p.now;
  if (conn && (conn === home || (guards && home && home !== guards && p.settled))) {
    p.spares = new Spares();
  } else if (conn?.closed) {
    p.spares = new Spares();
    [p.spares.tried, p.spares.notBefore] = [tried + 1, p.now + conn.retry];
    const more = conn.absent ? absentFailures : Math.min(failures + 1, maxSpareFailures);
    p.spares.failures = conn.answers > 0 && p.now - conn.dialled > doubled(spareSpread, more, never) ? 0 : more;
  } else if (conn && conn.answers > 0 && config.spare !== "always" && conn.legs.length === 0 && home && !needsSpare(home) && p.settled) {
    conn.close("unused");
    return p.now;
  }
  const { spares } = p;
  if (spares.conn || !home || known(p) < 2 || !(config.spare === "always" || (needsSpare(home) && config.spare !== "never"))) {
    [spares.at, spares.waiting] = [never, false];
    return never;
  }
  if (p.now >= spares.at) {
    spares.at = never;
    if (seekSpare(p, home)) return never;
  }
  if (spares.at === never && !spares.waiting) {
    const spread = justCame(p, home) ? joinSpread : doubled(spareSpread, spares.failures, never);
    spares.at = Math.max(p.now, spares.notBefore) + spread / 5 + p.random.below(spread);
  }
  return spares.at;
}

/** Asks home where there is room now, or else dials the listed relays in order. Returns whether it dialled. */
function seekSpare(p: Policy, home: Conn): boolean {
  if (!p.settled) return false;
  if (home.near.length > 0) {
    p.spares.waiting = true;
    // The referral is fresh, and home would not repeat it so soon.
    if (justCame(p, home)) offeredSpares(p, home);
    if (!p.spares.conn) home.ask();
    return p.spares.conn !== undefined;
  }
  const others = p.config.relays.filter((relay) => !p.connected(relay));
  others.sort((a, b) => Number(a === p.plans.origin) - Number(b === p.plans.origin));
  const from = p.spares.tried % Math.max(others.length, 1);
  const [relay] = p.roster.take([...others.slice(from), ...others.slice(0, from)], p.now, (relay) => p.gate.askAt(relay));
  if (relay !== undefined) p.spares.conn = p.dial(relay, "spare");
  return relay !== undefined;
}

/** Takes up an offer in home's latest referral, if the viewer is waiting for one. */
export function offeredSpares(p: Policy, home: Conn): void {
  const offer = home.near.find(({ relay, spare }) => spare && !p.connected(relay));
  if (!p.spares.waiting || !p.settled || !offer) return;
  [p.spares.conn, p.spares.guards, p.spares.waiting] = [p.dial(offer.relay, "spare", home.name), home, false];
}
