// The twin of internal/format/fmp4/stretch.go. Times are in milliseconds.
import type { Frame } from "./event.ts";
import type { Whole } from "./request.ts";

/** How far apart two receivers of one feed can begin a group, and how far behind one can be. */
const [sameMoment, longestRepeat] = [1150, 30_000];

/** The part of a feed that a group holds, on the feed's own clock. */
export interface Stretch {
  /** Tells one publisher's groups from another's. */
  run: number;
  at: number;
  shift: number;
  period: number;
  /** From its first frame to its last. */
  reach: number;
  born: number;
}

/** Returns undefined for a group whose first frame states no run. */
export function stretchOf({ frames, born }: Whole): Stretch | undefined {
  const [first] = frames;
  const box = first && runBox(first.payload);
  if (!box) return undefined;
  const shift = box.byteLength >= 32 ? Number(box.getBigInt64(24)) / 1e6 : 0;
  const reach = frames.reduce((most, frame) => Math.max(most, millis(frame) - millis(first)), 0);
  const period = Number(box.getBigInt64(16)) / 1e6;
  return { run: box.getUint32(4), at: millis(first) - shift, shift, period, reach, born };
}

/** Returns the run that a group's first frame states, if it does. */
export function runOf({ payload }: Frame): number | undefined {
  return runBox(payload)?.getUint32(4);
}

/** Whether a group would show pictures again that another publisher's group has shown, whatever their numbers. */
export function repeats(next: Stretch | undefined, last: Stretch | undefined): boolean {
  if (!next || !last || next.run === last.run) return false;
  const after = next.at - last.at;
  return sameFeed(next, last) && after > -longestRepeat && after < Math.max((last.reach * 3) / 4, 1);
}

/** Whether two groups' times can be compared. Those that are whole periods apart only with their shifts lie on either side of a step. */
function sameFeed(next: Stretch, last: Stretch): boolean {
  const [wander, skew] = [50, 650];
  const [apart, step, later] = [next.at - last.at, next.shift - last.shift, next.born - last.born];
  const whole = (time: number) => Math.abs(time - Math.round(time / last.period) * last.period) <= wander;
  const onTheClock = Math.abs(apart + step - later) <= skew;
  const stepped = whole(apart + step) && !whole(apart) && onTheClock;
  const sameKeys = whole(apart) && !whole(apart + step) && Math.abs(apart - later) < last.period && (Math.abs(apart) <= wander || !onTheClock);
  return step === 0 || sameKeys || (!stepped && Math.abs(apart - later) <= sameMoment);
}

export function millis({ timestamp }: Frame): number {
  return (timestamp.value / timestamp.scale) * 1000;
}

const [skip, hrun] = [0x736b6970, 0x6872756e];

/** Returns the body of the `skip` box that holds a run. */
function runBox(payload: Uint8Array): DataView | undefined {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  for (let at = 0, size; at + 8 <= payload.length && (size = view.getUint32(at)) >= 8 && at + size <= payload.length; at += size) {
    if (view.getUint32(at + 4) === skip && size >= 32 && view.getUint32(at + 8) === hrun) {
      return new DataView(payload.buffer, payload.byteOffset + at + 8, size - 8);
    }
  }
  return undefined;
}
