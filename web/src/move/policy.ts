// Decides which relay a viewer watches from. It is a pure state machine, and the twin of the Go package
// internal/policy/move, nearly file for file. That has the reason for each rule and constant, and the traces that both
// must answer alike, so change the two together.
import { Conn } from "./conn.ts";
import { type Action, type Config, type Event, longAgo, type Neighbour, never, type Purpose, type Time } from "./event.ts";
import { Gate } from "./gate.ts";
import { awaited, Jam, offTheLine } from "./line.ts";
import { followPlans, Plans } from "./plan.ts";
import { Random, Roster, without } from "./roster.ts";
import { awaitsSpare, keepSpare, Spares } from "./spare.ts";
import { Subscription } from "./subscription.ts";
import { silenceGrace } from "./times.ts";

const overslept = 50;
const maxDrowsy = 1500;
const [frozen, recovery] = [1000, 4000];

export class Policy {
  readonly config: Config;
  readonly random: Random;
  readonly roster: Roster;
  now: Time = 0;

  subs: Subscription[] = [];
  conns: Conn[] = [];
  /** Where new subscriptions start; it stays open without any. */
  home: Conn | undefined;
  /** The neighbours of home, or of the last home that named any. */
  near: Neighbour[] = [];
  /** The least that a relay has taken to answer a dial; 0 until one has. */
  handshake: Time = 0;
  readonly gate: Gate;
  readonly jam = new Jam();
  spares = new Spares();
  plans = new Plans();

  /** When the next tick is due. */
  wake: Time = never;
  /** No relay is blamed before then for a delay that may be ours. */
  awake: Time = longAgo;

  #drowsy: Time = 0;
  #actions: Action[] = [];

  constructor(config: Config) {
    this.config = config;
    this.random = new Random(config.seed);
    this.roster = new Roster(config.relays, this.random);
    this.gate = new Gate(this.roster, this.random);
  }

  /** Takes one event, and returns what to do, in order. */
  handle(now: Time, event: Event): Action[] {
    [this.now, this.#actions] = [now, []];
    this.#allowForSleep();
    const sub = this.subs.find(({ id }) => id === event.sub);
    const conn = this.conns.find(({ id }) => id === event.conn);
    if (event.kind === "tick") {
      do this.wake = this.#step();
      while (this.wake <= now);
    } else if (event.kind === "connect") {
      const [relay = ""] = this.roster.take(this.roster.queue, now, (relay) => this.gate.askAt(relay));
      this.home = this.dial(relay, "join");
    } else if (event.kind === "watch") {
      this.subs.push(new Subscription(this, event));
    } else if (event.kind === "quit") {
      this.#quit();
    } else if (event.kind === "unwatch") {
      if (sub) this.awake = Math.max(this.awake, offTheLine(sub));
      sub?.end();
    } else if (event.kind === "dropped") {
      if (sub) sub.deadline = Math.min(sub.deadline, sub.lastDeadline);
    } else if (conn && !event.sub) {
      conn.handle(event);
    } else if (conn) {
      const leg = sub?.legAt(conn);
      if (leg?.request.asking) leg.handle(event);
    }
    return this.#actions;
  }

  /** Whether a request is being left by plan, and the next group is about to come from another relay. */
  succeeded(id: number, conn: number, now: Time): boolean {
    const lag = 500; // of that relay's source, at most
    const sub = this.subs.find((sub) => sub.id === id);
    if (!sub?.legs.find((leg) => leg.conn.id === conn)?.leaving) return false;
    return sub.legs.some((leg) => {
      const { asking, sent } = leg.request;
      return leg.standing === 2 && (asking ? now < Math.max(awaited(leg), sent + leg.conn.roundTrip + lag) : sub.between && leg.conn.answers > 0);
    });
  }

  act(action: Action): void {
    this.#actions.push(action);
  }

  dial(relay: string, purpose: Purpose, name = "", borrow = false): Conn {
    const conn = new Conn(this, ++this.gate.opened, relay, borrow);
    this.conns.push(conn);
    this.act({ kind: "dial", conn: conn.id, relay, purpose, hurry: purpose === "move" && this.gate.dials === 1, repeat: this.gate.repeat(this.now), name, borrow });
    return conn;
  }

  connTo(relay: string): Conn | undefined {
    return this.conns.find((conn) => conn.relay === relay);
  }

  /** As `connTo`, but for a connection that is still being served by a relay that drains. */
  stayingAt(relay: string): Conn | undefined {
    return this.conns.find((conn) => conn.relay === relay && (!conn.draining || conn.expired));
  }

  connected(relay: string): boolean {
    return !!this.connTo(relay);
  }

  /** When a relay may be dialled, which is never while there is a connection to it. */
  dialAt(relay: string): Time {
    return this.connected(relay) ? never : this.gate.dialAt(relay);
  }

  /** Whether no subscription is moving. */
  get settled(): boolean {
    return !this.plans.to && !this.subs.some(({ search }) => search.searching);
  }

  /** Whether a connection has a use without any request. */
  keeps(conn: Conn): boolean {
    return conn === this.home || conn === this.spares.conn || conn === this.plans.to;
  }

  forget(conn: Conn): void {
    this.conns = without(this.conns, conn);
    if (this.home === conn) this.home = undefined;
  }

  #quit(): void {
    for (const sub of this.subs) sub.end();
    for (const conn of this.conns) conn.close("unused");
    [this.spares, this.plans] = [new Spares(), new Plans()];
  }

  /** Gives the sockets time to be read after the page was held up. */
  #allowForSleep(): void {
    const late = this.now - this.wake;
    if (late < overslept) return;
    if (this.wake !== this.awake) this.#drowsy = this.now;
    this.wake = never;
    if (this.now - this.#drowsy < maxDrowsy || late > maxDrowsy) this.awake = this.now + Math.min(2 * late, 2 * silenceGrace);
    if (late > frozen) for (const sub of this.subs) sub.deadline = Math.max(sub.deadline, this.now + recovery);
  }

  #step(): Time {
    for (const conn of this.conns) conn.check();
    let again = followPlans(this);
    for (const sub of this.subs) again = Math.min(again, sub.step());
    again = Math.min(again, keepSpare(this));
    for (const conn of this.conns) {
      // A change of channel in the middle of a move keeps the move's dial.
      if (this.subs.length === 0 && conn !== this.spares.conn && conn.usable && !this.home?.usable) this.home = conn;
      if (conn.legs.length > 0 || (this.keeps(conn) && conn.usable) || awaitsSpare(this, conn)) {
        again = Math.min(again, conn.check());
        continue;
      }
      if (conn.draining) this.roster.failed(conn.relay, conn.dialled, this.now, true);
      conn.close("unused");
      again = this.now;
    }
    return again;
  }
}
