// The relay's notices, as docs/moq-lite.md defines them.
import * as Moq from "@moq/net";

export const noticePath = ".hitless";
export const noticeTrack = "notices";

export const Kind = { clock: 0, group: 1, open: 2, alive: 3, move: 4, signal: 5, stay: 6, near: 7, silent: 8, behind: 16, bridge: 19, changed: 20, crowd: 21 } as const;

export const Code = {
  unauthorized: 6,
  unavailable: 64,
  renumbered: 65,
  tooLong: 66,
  overloaded: 67,
  cut: 68,
  draining: 70,
  limit: 71,
  cutOff: 72,
  ended: 73,
  spare: 74,
  whole: 76,
} as const;

/** Times are in milliseconds, and `now` is on the relay's clock. */
export interface Notice {
  kind: number;
  now: number;
  path: string;
  track: string;
  next: number;
  sequence: number;
  age: number;
  frames: number;
  code: number;
  text: string;
  /** Of the track's groups; 0 if it is unknown. */
  period: number;
  /** No other copy of this whole group was begun, so a stream with that many frames holds all of it. */
  only: boolean;
  /** The part of `age` that allows for an earlier source which the relay has not seen. */
  doubt: number;
}

const maxRetry = 60_000;

/** The wait that a refusal's reason asks for, in milliseconds, or 0. */
export function retryIn(reason: string): number {
  return Math.min(Number(/; retry in (\d+) ms/.exec(reason)?.[1] ?? 0), maxRetry);
}

/** Throws if the payload is cut short. Bytes after the known fields are for later versions. */
export function parseNotice(payload: Uint8Array): Notice {
  let rest = payload;
  const bytes = (length: number): Uint8Array => {
    if (length > rest.length) throw new Error("truncated notice");
    const taken = rest.subarray(0, length);
    rest = rest.subarray(length);
    return taken;
  };
  const integer = (): number => {
    const [value, after] = Moq.Varint.decode(rest);
    rest = after;
    return value;
  };
  const time = (): number => integer() / 1000;
  const string = (): string => new TextDecoder().decode(bytes(integer()));

  return {
    kind: bytes(1)[0] ?? 0,
    now: time(),
    path: string(),
    track: string(),
    next: time(),
    sequence: integer(),
    age: time(),
    frames: integer(),
    code: integer(),
    text: string(),
    period: time(),
    only: rest.length > 0 && bytes(1)[0] === 1,
    doubt: rest.length > 0 ? time() : 0,
  };
}
