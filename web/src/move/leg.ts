import type { Conn } from "./conn.ts";
import { type Doubt, type Event, type Failure, longAgo, never, type Time, type Verdict } from "./event.ts";
import { busySite, leastCrowd } from "./gate.ts";
import { leaveBy, needsLead, playing, slowToMove, streamsFar, timeToLeave } from "./haste.ts";
import { lineFreeAt } from "./line.ts";
import { guarded, witnessed } from "./near.ts";
import { shedding } from "./plan.ts";
import { share, without } from "./roster.ts";
import type { Subscription } from "./subscription.ts";
import { framePause, lineGap, resumeWithin, retryInterval, silenceGrace } from "./times.ts";

const relayGivesUp = 6000;
const leastOverdue = 600;
const sendWindow = 1600;
const noticeablyLate = 50;
const unpunctual = 150;
const usualPause = 300;
const tight = 1500;
const checkUpMargin = 100;

/** One moq-lite subscription. A leg asks again when the relay ends it. */
class Request {
  asking = false;
  sent: Time = 0;
  /** It names a start group. */
  bounded = false;
  /** The relay has said something of the track. */
  spoken = false;
  /** By its last sign of life, it has a source. */
  sourced = false;
  /** It sends frames as they are made. */
  streams = false;
  promise: Time = never;
  /** The relay is done with the groups below. */
  floor = 0;
  /** It has vouched for a group that has not all come. */
  owes = false;
  owedSince = 0;
  vouched = 0;
  /** When it wrote that; never if that was for an earlier group. */
  written: Time = never;
  /** Since when it has had a group that is wanted, by its signs of life. */
  had: Time = never;
  /** When to ask whether it lives, unless bytes come first. */
  expects: Time = never;
  /** If it lasts until then, an old state that it brought means that the channel is back. */
  recheck: Time = never;
  /** When the latest state that it brought reached the mesh. */
  changed: Time = never;

  /** Of the groups under way; when there were first any; and when the last came. */
  bytes = 0;
  began: Time = 0;
  fed: Time = longAgo;
  /** The longest in those bytes, since the last group and before it. */
  pause: Time = 0;
  lastPause: Time = 0;
}

/** A subscription's claim on one relay. */
export class Leg {
  readonly sub: Subscription;
  readonly conn: Conn;
  readonly opened: Time;
  request = new Request();

  /** It has brought a group, and not failed since. */
  proven = false;
  /** When the relay first showed life. */
  answered: Time = never;
  /** When it said that it has no path. */
  cutOff: Time = never;
  /** And that its neighbours have none. */
  siteCut = false;
  overdue = false;
  /** Its relay has said that a link sheds the track. */
  behind = false;
  /** Its relay was asked whether it is cut off, when it said unavailable. */
  checked = false;
  /** Why it ended the last request, until a group comes. */
  verdict: Verdict | undefined;

  /** Until then a delay is not its own. */
  #excused: Time = longAgo;
  /** Nor until then, if its word that the source is late is to be believed. */
  #upstream: Time = longAgo;
  #retry: Time = longAgo;

  constructor(sub: Subscription, conn: Conn) {
    [this.sub, this.conn, this.opened] = [sub, conn, sub.p.now];
  }

  /** Why another relay should be tried. */
  get doubt(): Doubt | undefined {
    if (this.conn.silent) return "silent";
    if (this.cutOff !== never) return "cut-off";
    if (this.overdue) return "overdue";
    if (this.verdict === "unavailable") return "unavailable";
    return this.conn.draining ? "draining" : undefined;
  }

  /** Whether it is doubted for more than its relay's plans. */
  get failing(): boolean {
    return this.doubt !== undefined && this.doubt !== "draining";
  }

  /** Whether the viewer means to go, however well the leg does. */
  get leaving(): boolean {
    return this.conn.draining || this.conn === this.sub.p.plans.from;
  }

  /** Whether a relay that reaches the whole mesh has no groups. It will have them as soon as any other. */
  get seesNoSource(): boolean {
    return this.checked && this.verdict === "unavailable" && this.conn.whole && !this.conn.silent;
  }

  /** Ranks legs by how likely each is to last. */
  get standing(): number {
    if (this.failing) return 0;
    return this.leaving ? 1 : 2;
  }

  handle(event: Event): void {
    const [{ sub, request }, { now }] = [this, this.sub.p];
    if (event.kind === "bytes") {
      this.#progress(event);
    } else if (event.kind === "behind") {
      this.behind = true;
      shedding(sub.p, this);
    } else if (event.kind === "changed") {
      request.changed = (event.at ?? 0) - (event.age ?? 0);
    } else if (event.kind === "reset") {
      [request.owes, this.#excused] = [false, Math.max(this.#excused, now + sub.period)];
    } else if (event.kind === "group") {
      [request.owes, request.floor] = [false, Math.max(request.floor, (event.seq ?? 0) + 1)];
      [request.pause, request.lastPause] = [0, request.pause];
      sub.crossing.crossed(this);
      request.written = request.had = never;
      sub.arrived(this, event);
    } else if (event.kind === "closing") {
      [request.promise, this.answered] = [never, Math.min(this.answered, now)];
    } else if (event.kind === "over") {
      this.#over(event.cause ?? "lost", event.retry ?? 0);
    } else {
      this.#notice(event);
    }
  }

  unsubscribe(): void {
    if (!this.request.asking) return;
    this.request = new Request();
    this.sub.p.act({ kind: "unsubscribe", sub: this.sub.id, conn: this.conn.id });
  }

  close(): void {
    this.unsubscribe();
    [this.conn.legs, this.sub.legs] = [without(this.conn.legs, this), without(this.sub.legs, this)];
  }

  /** Does what is due on this leg, and returns when to step again. */
  step(): Time {
    const [{ sub, conn }, { p }] = [this, this.sub];
    if (!conn.up || (sub.early && conn.answers === 0)) return never;
    if (p.now >= this.request.recheck) {
      sub.search.offAir = false;
      this.unsubscribe();
    }
    const { request } = this;
    if (!request.asking) {
      const at = Math.max(this.#retry, lineFreeAt(sub));
      if (p.now < at) return at;
      [request.asking, request.sent, request.bounded] = [true, p.now, sub.start !== 0];
      sub.asked = p.now;
      p.act({ kind: "subscribe", sub: sub.id, conn: conn.id, seq: sub.start });
      if (this.answered === never) conn.ask();
    }
    if (conn.asked === never) this.answered = Math.min(this.answered, p.now);
    if (p.now >= request.expects) {
      request.expects = never;
      if (!request.owes && !witnessed(p, conn)) conn.ask();
    }
    return Math.min(this.#judgeDelay(), request.expects, request.recheck);
  }

  /** When to ask whether the relay lives, if the budget is tight or a move is slow. */
  checkUp(): Time {
    const [{ budget, period }, { promise }] = [this.sub, this.request];
    const early = promise + period - resumeWithin;
    if (promise === never || (budget - period >= tight && !slowToMove(this)) || this.conn.lastHeard >= early || early >= promise) return never;
    return (needsLead(this) && this.conn.lastHeard < early - lineGap ? early - lineGap : early) + checkUpMargin;
  }

  /** Takes bytes that go ahead for a sign of life. */
  #progress({ bytes = 0, at = 0, age = 0 }: Event): void {
    const { request, conn } = this;
    if (request.bytes === 0) request.began = at;
    request.pause = Math.max(request.pause, age);
    if (bytes === 0) request.expects = never;
    else if (at > request.fed) request.expects = at + share(Math.max(request.pause, request.lastPause, streamsFar(this) ? framePause : usualPause), 3, 2);
    [request.bytes, request.fed, conn.fed] = [bytes, at, Math.max(conn.fed, at)];
    this.sub.p.jam.fed = Math.max(this.sub.p.jam.fed, at);
  }

  #notice(event: Event): void {
    const [{ sub, conn, request }, { now }, { seq = 0 }] = [this, this.sub.p, event];
    const promised = request.promise;
    conn.spoke(promised);
    if (event.full) conn.siteFull = now;
    else if (event.kind === "alive" || event.kind === "vouched") conn.siteFull = longAgo;
    [this.answered, request.spoken, request.promise] = [Math.min(this.answered, now), true, event.promise ?? never];
    if (event.period) [sub.period, sub.periodTold] = [event.period, true];
    if (event.kind === "cut-off") [this.cutOff, this.siteCut] = [Math.min(this.cutOff, now), event.site === true];
    if (event.kind === "stay") this.cutOff = never;
    if (event.kind === "opened" && event.held && request.promise !== never) this.#excused = Math.max(this.#excused, request.promise + lineGap);
    if (event.kind === "vouched" && !request.owes) request.owedSince = now;
    if (event.kind === "vouched") [request.owes, request.vouched, conn.crowded] = [request.owes || seq >= request.floor, sub.p.now, event.spare ?? false];
    if (event.kind === "opened" || event.kind === "vouched") request.streams = event.kind === "opened" && !event.held;
    if (event.kind === "vouched" && seq >= request.floor) request.written = event.at ?? 0;
    if (event.kind === "vouched" && conn.crowd >= leastCrowd && request.promise !== never) this.#excused = Math.max(this.#excused, request.promise + silenceGrace / 2);
    if (event.kind !== "alive") return;
    this.#excuse(event, promised);
    request.sourced = !event.held;
    const outweighed = event.held && sub.legs.some((other) => other.verdict === "unavailable");
    this.proven ||= sub.sparse && !this.verdict && !outweighed;
    if (!this.proven && request.fed === longAgo && seq >= Math.max(sub.next, 1)) request.expects = Math.min(request.expects, now + lineGap);
  }

  /** Takes in a sign of life, which may put a delay upstream. */
  #excuse({ seq = 0, at = 0, age = 0 }: Event, promised: Time): void {
    const [{ sub, request }, had] = [this, at - age];
    if (at - promised > unpunctual && this.conn.crowd < leastCrowd) this.conn.tardy = sub.p.now;
    if (at - promised > unpunctual || request.promise === never) return;
    if (seq < Math.max(sub.next, request.floor)) this.#upstream = Math.max(this.#upstream, request.promise + sendWindow);
    else if (had > sub.usualArrival + noticeablyLate) {
      request.had = Math.min(request.had, had);
      this.#upstream = Math.max(this.#upstream, request.had + sendWindow);
    }
  }

  #over(cause: Verdict | Failure, retry: Time): void {
    const { sub, request } = this;
    if (cause === "full" && retry <= busySite && this.conn.borrowed && sub.legs.length === 1 && !this.conn.legs.some(playing)) {
      this.conn.fail(cause, retry);
      return;
    }
    if (cause !== "unavailable" && cause !== "ended" && cause !== "renumbered" && cause !== "too-long") {
      sub.p.gate.failed(this.conn.relay, cause, retry, request.sent, sub.p.now);
      sub.lost(this, cause);
      return;
    }
    [this.verdict, this.proven, this.answered] = [cause, false, Math.min(this.answered, sub.p.now)];
    const wouldHaveHeardOfCut = request.spoken && this.conn.relay === sub.lastRelay && request.sent < sub.lastBorn + relayGivesUp;
    sub.search.noSource ||= cause === "unavailable" && (!sub.search.urgent || wouldHaveHeardOfCut);
    if (cause === "unavailable" && !this.checked && mayBeCutOff(sub)) {
      [this.checked, this.conn.whole] = [true, false];
      this.conn.ask();
    }
    this.#retry = request.sent + sub.jittered(retryInterval);
    this.unsubscribe();
    sub.told(this, cause);
  }

  /** Decides whether the relay is sitting on a group, and returns when to look again. */
  #judgeDelay(): Time {
    const [{ sub, request }, { p }] = [this, this.sub];
    let limit = never;
    if (request.promise !== never && request.owes && request.bytes > 0) {
      limit = request.owedSince + lineGap;
    } else if (request.promise !== never && this.proven && sub.period !== 0 && !sub.sparse) {
      limit = sub.usualArrival + Math.max(timeToLeave(p) - sub.period, leastOverdue);
      if (request.owes && this.conn.crowd < leastCrowd) limit = Math.min(limit, request.owedSince + leastOverdue);
      limit = Math.max(limit, this.#excused, this.conn.tardy < sub.usualArrival ? this.#upstream : longAgo);
      if (this.conn.crowd >= leastCrowd && !guarded(p, this.conn)) limit = Math.max(limit, leaveBy(this.conn));
    }
    limit = Math.max(limit, this.conn.fed + lineGap, p.awake);
    this.overdue = p.now >= limit;
    sub.search.waitedInVain ||= this.overdue;
    return this.overdue ? never : limit;
  }
}

/** Whether the channel may come back at just one relay. A state track goes by its channel's others too. */
export function mayBeCutOff(sub: Subscription): boolean {
  if (sub.legs.some((leg) => leg.seesNoSource)) return false;
  const explains = (other: Subscription): boolean => other.search.noSource && (other === sub || (sub.state && other.channel === sub.channel && !other.search.cut));
  return sub.search.cut || (sub.search.urgent && !sub.p.subs.some(explains));
}
