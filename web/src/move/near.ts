import type { Conn } from "./conn.ts";
import type { Event } from "./event.ts";
import { leastCrowd } from "./gate.ts";
import { plan } from "./plan.ts";
import type { Policy } from "./policy.ts";
import { share, without } from "./roster.ts";
import { guarded, toldToPark } from "./spare.ts";

/** Takes in what a relay says of its neighbours. */
export function referred(p: Policy, conn: Conn, { name = "", near: named = [], shed, park }: Event): void {
  const near = named.filter((n) => n.public === true || (!p.config.inOrder && p.roster.queue.includes(n.relay)));
  const [first] = near;
  const crossed = guarded(p, conn) && !conn.toldParked;
  [conn.name, conn.toldParked] = [name, conn.toldParked && !park];
  if (!first) return;
  conn.near = near;
  if (conn === p.home || !p.home) adoptNeighbours(p, conn);
  if (conn !== p.home) return;
  if (shed && first.relay === named[0]?.relay) plan(p, first.relay, "join");
  if (park && !crossed) toldToPark(p, conn);
}

/** Keeps the connection's own relay too, which does not name itself. A crowd also keeps the listed relays that its site has stopped hearing. */
export function adoptNeighbours(p: Policy, conn: Conn): void {
  const before = p.near;
  const sameSite = p.gate.inCrowd && conn.near.some(({ relay }) => isNear(p, relay));
  p.near = [...conn.near];
  for (const n of before) {
    if (n.relay === conn.relay) p.near.push(n);
    else if (sameSite && !isNear(p, n.relay) && p.roster.queue.includes(n.relay)) p.near.push({ relay: n.relay });
  }
}

export function isNear(p: Policy, relay: string): boolean {
  return p.near.some((n) => n.relay === relay);
}

/** How many relays the viewer could try. */
export function known({ roster: { queue }, near }: Policy): number {
  return queue.length + near.filter(({ relay }) => !queue.includes(relay)).length;
}

/** The relays to try: near ones with room, then those elsewhere, or the other way round, and last the near ones that were full. */
export function candidates(p: Policy, farFirst: boolean): string[][] {
  const roomy = p.near.filter(({ room }) => room).map(({ relay }) => relay);
  const full = p.near.filter(({ room }) => !room).map(({ relay }) => relay);
  const far = p.roster.queue.filter((relay) => !isNear(p, relay));
  return farFirst ? [far, roomy, full] : [roomy, far, full];
}

/** Puts a neighbour last, as the roster does a listed relay. */
export function tried(p: Policy, relay: string): void {
  const neighbour = p.near.find((n) => n.relay === relay);
  if (neighbour) p.near = [...without(p.near, neighbour), neighbour];
}

/** Leaves a relay alone on another's word, and gives up a dial that it has not answered. */
export function passOver(p: Policy, relay: string, until: number): void {
  p.roster.rest(relay, Math.max(until, p.gate.askAt(relay)));
  const conn = p.connTo(relay);
  if (!conn || conn.up) return;
  for (const leg of conn.legs) leg.close();
  conn.close("unused");
}

/** Has a crowd whose site may be lost begin at different relays of the others. */
export function spreadOut(p: Policy): void {
  const [far = []] = candidates(p, true);
  const among = Math.min(far.length, 1 + share(p.gate.crowd, 1, leastCrowd));
  if (!p.config.inOrder || p.near.length === 0 || among < 2) return;
  for (const relay of far.slice(0, p.random.below(among))) p.roster.putLast(relay);
}
