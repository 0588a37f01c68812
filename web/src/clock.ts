/** Reads a monotonic clock, in milliseconds. */
export interface Clock {
  (): number;
  /** What it read when it last jumped. */
  jumped?: number;
}

/**
 * A monotonic clock that also counts the time a device sleeps, which `performance.now()` omits on most
 * systems. Without it, groups that waited in a socket overnight would look fresh. A wall clock that is
 * stepped forward looks like sleep, so a group that then seems stale waits until the relay has been asked again.
 */
export function wakefulClock(): Clock {
  let skew = Date.now() - performance.now();
  let slept = 0;
  const clock: Clock = () => {
    const awake = performance.now();
    const jump = Date.now() - awake - skew;
    skew += jump;
    if (jump > 250) clock.jumped = awake + (slept += jump);
    return awake + slept;
  };
  return clock;
}

/** The most that two monotonic clocks are taken to drift apart: one part in this many. */
const drift = 2000;
/** The uncertainty above which a relay is soon asked again. */
const doubt = 100;

/** Maps a relay's clock onto ours, by bounds on our clock less the relay's. */
export class RelayClock {
  #lower = -Infinity;
  #upper = Infinity;
  #heardAt = 0;

  /** Whether a busy relay or a full socket delayed the answers. A long path would too. */
  get loose(): boolean {
    return this.#upper - this.#lower > doubt;
  }

  /** How much of an age is only caution, given the relay's part of that. A little is kept, since such a date may as well be too late. */
  overstated(relays: number): number {
    return Math.max(relays + this.#upper - this.#lower - doubt, 0);
  }

  /** The relay wrote `relayTime` in answer to a question that we sent at `askedAt`. */
  answered(askedAt: number, relayTime: number): void {
    this.#lower = Math.max(this.#lower, askedAt - relayTime);
    // Our clock jumps when the device wakes, or seems to.
    if (this.#upper < this.#lower) this.#upper = Infinity;
  }

  /** We read `relayTime` at `readAt`. This also corrects a lower bound that drift has made too high. */
  heard(readAt: number, relayTime: number): void {
    this.#upper = Math.min(this.#upper + (readAt - this.#heardAt) / drift, readAt - relayTime);
    [this.#lower, this.#heardAt] = [Math.min(this.#lower, readAt - relayTime), readAt];
  }

  /** For ages, which then err towards older. */
  earliest(relayTime: number): number {
    return relayTime + this.#lower;
  }

  /** For promises, which then err towards patience. */
  latest(relayTime: number): number {
    return relayTime + this.#upper;
  }
}
