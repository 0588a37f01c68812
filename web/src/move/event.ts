// What goes into the policy and what comes out. internal/policy/move/event.go describes each kind and field.

/** A moment on a monotonic clock, or a length of time, in whole milliseconds. */
export type Time = number;

/** Later than any moment. It is finite so that sums agree with Go's. */
export const never: Time = 2 ** 50;
export const longAgo: Time = -never;

export interface Config {
  relays: string[];
  inOrder?: boolean;
  spare?: "always" | "never";
  seed: number;
}

export type Verdict = "unavailable" | "ended" | "renumbered" | "too-long";
export type Failure = "lost" | "gone" | "full" | "limit" | "rejected" | "silent" | "unused";
export type Doubt = "silent" | "cut-off" | "overdue" | "unavailable" | "draining";
export type Signal = Verdict | "rejected";
export type Purpose = "join" | "rejoin" | "move" | "spare";

export interface Neighbour {
  relay: string;
  public?: boolean;
  room?: boolean;
  spare?: boolean;
  borrow?: boolean;
}

export type NoticeKind = "alive" | "opened" | "vouched" | "cut-off" | "stay";

export interface Event {
  kind:
    | ("tick" | "connect" | "watch" | "unwatch" | "dropped" | "quit")
    | ("up" | "down" | "heard" | "clock" | "crowd" | "draining" | "referral" | "alarm")
    | (NoticeKind | "behind" | "changed" | "bytes" | "reset" | "group" | "closing" | "over");
  sub?: number;
  conn?: number;
  channel?: string;
  budget?: Time;
  seq?: number;
  at?: Time;
  age?: Time;
  promise?: Time;
  period?: Time;
  bytes?: number;
  viewers?: number;
  cause?: Verdict | Failure;
  retry?: Time;
  name?: string;
  near?: Neighbour[];
  shed?: boolean;
  park?: boolean;
  held?: boolean;
  early?: boolean;
  sparse?: boolean;
  loose?: boolean;
  whole?: boolean;
  spare?: boolean;
  full?: boolean;
  /** The relay's neighbours are cut off too. */
  site?: boolean;
  state?: boolean;
  event?: boolean;
  outdated?: boolean;
  rival?: boolean;
  slate?: boolean;
  same?: boolean;
}

export type Action =
  | { kind: "dial"; conn: number; relay: string; purpose: Purpose; hurry: boolean; repeat: Time; name: string; borrow: boolean }
  | { kind: "close"; conn: number; cause: Verdict | Failure; news: boolean; optional: boolean }
  | { kind: "ask"; conn: number; parked: boolean; name?: string }
  | { kind: "subscribe"; sub: number; conn: number; seq: number }
  | { kind: "unsubscribe" | "settle"; sub: number; conn: number }
  | { kind: "deliver"; sub: number; seq: number }
  | { kind: "signal"; sub: number; cause: Signal }
  | { kind: "doubt"; sub: number; conn: number; cause: Doubt };
