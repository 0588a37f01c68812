import { type Event, type Failure, longAgo, type Neighbour, never, type Time, type Verdict } from "./event.ts";
import { firstSpacing, largestCrowd, leastCrowd } from "./gate.ts";
import { leaveBy, slowToMove, streamsFar, timeToLeave } from "./haste.ts";
import type { Leg } from "./leg.ts";
import { adoptNeighbours, guarded, passOver, witnessed } from "./near.ts";
import { plan } from "./plan.ts";
import type { Policy } from "./policy.ts";
import { doubled, share } from "./roster.ts";
import { broughtSuccessor, keepAlive, toldToPark } from "./spare.ts";
import { answerGrace, calmPatience, framePause, lineGap, silenceGrace } from "./times.ts";

const [dialTimeout, quickDial] = [10_000, 2000];
const [silenceLimit, crowdsSilenceLimit] = [3000, 12_500];
const maxSlack = 450;
const outage = 1000;
const suspectGrace = 50;
const maxRoundTrip = 300;
const [clockRefresh, idleRefresh, darkRefresh] = [30_000, 1000, 4000];
const [looseTries, looseWait] = [3, 500];

/** A connection to one relay. */
export class Conn {
  readonly id: number;
  readonly relay: string;
  readonly dialled: Time;
  /** It is not on the viewer's own transport. */
  readonly borrowed: boolean;
  legs: Leg[] = [];
  /** The relay believes that a successor stands ready. */
  toldParked = false;
  /** When it last said that the site had stopped hearing another. */
  alarmed: Time = longAgo;

  up = false;
  closed = false;
  /** When bytes of a group last came. */
  fed: Time;
  /** When the open question was sent. */
  asked: Time = never;
  answers = 0;
  roundTrip: Time = maxRoundTrip;
  silent = false;
  /** It has been silent for so long that a new dial may replace it. */
  expired = false;
  /** Its dial found no relay, which is not a refusal. */
  absent = false;
  /** The gate did not count its dial. */
  free = false;
  draining = false;
  /** By its last answer, the relay reaches the whole mesh. */
  whole = false;
  /** When a relay without a crowd last wrote a sign of life late. */
  tardy: Time = longAgo;

  /** How many viewers the relay has. */
  crowd = 0;
  /** Its last group came with the advice to keep a spare. */
  crowded = false;
  /** When it last said that its neighbours have no room, unless it has taken that back. */
  siteFull: Time = longAgo;
  name = "";
  near: Neighbour[] = [];

  readonly #p: Policy;
  #heard: Time;
  #answered: Time = 0;
  #refresh: Time = never;
  /** When a neighbour said that it had stopped hearing the relay. */
  #suspected: Time = never;
  #slack: Time = 0;
  #restored: Time = longAgo;

  constructor(p: Policy, id: number, relay: string, borrowed: boolean) {
    [this.#p, this.id, this.relay, this.borrowed] = [p, id, relay, borrowed];
    this.dialled = this.#heard = this.fed = p.now;
  }

  get usable(): boolean {
    return !this.silent && !this.draining;
  }

  get lastHeard(): Time {
    return Math.max(this.#heard, this.fed);
  }

  handle(event: Event): void {
    const p = this.#p;
    if (event.kind === "up") [this.up, this.asked] = [true, p.now];
    if (event.kind === "down") this.fail(event.cause ?? "lost", event.retry);
    if (event.kind === "down" && p.gate.newcomer) for (const { relay } of event.near ?? []) passOver(p, relay, p.gate.askAt(this.relay));
    if (event.kind === "heard") this.#heard = p.now;
    if (event.kind === "clock") this.#clock(event);
    if (event.kind === "crowd") this.#counted(event.viewers ?? 0);
    if (event.kind === "draining") this.draining = true;
    if (event.kind === "referral") referred(p, this, event);
    if (event.kind === "alarm" && p.home && this === p.spares.conn && guarded(p, p.home)) {
      this.alarmed = p.now;
      if (event.shed) {
        p.home.#relieve();
        return;
      }
      p.home.#suspected = Math.min(p.home.#suspected, p.now);
      p.home.ask();
      if (event.retry) p.gate.failed(this.relay, "full", event.retry, p.now, p.now);
    }
  }

  /** Leaves a relay before another has brought a group. Otherwise it would send its next burst to all who were leaving. */
  #relieve(): void {
    for (const leg of this.legs) leg.sub.lost(leg, "gone");
    this.close("unused");
  }

  /** Asks for the relay's clock, unless a question is open. The answer also proves life. */
  ask(): void {
    if (!this.up || this.asked !== never) return;
    [this.asked, this.toldParked] = [this.#p.now, guarded(this.#p, this)];
    this.#p.act({ kind: "ask", conn: this.id, parked: this.toldParked, name: broughtSuccessor(this.#p, this) });
  }

  close(cause: Verdict | Failure, news = false, optional = false): void {
    this.closed = true;
    this.#p.forget(this);
    this.#p.act({ kind: "close", conn: this.id, cause, news, optional });
  }

  /** Learns how far past its promises the relay's word arrives. */
  spoke(promise: Time): void {
    const { now } = this.#p;
    if (promise === never) return;
    if (now - promise > outage) this.#restored = now;
    else if (now - this.#restored > outage) this.#slack = Math.min(Math.max(2 * (now - this.#quietSince(promise)), share(this.#slack, 63, 64)), maxSlack);
  }

  /** When the silence before a late word began. One that follows another track's has waited behind bytes, which is no silence. */
  #quietSince(promise: Time): Time {
    const follows = this.legs.some(({ request }) => request.promise > this.#p.now && request.vouched + lineGap > promise);
    return follows ? Math.max(promise, this.fed) : promise;
  }

  /** Judges whether the relay is silent, and returns when to check again. */
  check(): Time {
    const { now } = this.#p;
    let limit = this.dialled + dialLimit(this.#p);
    this.expired = false;
    if (this.up) limit = Math.max(limit, this.asked + maxRoundTrip + answerGrace);
    if (this.answers > 0) {
      const refresh = this.#keepAsking();
      const due = this.#silentAt();
      this.silent = now >= due;
      if (!this.silent) return Math.min(due, refresh);
      const at = due + share(this.crowd, 1, firstSpacing);
      if (now < at) return at;
      if (!witnessed(this.#p, this)) this.ask();
      limit = due + Math.min(Math.max(silenceLimit, this.crowd), crowdsSilenceLimit);
    }
    if (now < limit) return limit;
    if (this.#p.plans.playedAt && this.#p.gate.inCrowd && this.legs.length > 0) this.silent = this.expired = true;
    else this.fail("silent");
    return never;
  }

  /** Takes the size of the relay's audience. A viewer is in the largest crowd that it waits with. */
  #counted(viewers: number): void {
    const { gate, plans } = this.#p;
    this.crowd = Math.min(viewers, largestCrowd);
    if (!plans.playedAt || (this.legs.length > 0 && this.crowd > gate.crowd)) gate.crowd = this.crowd;
  }

  #clock({ viewers = 0, loose, whole = false }: Event): void {
    const p = this.#p;
    if (this.asked === never) return;
    this.#counted(viewers);
    if (this.answers === 0) p.handshake = Math.min(p.handshake || calmPatience, Math.max(p.now - this.dialled, 1));
    this.roundTrip = Math.min(this.roundTrip, p.now - this.asked);
    [this.asked, this.#answered] = [never, p.now];
    const usual = this === p.spares.conn ? keepAlive(p, this) : clockRefresh;
    this.#refresh = p.now + (loose && this.answers < looseTries ? doubled(looseWait, this.answers, never) - looseWait : usual);
    [this.answers, this.whole, this.#suspected] = [this.answers + 1, whole, never];
  }

  fail(cause: Verdict | Failure, retry: Time = 0): void {
    const p = this.#p;
    this.absent = !this.up && (cause === "gone" || cause === "silent" || cause === "lost");
    const optional = this.legs.length === 0 && (this === p.spares.conn || this === p.plans.to);
    const news = !optional && p.roster.news(this.relay, this.dialled, p.now);
    if (!optional) p.gate.failed(this.relay, cause, retry, this.dialled, p.now);
    const gone = cause === "gone" && !this.up;
    if (!optional && gone && !this.free) p.gate.refund(p.now);
    if (!optional && (gone || (cause === "lost" && this.expired && !this.free))) p.gate.restarted.add(this.relay);
    for (const leg of this.legs) leg.sub.lost(leg, cause);
    this.close(cause, news, optional);
  }

  #keepAsking(): Time {
    let at = Math.min(this.#refresh, ...this.legs.map((leg) => leg.checkUp()));
    const idle = this.crowd >= leastCrowd && this.legs.every(({ verdict }) => verdict) ? darkRefresh : idleRefresh;
    if (this.legs.length > 0 && this.#promise() === never) at = Math.min(at, Math.max(this.#answered + idle, this.#heard + idle, this.#p.gate.askAt(this.relay)));
    if (this.#p.now >= at) this.ask();
    return this.asked === never ? at : never;
  }

  #promise(): Time {
    return Math.min(never, ...this.legs.map(({ request }) => request.promise));
  }

  #silentAt(): Time {
    const [p, heard, promise] = [this.#p, this.lastHeard, this.#promise()];
    const grace = this.asked >= heard + framePause && this.legs.some(streamsFar) ? 0 : answerGrace;
    let due = Math.max(Math.min(promise, this.asked + grace + this.roundTrip), heard);
    if (due === never) return never;
    let slack = this.#slack;
    if (this.crowd < leastCrowd && heard < due) slack = Math.min(slack, Math.max(leaveBy(this) - due - silenceGrace, 0));
    if (this.crowd >= leastCrowd && !this.legs.some(slowToMove)) slack = Math.max(slack, Math.min(share(this.crowd, 1, firstSpacing), maxSlack));
    due = Math.min(due + silenceGrace + slack, Math.max(heard + timeToLeave(p), due + silenceGrace / 2));
    if (this.#suspected !== never) {
      due = Math.min(due, Math.max(this.#suspected, heard) + this.roundTrip + suspectGrace, heard < this.#suspected ? Math.max(this.#suspected, promise) : never);
    }
    return Math.max(due, p.awake);
  }
}

/** How long a dial may take. */
function dialLimit(p: Policy): Time {
  return p.plans.playedAt ? Math.min(quickDial + 4 * p.handshake + p.gate.crowd, dialTimeout) : dialTimeout;
}

/** Takes in what a relay says of its neighbours. */
function referred(p: Policy, conn: Conn, { name = "", near: named = [], shed, park }: Event): void {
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
