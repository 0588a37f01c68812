// Distance and narrow lines, on loopback.
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { freeAddress } from "./mesh.ts";

const portOf = (address: string): number => Number(address.split(":")[1]);

/** Returns an address whose TCP leads to another, with that round trip. It delays bytes and closes, but no sender's window sees it. */
export async function startDelay(t: TestContext, target: string, roundTripMs: number): Promise<string> {
  const pass = (from: Socket, to: Socket): void => {
    from.setNoDelay().on("error", () => undefined).on("close", () => setTimeout(() => to.destroy(), roundTripMs / 2));
    from.on("data", (chunk) => setTimeout(() => to.write(chunk), roundTripMs / 2));
  };
  const server = createServer((near) => {
    const far = connect(portOf(target), "127.0.0.1");
    pass(near, far);
    pass(far, near);
  });
  const address = await freeAddress();
  await once(server.listen({ port: portOf(address), host: "127.0.0.1", signal: t.signal }), "listening");
  return address;
}

/** A viewer's line, which all its relays share. Its rate may be changed at any time. */
export interface Line {
  bitsASecond: number;
  roundTripMs: number;
}

interface Packet {
  at: number;
  send: () => void;
}

const queueMs = 100;

/** Returns addresses that lead to relays over one line, for WebTransport. */
export function startLine(t: TestContext, line: Line, relays: string[]): Promise<string[]> {
  const socket = () => createSocket({ type: "udp4", recvBufferSize: 1 << 22, signal: t.signal });
  const [up, down] = [[] as Packet[], [] as Packet[]];
  const timer = setInterval(() => {
    if (t.signal.aborted) clearInterval(timer);
    else for (const queue of [up, down]) while (queue[0] && queue[0].at <= performance.now()) queue.shift()?.send();
  }, 1);
  let free = 0;
  return Promise.all(relays.map(async (relay) => {
    const [address, near, fars] = [await startDelay(t, relay, line.roundTripMs), socket(), new Map<number, ReturnType<typeof socket>>()];
    near.bind(portOf(address), "127.0.0.1").on("message", (packet, { port }) => {
      const far = fars.get(port) ?? socket().on("message", (reply) => {
        if (free - performance.now() > queueMs) return;
        free = Math.max(free, performance.now()) + (8000 * (reply.length + 28)) / line.bitsASecond;
        down.push({ at: free + line.roundTripMs / 2, send: () => near.send(reply, port, "127.0.0.1") });
      });
      fars.set(port, far);
      up.push({ at: performance.now() + line.roundTripMs / 2, send: () => far.send(packet, portOf(relay), "127.0.0.1") });
    });
    return address;
  }));
}
