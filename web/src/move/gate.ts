import { type Failure, longAgo, type Time, type Verdict } from "./event.ts";
import { doubled, maxBackoff, type Random, type Roster, share } from "./roster.ts";
import { urgentPatience } from "./times.ts";

export const firstSpacing = 40;
export const [leastCrowd, largestCrowd] = [500, 30_000];
const [unknownCrowd, refusedCrowd, refusalMemory] = [4000, 20_000, 30_000];
const renewal = 10_000;
export const busySite = 2000;
const leastRepeat = 2000;

/** Decides when a viewer may next ask something of a relay: a dial, a subscription or an idle question. */
export class Gate {
  /** The viewers of the last relay that brought a group, or else of the last that answered. */
  crowd: Time = unknownCrowd;
  /** When a media track last had a group. */
  played: Time = longAgo;
  /** Connections, ever. */
  opened = 0;
  /** Since the renewal. */
  dials = 0;
  /** Relays that have restarted, and may be dialled early, once each. */
  readonly restarted = new Set<string>();
  /** Relays that have failed without refusing. */
  readonly absent = new Set<string>();

  readonly #roster: Roster;
  readonly #random: Random;
  #nextDial: Time = 0;
  /** The last relay that said when to come back, which may be dialled early too. */
  invited = "";
  #refusals = 0;
  #refused: Time = longAgo;
  /** The crowd that the last refusal implies. */
  #turnedAway: Time = 0;

  constructor(roster: Roster, random: Random) {
    [this.#roster, this.#random] = [roster, random];
  }

  get newcomer(): boolean {
    return this.played === longAgo;
  }

  get inCrowd(): boolean {
    return this.crowd >= leastCrowd;
  }

  /** Whether a relay has lately refused the viewer. */
  full(now: Time): boolean {
    return now - this.#refused < refusalMemory;
  }

  /** Until when a crowd should leave the site of the relay that has invited it alone. */
  get siteFullUntil(): Time {
    return this.invited === "" || this.#turnedAway <= busySite ? longAgo : this.askAt(this.invited);
  }

  /** When a relay may be asked something on an open connection. */
  askAt(relay: string): Time {
    return this.#roster.restsUntil(relay);
  }

  dialAt(relay: string): Time {
    return Math.max(this.askAt(relay), relay === this.invited || this.restarted.has(relay) ? longAgo : this.#nextDial);
  }

  /** Counts a dial, unless it is one that may come early, and returns whether it did. After the first, the next may go at `leaveBy`. */
  dial(relay: string, now: Time, leaveBy: Time): boolean {
    this.restarted.delete(relay);
    if (relay === this.invited) this.invited = "";
    if (now < this.#nextDial) return false;
    this.#nextDial = now + this.#wait(this.dials, this.#longestWait(now));
    if (this.dials++ === 0) this.#nextDial = Math.min(this.#nextDial, Math.max(leaveBy, now + urgentPatience));
    return true;
  }

  /** How often a dial that has no answer may send its first packet afresh. A browser has no say in that. */
  repeat(now: Time): Time {
    return Math.max(share(this.#longestWait(now), 1, 2), leastRepeat);
  }

  /** Takes back a dial to a port where nothing listens. */
  refund(now: Time): void {
    [this.dials, this.#nextDial] = [Math.max(this.dials - 1, 0), now];
  }

  /** Rests a relay whose connection or request, begun at `since`, has failed. `retry` is the wait that it asked for, or 0. */
  failed(relay: string, cause: Verdict | Failure, retry: Time, since: Time, now: Time): void {
    this.#roster.failed(relay, since, now, cause === "rejected" || cause === "limit");
    this.absent.delete(relay);
    if (cause !== "full") {
      this.absent.add(relay);
      // A crowd knocks at its dead relays about once a second in all, so that it is spread out when they return together.
      const half = share(Math.min(this.absent.size, 3) * maxBackoff, 1, 2);
      if (cause === "gone" && this.inCrowd && !this.newcomer && this.absent.size > 1) this.#roster.rest(relay, now + half + this.#random.below(half));
      return;
    }
    [this.#refused, this.#turnedAway] = [now, retry || refusedCrowd];
    if (retry === 0) retry = this.#wait(this.#refusals, Math.max(this.#longestWait(now), this.#roster.queue.length * maxBackoff));
    else [retry, this.invited] = [retry + this.#random.below(share(retry, 1, 10) + 1), relay];
    if (this.invited === relay && this.#turnedAway > busySite) {
      // A mover may then try any relay of that site. A newcomer can't tell which those are, so it tries one more.
      if (!this.newcomer) this.#nextDial = Math.min(this.#nextDial, now + retry);
      else if (this.#refusals > 0 || this.opened > 1) this.#nextDial = Math.max(this.#nextDial, now + share(retry, 1, 2));
    }
    this.#refusals++;
    this.#roster.rest(relay, now + retry);
  }

  /** Takes a group. Failures are forgotten if the viewer has all that it wants, or has just stopped being a newcomer. */
  served(now: Time, crowd: Time, media: boolean, content: boolean): void {
    this.crowd = crowd;
    this.restarted.clear();
    if (now - this.#nextDial >= renewal) this.dials = 0;
    if (content || (media && this.newcomer)) {
      if (this.newcomer && this.#refusals > 0) [this.dials, this.#nextDial] = [0, now];
      [this.#refusals, this.#refused, this.invited] = [0, longAgo, ""];
      this.absent.clear();
      this.#roster.backoff.clear();
    }
    if (media) this.played = now;
  }

  #longestWait(now: Time): Time {
    return this.newcomer && this.full(now) ? Math.max(this.crowd, this.#turnedAway) : this.crowd;
  }

  #wait(tries: number, longest: Time): Time {
    const wait = doubled(share(longest, 1, firstSpacing), tries, longest);
    return share(wait, 3, 4) + this.#random.below(share(wait, 1, 2) + 1);
  }
}
