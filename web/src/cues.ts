import type { Frame } from "./event.ts";

// This is scte35.Identity in Go. Two relays may give one cue different numbers, so it is known by what it says.

export const cueTrack = "scte35";
const [repeatWindow, sameSplice, sameSection] = [10_000, 100, 4000];

export interface Cue {
  says: string;
  timed: boolean;
  section: string;
  /** Of its splice, in milliseconds. */
  at: number;
}

/** Returns undefined for a frame that is no section of SCTE-35, or an encrypted one. */
export function cueOf(frame: Frame | undefined): Cue | undefined {
  const [commandAt, crcSize, timeSize, spliceInsert, timeSignal, top, immediate] = [13, 4, 5, 5, 6, 0x80, 0x10];
  if (!frame || frame.payload.length <= commandAt + crcSize || frame.payload[0] !== 0xfc || (frame.payload[4] ?? 0) & top) return undefined;
  const [says, at, section] = [frame.payload.subarray(commandAt, -crcSize), frame.timestamp.asMillis(), frame.payload.join()];
  const [command, time = 0, , , , cancel = 0, flags] = says;
  if (command === timeSignal && says.length > timeSize && time & top) return { says: [command, ...says.subarray(1 + timeSize)].join(), timed: true, at, section };
  if (command !== spliceInsert || flags === undefined || cancel & top) return { says: says.join(), timed: false, at, section };
  return { says: [...says.subarray(0, 5), flags & top].join(), timed: !(flags & immediate), at, section };
}

/** Whether two sections are one cue. */
export function sameCue(a: Cue, b: Cue): boolean {
  const apart = Math.abs(a.at - b.at);
  if (a.section === b.section && apart < sameSection) return true;
  return a.says === b.says && a.timed === b.timed && (a.timed ? apart <= sameSplice : apart < repeatWindow);
}
