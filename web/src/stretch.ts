// The twin of internal/format/fmp4/stretch.go. Times are in milliseconds.
import type { Frame } from "./event.ts";

/** How far apart two receivers of one feed can begin a group, and how far behind one can be. */
const [sameMoment, longestRepeat] = [1150, 30_000];
/** How much longer one encoder may take than another. */
export const maxSkew = 500;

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
  seam: Seam | undefined;
}

/** What a publisher says of a group's start. The twin of internal/format/fmp4/seam.go. */
interface Seam {
  /** Its encoder shares no clock with its partner's. */
  ownClock: boolean;
  picture: boolean;
  /** How long after it is decoded the first picture is shown. */
  reorder: number;
  /** Checksums of its first sample, and of that of the group before. */
  sum: number;
  before: number;
  /** The lateness that the group's date leaves out. */
  forgiven: number;
}

/** Returns undefined for a group whose first frame states no run. */
export function stretchOf({ frames, born, doubt = 0 }: { frames: readonly Frame[]; born: number; doubt?: number }): Stretch | undefined {
  const [first] = frames;
  const box = first && tagged(first.payload, hrun, 24);
  if (!box) return undefined;
  const shift = box.byteLength >= 32 ? Number(box.getBigInt64(24)) / 1e6 : 0;
  const reach = frames.reduce((most, frame) => Math.max(most, millis(frame) - millis(first)), 0);
  const period = Number(box.getBigInt64(16)) / 1e6;
  return { run: box.getUint32(4), at: millis(first) - shift, shift, period, reach, born: born + doubt, seam: seamOf(first) };
}

function seamOf({ payload }: Frame): Seam | undefined {
  const box = tagged(payload, hsem, 17);
  if (!box) return undefined;
  const flags = box.getUint8(4);
  const forgiven = box.byteLength >= 21 ? box.getUint32(17) : 0;
  return { ownClock: (flags & 1) !== 0, picture: (flags & 2) !== 0, reorder: box.getInt32(5) / 1000, sum: box.getUint32(9), before: box.getUint32(13), forgiven };
}

/** Returns the run that a group's first frame states, if it does. */
export function runOf({ payload }: Frame): number | undefined {
  return tagged(payload, hrun, 24)?.getUint32(4);
}

/**
 * Whether a group may show pictures again that another publisher's group has shown, whatever their numbers.
 * The clock counts only if the viewer has moved: a relay compares its own sources by it, and has better dates.
 */
export function repeats(next: Stretch | undefined, last: Stretch | undefined, moved: boolean): boolean {
  if (!next || !last || next.run === last.run) return false;
  const later = Math.max((next.seam?.forgiven ?? 0) - (last.seam?.forgiven ?? 0), 0);
  if (moved && onlyClockCompares(next.seam, last.seam) && next.born - later - last.born <= last.reach + maxSkew) return true;
  const after = next.at - last.at;
  const sameBytes = Math.abs(after) < 0.001 && !!next.seam?.sum && next.seam.sum === last.seam?.sum; // though a shift of a whole group may look like a step
  return (sameFeed(next, last) || sameBytes) && after > -longestRepeat && after < Math.max(last.reach - mayOverlap(next, last), 1);
}

/** Whether the encoders share no clock, and the bytes don't show that one made both groups in turn. */
function onlyClockCompares(next: Seam | undefined, last: Seam | undefined): boolean {
  const continues = next && last && next.before === last.sum && next.sum !== next.before && last.sum !== 0;
  return !continues && [next, last].some((seam) => seam?.ownClock);
}

/** By how much two groups of one feed may. */
function mayOverlap(next: Stretch, last: Stretch): number {
  const [most, wander, reordering] = [last.reach / 4, 30, 250];
  if (next.shift !== last.shift) return most;
  return Math.min(most, next.seam?.picture && last.seam?.picture ? wander + Math.max(next.seam.reorder - last.seam.reorder, 0) : reordering);
}

/** Whether two groups' times can be compared. Those that are whole periods apart only with their shifts lie on either side of a step. */
function sameFeed(next: Stretch, last: Stretch): boolean {
  const [wander, skew] = [50, maxSkew + 150];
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

const [skip, hrun, hsem] = [0x736b6970, 0x6872756e, 0x6873656d];

/** Returns the body of the `skip` box that begins with a tag, if it has so many bytes. */
function tagged(payload: Uint8Array, tag: number, least: number): DataView | undefined {
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  for (let at = 0, size; at + 8 <= payload.length && (size = view.getUint32(at)) >= 8 && at + size <= payload.length; at += size) {
    if (view.getUint32(at + 4) === skip && size >= 8 + least && view.getUint32(at + 8) === tag) {
      return new DataView(payload.buffer, payload.byteOffset + at + 8, size - 8);
    }
  }
  return undefined;
}
