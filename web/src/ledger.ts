import { type Cue, cueOf, sameCue } from "./cues.ts";
import type { Whole } from "./whole.ts";

// This is a library's part of package event in Go, which gives the reasons. Two relays may number one event
// differently, and their sources may word it differently, so it is known by its time and content.

const [instant, skew, echo, lasts] = [150, 650, 4000, 30_000];
const [maxCompared, maxHeard, fewHeard] = [4096, 1024, 16];
/** What two copies have in common. The greater is the better evidence that they are one event. */
const [withinSkew, sameNumber, sameStamp, sameInstant, sameWords, unknown] = [1, 2, 4, 8, 16, 255];

/** One sender's copy of an event. */
export interface Copy {
  sender: unknown;
  source: string;
  sequence: number;
  born: number;
  stamp: number;
  words: string;
  cue: Cue | undefined;
  given: boolean;
  /** Another sender's copy, which has been given. */
  twin: Fit | undefined;
}

interface Fit {
  old: Copy;
  like: number;
  apart: number;
}

const beats = (a: Fit, b: Fit | undefined): boolean => !b || a.like > b.like || (a.like === b.like && a.apart < b.apart);

/** Timestamps say, if the births show them to be of one clock. */
function after(e: Copy, other: Copy): number {
  const [by, stamped] = [e.born - other.born, e.stamp - other.stamp];
  return e.stamp !== 0 && Math.abs(stamped - by) <= skew ? stamped : by;
}

function fit(e: Copy, old: Copy): Fit {
  const apart = Math.abs(after(e, old));
  const holds = [apart <= skew, e.sequence === old.sequence, e.stamp !== 0 && Math.abs(e.stamp - old.stamp) < 1, apart <= instant, e.words === old.words];
  return { old, apart, like: holds.reduce((like, does, i) => like | (Number(does) << i), 0) };
}

function isSentAgain(e: Copy, { old, like }: Fit): boolean {
  const has = (some: number): boolean => (like & some) !== 0;
  return (has(sameWords) && (has(sameStamp | withinSkew) || (has(sameNumber) && e.stamp === old.stamp))) || (has(withinSkew) && has(sameNumber));
}

function isPartners(e: Copy, { old, like, apart }: Fit, usual: number): boolean {
  const [known, numbered] = [usual !== unknown, (like & usual & sameNumber) !== 0];
  if (like & sameWords) return like !== sameWords || apart <= echo;
  if (like & sameStamp) return true;
  if (!(like & withinSkew)) return numbered && !(known && usual & withinSkew);
  const stampsDeny = known && usual & sameStamp && !(like & sameInstant) && after(e, old) === e.stamp - old.stamp;
  return (numbered && !stampsDeny) || !known || !(usual & (sameWords | sameStamp));
}

/** Pairs each sender's copies, one to one, with those that the application has been given. */
export class Ledger {
  readonly #begun: number;
  readonly #cues: boolean;
  #heard: Copy[] = [];
  #last: Copy | undefined;
  #forgotten = -Infinity;

  /** What is older than `begun` is not given after a later event. */
  constructor(begun: number, cues: boolean) {
    [this.#begun, this.#cues] = [begun, cues];
  }

  /** Takes a group from a sender, which sends each event once. Returns its copy if the application lacks it. */
  hear(sender: unknown, { sequence, source, born, frames: [first] }: Whole): Copy | undefined {
    if (born <= this.#forgotten) return undefined;
    const [stamp, words] = [first?.timestamp.asMillis() ?? 0, first?.payload.subarray(0, maxCompared).join() ?? ""];
    const e: Copy = { sender, source, sequence, born, stamp, words, cue: this.#cues ? cueOf(first) : undefined, given: false, twin: undefined };
    this.#heard.push(e);
    this.#pair(e, this.#heard);
    for (let old; (old = this.#heard[0]) && this.#heard.length > (born - old.born > 2 * lasts ? fewHeard : maxHeard); this.#heard.shift()) {
      this.#forgotten = Math.max(this.#forgotten, old.born);
    }
    const last = this.#last;
    const passed = last && born < this.#begun && (sender === last.sender ? sequence <= last.sequence : after(e, last) <= instant);
    return e.twin || passed ? undefined : e;
  }

  /** Earlier copies of its sender's, which were too old, count as given too. */
  give(e: Copy): void {
    for (const old of this.#heard) if (!old.given && !old.twin && !old.cue && old.sender === e.sender && old.sequence < e.sequence) this.#give(old);
    this.#give(e);
  }

  #give(e: Copy): void {
    [e.given, this.#last] = [true, e];
    for (const other of this.#heard) if (!other.given) this.#pair(other, [e]);
  }

  #pair(e: Copy, among: Copy[]): void {
    let displaced: Copy | undefined;
    for (const old of among.toReversed()) {
      const its = old.given ? this.#match(e, old) : undefined;
      if (!its || !beats(its, e.twin)) continue;
      const rival = e.cue ? undefined : this.#heard.find((other) => other.twin?.old === old && other.sender === e.sender);
      if (beats(its, rival?.twin)) [e.twin, displaced] = [its, rival];
    }
    if (!displaced) return;
    displaced.twin = undefined;
    this.#pair(displaced, this.#heard);
  }

  #match(e: Copy, old: Copy): Fit | undefined {
    if (e.sender === old.sender || !e.cue !== !old.cue) return undefined;
    const [its, own] = [fit(e, old), e.source === old.source];
    let same: boolean;
    if (its.apart > lasts) same = own && isSentAgain(e, its) && old === this.#heard.findLast(({ given, source }) => given && source === e.source);
    else if (e.cue && old.cue) same = sameCue(e.cue, old.cue) || (e.words === old.words && its.apart <= skew);
    else same = own ? isSentAgain(e, its) : isPartners(e, its, this.#usual(e.sender, old.sender)) && !this.#hadAnother(e, old);
    return same ? its : undefined;
  }

  /** Whether a source has said something else in an event's place, on an earlier connection. */
  #hadAnother(e: Copy, old: Copy): boolean {
    return e.words !== old.words && this.#heard.some((its) => its.twin?.old === old && its.source === e.source && its.sender !== e.sender && its.words !== e.words);
  }

  /** What all of two senders' latest twins have in common. */
  #usual(...senders: unknown[]): number {
    const between = this.#heard.slice(-fewHeard).filter(({ sender, twin }) => twin && senders.includes(sender) && senders.includes(twin.old.sender));
    return between.reduce((usual, { twin }) => usual & (twin?.like ?? unknown), unknown);
  }
}
