// On a long, lossy or narrow line a move takes most of a second, so such a viewer looks for its relay's death sooner. In a crowd it keeps its patience.
import type { Conn } from "./conn.ts";
import { never, type Time } from "./event.ts";
import { leastCrowd } from "./gate.ts";
import type { Leg } from "./leg.ts";
import { witnessed } from "./near.ts";
import type { Policy } from "./policy.ts";
import { share } from "./roster.ts";
import type { Subscription } from "./subscription.ts";
import { moveTime, queuedPerMilli, resumeWithin, silenceGrace } from "./times.ts";

export const promiseMargin = 100;
const longTrip = 50;

/** How long a whole group takes from the relay's notice to the viewer. */
export class Crossing {
  /** A connection's first has to start slowly. */
  first: Time = 0;
  last: Time = 0;

  /** Takes a group that has just come on a leg. One that went ahead says nothing of a whole one's time. */
  crossed({ request: { written, began }, sub, proven }: Leg): void {
    if (written === never || began < written - promiseMargin) return;
    this.last = sub.p.now - written;
    if (!proven) this.first = this.last;
  }
}

export function playing({ proven, sub }: Leg): boolean {
  return proven && sub.period !== 0 && !sub.restful;
}

/** The time from a dial to a group, if a packet is lost on the way. */
function moveNeeds({ p, crossing }: Subscription): Time {
  return moveTime + 2 * p.handshake + Math.max(crossing.first, crossing.last);
}

/** Whether a move that began when a group was missed would be too late for a death just after the last. */
export function slowToMove(leg: Leg): boolean {
  const { sub, conn } = leg;
  if (conn.crowd >= leastCrowd && (conn.roundTrip < longTrip || witnessed(sub.p, conn))) return false;
  return playing(leg) && sub.period + promiseMargin + silenceGrace + moveNeeds(sub) > resumeWithin;
}

/** Whether such a move must even begin before the group is due. */
export function needsLead(leg: Leg): boolean {
  return playing(leg) && leg.conn.crowd < leastCrowd && leg.sub.period + moveNeeds(leg.sub) > resumeWithin;
}

/** Whether frames come as they are made, over a long path, from a relay with no crowd. A move must then begin as soon as they stop. */
export function streamsFar({ request: { streams, bytes, owes }, conn }: Leg): boolean {
  return streams && bytes > 0 && !owes && conn.crowd < leastCrowd && conn.roundTrip >= longTrip;
}

/** Whether a second connection should stand ready. */
export function needsSpare({ crowded, roundTrip, legs }: Conn): boolean {
  return crowded || (roundTrip >= longTrip && legs.some(needsLead));
}

/** The last moment at which a move would bring each track's next group in time. */
export function leaveBy({ legs, lastHeard }: Conn): Time {
  const by = ({ sub }: Leg): Time => Math.min(lastHeard + resumeWithin - moveNeeds(sub), lastChance(sub));
  return Math.min(never, ...legs.filter(playing).map(by));
}

/** The last moment at which a dial would bring the next group within its budget. */
export function lastChance(sub: Subscription): Time {
  return sub.lastBorn + sub.period + sub.budget - moveNeeds(sub);
}

/** How long after a relay's death a move may begin, to end in time. */
export function timeToLeave(p: Policy): Time {
  return resumeWithin - moveTime - 2 * p.handshake - share(p.gate.crowd, 1, queuedPerMilli);
}

/** The earliest that the viewer's relay can have failed. */
export function lastHeard({ p: { gate }, legs }: Subscription): Time {
  return gate.newcomer ? never : Math.max(gate.played, ...legs.filter(({ proven }) => proven).map(({ conn }) => conn.fed));
}
