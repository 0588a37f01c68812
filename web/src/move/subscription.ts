import type { Conn } from "./conn.ts";
import { type Event, type Failure, longAgo, never, type Signal, type Time, type Verdict } from "./event.ts";
import { leastCrowd } from "./gate.ts";
import { Crossing } from "./haste.ts";
import { type Leg, mayBeCutOff } from "./leg.ts";
import { shareLine } from "./line.ts";
import { isNear, known } from "./near.ts";
import type { Policy } from "./policy.ts";
import { quorum, share, without } from "./roster.ts";
import { attempt, keep, makeRoom, Search, seek, settlesAt, slowDown, sweeping } from "./search.ts";
import { siteLacks } from "./spare.ts";
import { resumeWithin, retryInterval, unavailableAfter } from "./times.ts";

const overtime = 1200;
/** A group that is due within `jitterRoom` of that, or after it, gets `lastOvertime`. */
const [jitterRoom, lastOvertime] = [200, 1900];
const secondOpinion = 2000;
const moveLead = 900;
const renumberedBeyond = 30_000;
const misdated = 4000;
const skewed = 1000;

/** One track, as one unbroken sequence across relays. */
export class Subscription {
  readonly p: Policy;
  readonly id: number;
  readonly channel: string;
  readonly budget: Time;
  readonly early: boolean;
  readonly sparse: boolean;

  /** The lowest number that may be delivered. */
  next: number;
  /** Of the last group delivered. */
  lastBorn: Time = longAgo;
  /** The last that brought a group. */
  lastRelay = "";
  readonly crossing = new Crossing();
  period: Time = 0;
  periodTold = false;
  /** It has had a state track's group. */
  state = false;
  /** A group has been delivered since the last step. */
  between = false;
  signalled: Signal | undefined;
  /** Of the unavailable signal. */
  deadline: Time;
  /** As it was before the last group. */
  lastDeadline: Time = 0;
  /** Of the next group, by the last relay's promise. */
  due: Time = longAgo;
  /** When the last request was sent. */
  asked: Time = 0;
  legs: Leg[] = [];
  search = new Search();

  /** This viewer's share of each delay, in thousandths. */
  readonly #spread: number;
  /** The number that the application asked for. */
  readonly #first: number;
  /** When the last state delivered reached the mesh, and the leg that brought it. */
  #changed: { at: Time; by: Leg } | undefined;
  #ages: Time[] = [];
  #over = false;
  /** The listed relays that have had their turn since one last brought a group. */
  readonly #heardOut = new Set<string>();

  constructor(p: Policy, { sub = 0, channel = "", budget = 0, seq = 0, early = false, sparse = false }: Event) {
    [this.p, this.id, this.channel, this.budget, this.next, this.early, this.sparse] = [p, sub, channel, budget, seq, early, sparse];
    [this.#first, this.#spread, this.deadline] = [seq, 500 + p.random.below(1000), p.now + unavailableAfter];
  }

  /** Whether it is normal for no group to come. */
  get restful(): boolean {
    return this.state || this.sparse;
  }

  /** The group to ask a relay for, or 0 for its newest. */
  get start(): number {
    if (this.sparse && !this.state && this.lastBorn !== longAgo) return Math.max(this.#first, 1);
    return this.state || (this.signalled && this.lastBorn !== longAgo) ? 0 : this.next;
  }

  /** When the next group would come, if it were as punctual as the last few. */
  get usualArrival(): Time {
    return this.#ages.length === 0 ? longAgo : this.lastBorn + this.period + Math.min(...this.#ages);
  }

  /** Whether some relay that has brought groups still seems able to. */
  get healthy(): boolean {
    return this.legs.some((leg) => leg.proven && !leg.conn.silent && leg.cutOff === never);
  }

  /** Asks one more relay. */
  try(conn: Conn): void {
    attempt(this, conn);
  }

  jittered(time: Time): Time {
    return share(time, this.#spread, 1000);
  }

  legAt(conn: Conn): Leg | undefined {
    return this.legs.find((leg) => leg.conn === conn);
  }

  /** Takes a whole group from one leg. */
  arrived(leg: Leg, { seq = 0, at: born = 0, state, event, rival = false, outdated, same, slate }: Event): void {
    const age = this.p.now - born;
    if (state && same && this.search.offAir) {
      leg.request.recheck = Math.min(leg.request.recheck, this.p.now + retryInterval);
      return;
    }
    if (state && !same && outdated) {
      [leg.request.recheck, born] = [Math.min(leg.request.recheck, this.p.now + misdated), this.p.now];
    } else if (state && !same && this.#changed && this.#goesBack(leg, rival)) {
      [leg.request.recheck, born] = [Math.min(leg.request.recheck, this.#changed.at + misdated), this.p.now];
    } else if (state) {
      if (!this.state || !same || this.signalled) {
        this.#deliver(Math.max(seq, this.next));
        this.#changed = { at: leg.request.changed, by: leg };
      }
      [this.state, born] = [true, this.p.now];
    } else if (age > this.budget) {
      leg.conn.ask();
      return;
    } else if (event) {
      if (!same) {
        this.lastBorn = born;
        this.#deliver(Math.max(seq, this.next));
      }
    } else if (seq >= this.next) {
      if (!this.periodTold && this.lastBorn !== longAgo && seq === this.next && !this.signalled) this.period = Math.max(born - this.lastBorn, 0);
      [this.#ages, this.lastBorn] = [[...(this.search.waitedInVain ? [] : this.#ages.slice(-2)), age], born];
      this.#deliver(seq);
    } else if (this.signalled) {
      // A number that no count begun since the last group could have reached may be a lagging source's, which its relay dates as new.
      const since = born - this.lastBorn;
      const worthWaiting = since > misdated && seq <= share(since, 1, Math.max(this.period || age, 1)) + 1 ? resumeWithin : renumberedBeyond;
      if (this.lastBorn !== longAgo && this.next - seq > Math.max(share(worthWaiting, 1, Math.max(this.period || age, 1)), 1)) this.#signal("renumbered");
      return;
    } else if (slate && leg.cutOff !== never && this.legs.length > 1) {
      // One copy of the slate is enough, and this relay reaches no source either.
      slowDown(this);
      leg.close();
      return;
    }
    this.#flowing(leg, slate ? longAgo : born);
  }

  /** Whether a leg's state may be from before the last one, which its relay has yet to get. */
  #goesBack(leg: Leg, rival: boolean): boolean {
    const last = this.#changed;
    if (!last || last.by === leg || last.at === never || this.p.now >= last.at + misdated) return false;
    return leg.request.changed < last.at + (rival ? skewed : 0);
  }

  /** Drops a leg whose connection or request failed. */
  lost(leg: Leg, cause: Verdict | Failure): void {
    const [{ p, search }, { conn, request }] = [this, leg];
    const spare = request.promise - moveLead - p.now;
    if (conn.crowd >= leastCrowd && leg.proven && request.bytes === 0 && !p.spares.conn && request.promise !== never && spare > 0) {
      search.lastTry = p.now + p.random.below(spare);
    }
    if (cause === "silent" && leg.answered !== never) search.takerHeard = Math.max(search.takerHeard, conn.lastHeard);
    leg.close();
    search.searching = true;
    this.#hearOut(conn.relay);
    if (cause !== "rejected" || !p.roster.queue.includes(conn.relay)) return;
    if (search.rejecters.add(conn.relay).size === p.roster.queue.length) this.#signal("rejected");
    else if (this.signalled && this.#outvoted() && this.#admittedUntil() !== never) this.deadline = Math.min(this.deadline, p.now + unavailableAfter);
  }

  /** Acts on a relay's reason for having no groups. What may differ from relay to relay is first put to others. */
  told(leg: Leg, cause: Verdict): void {
    const { p, search } = this;
    search.offAir = this.state && cause !== "renumbered";
    search.rejecters.delete(leg.conn.relay); // it has taken the token since
    if (cause === "renumbered" && (this.restful || this.next === 0)) return;
    if (cause === "renumbered" && !this.signalled && known(p) > 1) {
      [leg.verdict, search.renumbered] = ["unavailable", Math.min(search.renumbered, p.now)];
    } else if (cause !== "unavailable" && this.healthy) {
      leg.verdict = "unavailable";
    } else if (cause !== "unavailable") {
      this.deadline = never;
      this.#signal(cause);
    } else if (this.signalled === "ended") {
      leg.verdict = "ended";
    } else {
      if (this.deadline === never && !this.healthy) this.deadline = p.now + secondOpinion;
      if (this.legs.length >= known(p) && this.legs.every(({ verdict }) => verdict === "unavailable")) this.deadline = p.now;
      if (leg.conn !== p.home && isNear(p, leg.conn.relay) && siteLacks(this)) leg.close();
      if (search.urgent && this.legs.length >= Math.max(known(p), 4) && !mayBeCutOff(this)) makeRoom(this);
    }
  }

  end(): void {
    for (const leg of this.legs) leg.close();
    [this.#over, this.p.subs] = [true, without(this.p.subs, this)];
  }

  /** Does what is due, and returns when to step again. */
  step(): Time {
    let again = shareLine(this);
    for (const leg of this.legs) {
      again = Math.min(again, leg.step());
      if (this.p.now >= leg.opened + secondOpinion) this.#hearOut(leg.conn.relay);
    }
    this.between = false;
    this.#releaseDraining();
    again = Math.min(again, seek(this));
    const limit = this.#limit();
    if (this.p.now < limit) return Math.min(again, limit);
    this.#giveUp();
    return this.p.now;
  }

  /** So many relays reject the token that those which never answered don't count. */
  #outvoted(): boolean {
    return this.search.rejecters.size >= quorum(this.p.roster.queue.length);
  }

  /** Until when some relay counts as taking the token. One that is silent may only be pausing. */
  #admittedUntil(): Time {
    const takers = this.legs.filter(({ answered }) => answered !== never);
    if (takers.some(({ conn }) => !conn.silent || !this.#outvoted())) return never;
    return Math.max(this.search.takerHeard, ...takers.map(({ conn }) => conn.lastHeard)) + unavailableAfter;
  }

  #hearOut(relay: string): void {
    if (this.p.roster.queue.includes(relay)) this.#heardOut.add(relay);
  }

  #deliver(seq: number): void {
    [this.next, this.signalled, this.between] = [seq + 1, undefined, true];
    [this.lastDeadline, this.deadline] = [this.deadline, this.p.now + unavailableAfter];
    this.p.act({ kind: "deliver", sub: this.id, seq });
  }

  /** Records that a leg brought a fresh group, and ends the search if it is sound. */
  #flowing(leg: Leg, born: Time): void {
    const { p } = this;
    this.lastRelay = leg.conn.relay;
    this.#heardOut.clear();
    p.gate.served(p.now, leg.conn.crowd, !this.state, !p.subs.some((other) => other !== this && !other.state && (other.search.searching || this.state)));
    if (this.restful) this.deadline = never;
    this.due = leg.request.promise === never ? longAgo : leg.request.promise;
    [this.search.renumbered, leg.proven, leg.overdue, leg.checked, leg.verdict] = [never, true, false, false, undefined];
    for (const other of leg.conn.legs) {
      if (!this.state && born > other.cutOff && (other === leg || (other.sub.state && other.sub.channel === this.channel))) other.cutOff = never;
    }
    if (leg.standing === 2 && this.p.now >= settlesAt(this, leg)) keep(this, leg);
  }

  #signal(cause: Signal): void {
    if (cause === this.signalled || this.#over) return;
    this.signalled = cause;
    if (cause === "renumbered" || cause === "rejected") this.end();
    this.p.act({ kind: "signal", sub: this.id, cause });
  }

  /** Waits for a channel that is off the air at a relay that will stay. */
  #releaseDraining(): void {
    if (!this.signalled || !this.legs.some((leg) => leg.conn.usable && leg.answered !== never && (leg.cutOff === never || leg.verdict))) return;
    for (const leg of this.legs) if (leg.conn.draining && leg.request.bytes === 0) leg.close();
  }

  /** When to tell the application that there are no groups. */
  #limit(): Time {
    const { renumbered } = this.search;
    let limit = this.deadline;
    if (renumbered !== never && !this.healthy && !this.legs.some((leg) => leg.request.bytes > 0 && !leg.doubt)) {
      limit = Math.min(limit, Math.max(renumbered, this.due) + secondOpinion);
    }
    // The next group may simply not be whole yet. Until a period is known, a group's age shows it.
    const over = (this.period || (this.#ages[0] ?? 0)) - unavailableAfter;
    const awaitsLongGroup = this.healthy && this.#ages.length > 0 && over > -overtime;
    const more = awaitsLongGroup && over > overtime - jitterRoom && over < lastOvertime ? lastOvertime : overtime;
    return this.p.now >= limit && !this.signalled && (sweeping(this) || awaitsLongGroup) ? limit + more : limit;
  }

  #giveUp(): void {
    this.deadline = never;
    const at = this.p.plans.playedAt?.relay ?? "";
    const [{ queue }, { rejecters }] = [this.p.roster, this.search];
    const vouchedFor = queue.includes(at) && !rejecters.has(at) && !this.#outvoted();
    let refused = rejecters.size > 0 && !vouchedFor;
    const until = this.#admittedUntil();
    if (refused && this.p.now < until) [refused, this.deadline] = [false, until];
    if (refused && this.#heardOut.size < queue.length) [refused, this.deadline] = [false, this.p.now + secondOpinion];
    if (refused) {
      this.#signal("rejected");
    } else if (this.search.renumbered !== never) {
      this.#signal("renumbered");
    } else if (this.signalled !== "unavailable" && this.signalled !== "ended") {
      this.#signal("unavailable");
      for (const leg of this.legs) {
        [leg.verdict, leg.proven] = ["unavailable", false];
        if (leg.request.bounded && this.start === 0 && (!leg.conn.silent || !this.p.gate.inCrowd)) leg.unsubscribe();
      }
    }
  }
}
