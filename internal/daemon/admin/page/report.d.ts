// The parts of /status that the page shows. Go writes an empty list as null.

export interface Report {
  name: string;
  version: string;
  state: string;
  started: string;
  now: string;
  problems: string[] | null;
  viewers: number;
  counters: { skipped: number };
  listed: boolean;
  relays: Relay[] | null;
  links: Link[] | null;
  peers: Peer[] | null;
  channels: Channel[] | null;
  matching: number;
  chosen?: Channel;
  totals: { channels: number; at_risk: number; hls_players: number; sources: Record<string, number>; guessed: number };
  switches: Switch[] | null;
}

export interface Relay {
  name: string;
  site: string;
  state: string;
}

export interface Link {
  a: string;
  b: string;
  cost: number;
}

export interface Peer {
  name: string;
  state: string;
  cost: number;
  rtt_ns: number;
  error: string;
}

export interface Channel {
  name: string;
  viewers: number;
  risks: string[] | null;
  ended?: boolean;
  reasons?: string[];
  take?: { source: string };
  choice?: string;
  routes: Route[] | null;
}

export interface Route {
  source: string;
  cost: number;
  hops: string[] | null;
  state: string;
  health?: string;
  timing?: string;
  preferred?: boolean;
  slate?: boolean;
}

export interface Switch {
  at: string;
  channel: string;
  track: string;
  from: Route;
  to: Route;
  cause: string;
  failed?: string;
  paused?: boolean;
  hit_ns: number;
  viewers: number;
}

/** The answer of /take. */
export interface TakeResult {
  confirmed: number;
  warnings?: string[];
}

export interface Point {
  x: number;
  y: number;
}
