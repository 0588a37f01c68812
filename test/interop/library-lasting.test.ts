// The browser library in Node, on one connection that lasts through many frames and many watches.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { queryObjects } from "node:v8";
import * as Moq from "@moq/net";
import { dial } from "../../web/src/dial.ts";
import { Viewer, type Watch } from "../../web/src/index.ts";
import { type Relay, startRelay, untilRoutes } from "./harness/mesh.ts";
import { hitless, start, until, within } from "./harness/process.ts";

console.debug = console.warn = () => undefined;

async function startChannels(t: TestContext, channels: string[], options: string[]): Promise<Relay> {
  const relay = await startRelay(t, "relay", []);
  for (const channel of channels) {
    start(t, channel, hitless, ["publish", "--relay", `ws://${relay.listen}`, "--synthetic", ...options, channel]);
    await untilRoutes(relay, channel, 1);
  }
  return relay;
}

function startViewer(t: TestContext, relay: Relay): Viewer {
  const viewer = new Viewer({ relays: [`ws://${relay.listen}`] });
  t.after(() => viewer.close());
  return viewer;
}

/** A list that grows with the number of frames in each group. */
function countFrames(watch: Watch): number[] {
  const groups: number[] = [];
  void (async () => {
    for await (const event of watch) if (event.type === "group") groups.push(event.frames.length);
  })();
  return groups;
}

test("nothing is kept for each frame or notice", async (t) => {
  const relay = await startChannels(t, ["one"], ["--group", "50ms", "--fps", "200", "--bitrate", "200000"]);
  const groups = countFrames(startViewer(t, relay).watch("one", "video"));
  const promisesAfter = async (more: number): Promise<[promises: number, groups: number]> => {
    const want = groups.length + more;
    await until(`${more} groups`, () => groups.length >= want);
    return [queryObjects(Promise, { format: "count" }), groups.length];
  };
  const [before, after] = [await promisesAfter(20), await promisesAfter(100)];
  const each = (after[0] - before[0]) / (after[1] - before[1]);
  t.diagnostic(`${each.toFixed(1)} promises for each group of 10 frames`);
  assert.ok(each < 3, `${each} promises for each group`);
});

test("two tracks that are closed, and watched again at once, both play", async (t) => {
  const channels = ["one", "two"];
  const viewer = startViewer(t, await startChannels(t, channels, ["--group", "500ms", "--bitrate", "200000"]));
  for (let round = 0; round < 2; round++) {
    const watches = channels.map((channel) => viewer.watch(channel, "video"));
    const groups = watches.map(countFrames);
    await until("four groups of each", () => groups.every(({ length }) => length >= 4));
    for (const watch of watches) watch.close();
  }
});

/** Returns the address of a line of about 12 Mbit/s to the relay. */
async function startLine(t: TestContext, relay: Relay): Promise<string> {
  const line = createServer((viewer) => {
    const far = connect(Number(relay.listen.split(":")[1]), "127.0.0.1");
    t.after(() => [viewer, far].map((socket) => socket.destroy()));
    viewer.on("error", () => undefined).pipe(far);
    void (async () => {
      for await (const data of far as AsyncIterable<Buffer>) {
        for (let at = 0; at < data.length; at += 8192) {
          viewer.write(data.subarray(at, at + 8192));
          await sleep(5);
        }
      }
    })().catch(() => undefined);
  });
  await once(line.unref().listen(0, "127.0.0.1"), "listening");
  return `127.0.0.1:${(line.address() as AddressInfo).port}`;
}

test("a WebSocket outlasts many groups that are given up half-way", async (t) => {
  const relay = await startChannels(t, ["one"], ["--group", "1s", "--bitrate", "4000000"]);
  const connection = await dial(new URL(`ws://${await startLine(t, relay)}`), t.signal, (reason) => assert.fail(reason), {});
  connection.closed.catch(() => undefined);
  t.after(() => connection.close());
  for (let change = 1; change <= 20; change++) {
    const track = connection.consume(Moq.Path.from("one")).subscribe("video");
    const group = await within(`a group after ${change} changes`, track.recvGroup());
    assert.ok(group);
    for (let frames = 0; frames < 10; frames++) await within("a frame", group.readFrame().catch(() => undefined));
    track.close();
    await sleep(50);
  }
});
