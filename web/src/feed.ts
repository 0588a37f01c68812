// The boundary between a watch, which decides, and the sessions that do its I/O.
import type { Frame } from "./event.ts";

export interface Request {
  channel: string;
  track: string;
  /** Milliseconds. */
  budget: number;
  /** The first group wanted; the newest whole one if undefined. */
  start: number | undefined;
}

/** A group that the relay has vouched for, and all of whose frames are here. */
export interface Whole {
  sequence: number;
  frames: Frame[];
  source: string;
  /** When its first frame was made, on our clock. */
  born: number;
}

/** The relay lives, although no group has come. Times are on our clock. */
export interface SignOfLife {
  /** Its newest whole group, and since when it has had that. */
  newest: number;
  since: number;
  /** How long after its promise it wrote this. */
  late: number;
  /** When it will speak again. */
  promised: number;
}

export interface Listener {
  group: (group: Whole) => void;
  alive: (sign: SignOfLife) => void;
  /** The relay gave up a group that it had begun. */
  reset: () => void;
  /** The last call. `code` is the relay's, if it gave one. */
  over: (code: number | undefined, detail: string) => void;
}

/** A subscription to one track at one relay. */
export interface Feed {
  /** Whether the relay is silent, has not found the track, or has asked its viewers to move. */
  readonly troubled: boolean;
  /** Whether the relay has spoken since the feed was opened. */
  readonly answered: boolean;
  /** When the connection last brought a frame, of any track. */
  readonly frameAt: number;
  /** No call reaches the listener afterwards. */
  close(): void;
}

/** Subscribes at a relay. It never calls the listener before it returns. */
export type OpenFeed = (relay: URL, request: Request, listener: Listener) => Feed;
