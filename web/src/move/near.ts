import type { Conn } from "./conn.ts";
import { leastCrowd } from "./gate.ts";
import type { Policy } from "./policy.ts";
import { share, without } from "./roster.ts";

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
  const far = (candidates(p, true)[0] ?? []).filter((relay) => !p.connTo(relay));
  const among = Math.min(far.length, 1 + share(p.gate.crowd, 1, leastCrowd));
  if (!p.config.inOrder || p.near.length === 0 || among < 2) return;
  for (const relay of far.slice(0, p.random.below(among))) p.roster.putLast(relay);
}

/** Whether a spare raises the alarm for a connection's relay, which therefore need name no successor. */
export function guarded({ spares }: Policy, conn: Conn): boolean {
  return !!spares.conn && spares.conn !== conn && spares.conn.answers > 0 && !spares.conn.closed && spares.watches === conn.name;
}

/** Whether that spare is in the connection's site, and so will say if its relay dies. */
export function witnessed(p: Policy, conn: Conn): boolean {
  return guarded(p, conn) && conn.near.length > 0;
}
