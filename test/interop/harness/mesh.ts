// A mesh of relay processes, driven only through the documented interface.
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { artifact, hitless, type Process, start, until, within } from "./process.ts";

export interface Relay {
  process: Process;
  /** HOST:PORT for sources, viewers and peers. */
  listen: string;
  admin: string;
  /** Kills the process, and starts another in its place. */
  restart(): Promise<void>;
}

export interface Route {
  source: string;
  hops: string[];
  health: string;
  timing: string;
}

/** Each relay, with the peers that it dials and their costs. Both edges are two hops from both ingresses. */
const topology = {
  ingressA: {},
  ingressB: {},
  transitA: { ingressA: 1, ingressB: 3 },
  transitB: { ingressB: 1, ingressA: 3 },
  edge: { transitA: 1, transitB: 1 },
  edge2: { transitA: 1, transitB: 1 },
};

export type Mesh = Record<keyof typeof topology, Relay>;

/** Settings by which a relay refuses a track with no clock, as one in a secured mesh does. */
export const declaredTiming = ["--timing", "declared"];

/** Settings for such a mesh whose line-up marks tracks of its sources a and b as a bridge. */
export function withBridge(t: TestContext, tracks: string[]): string[] {
  const relays = Object.fromEntries(Object.keys(topology).map((name) => [name, {}]));
  const channels = [{ match: "news/*", sources: { a: ["ingressA"], b: ["ingressB"] }, bridge: tracks }];
  writeFileSync(artifact(t, "mesh.yaml"), `${JSON.stringify({ relays, channels })}\n...\n`);
  return ["--config", artifact(t, "mesh.yaml")];
}

/** Starts six relays, and waits until all are ready. `reach` gives the address at which a relay dials a peer. */
export async function startMesh(t: TestContext, settings: string[] = [], reach = (address: string) => Promise.resolve(address)): Promise<Mesh> {
  const relays = new Map<string, Relay>();
  for (const [name, peers] of Object.entries(topology)) {
    const links = await Promise.all(Object.entries<number>(peers).map(async ([peer, cost]) => `${await reach(relays.get(peer)?.listen ?? "")}?cost=${cost}`));
    relays.set(name, await startRelay(t, name, links, settings));
  }
  return Object.fromEntries(relays) as Mesh;
}

/** In a setting, {port} stands for the one that it listens on. */
export async function startRelay(t: TestContext, name: string, peers: string[], settings: string[] = []): Promise<Relay> {
  const listen = await freeAddress();
  return launchRelay(t, name, listen, ["--dev", ...settings.map((s) => s.replace("{port}", listen.split(":")[1] ?? "")), ...peers.flatMap((p) => ["--peer", p])]);
}

/** Starts a relay, and waits until it is ready. */
export async function launchRelay(t: TestContext, name: string, listen: string, settings: string[]): Promise<Relay> {
  const admin = await freeAddress();
  const launch = (log: string): Process => start(t, log, hitless, ["relay", "--name", name, "--listen", listen, "--admin", admin, ...settings]);
  const relay: Relay = {
    listen,
    admin,
    process: launch(name),
    async restart() {
      if (relay.process.kill("SIGKILL")) await once(relay.process, "exit");
      relay.process = launch(`${name}-restarted`);
    },
  };
  await until(`${name} to be ready`, () => fetch(`http://${admin}/readyz`).then((r) => r.ok, () => false));
  return relay;
}

/**
 * Ports come from below the ephemeral range, where no outgoing connection takes one, and above those that browsers block.
 * Holding a second port claims one against the other tests, which would find it free until its relay has started.
 */
export async function freeAddress(): Promise<string> {
  const port = randomInt(7000, 10_000);
  const claim = createSocket("udp4").bind(port + 55_000, "127.0.0.1").unref();
  if (!(await once(claim, "listening").catch(() => false))) return freeAddress();
  const server = createServer().listen(port, "127.0.0.1");
  if (!(await once(server, "listening").catch(() => false))) return freeAddress();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** A channel's routes at a relay, best first. */
export async function routes(relay: Relay, channel: string): Promise<Route[]> {
  const response = await within("routes", fetch(`http://${relay.admin}/routes?channel=${channel}`));
  return (await within("routes", response.json())) as Route[];
}

/** Waits until a relay lists that many routes for the channel. */
export function untilRoutes(relay: Relay, channel: string, count: number): Promise<void> {
  return until(`${count} routes`, async () => (await routes(relay, channel)).length === count);
}

/** Waits until a main source and its standby have both brought whole groups. A viewer that joins sooner gets whichever finishes one first. */
export function untilBothWork(relay: Relay, channel: string): Promise<void> {
  return until("both sources to work", async () => (await routes(relay, channel)).filter(({ health }) => health === "working").length === 2);
}

/** Waits until they have brought a playlist's worth of six. An HLS player that joins sooner often starts on the standby. */
export async function untilBothFillAPlaylist(relay: Relay, channel: string, groupMs: number): Promise<void> {
  await untilBothWork(relay, channel);
  await sleep(5 * groupMs);
}
