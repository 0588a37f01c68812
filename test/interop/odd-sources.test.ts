// The browser library, with sources that relays and Go viewers take but @moq/net does not.
import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test, type TestContext } from "node:test";
import * as Moq from "@moq/net";
import { knownBug } from "../../web/test/known-bug.ts";
import { startRelay, untilRoutes } from "./harness/mesh.ts";
import { jsonLines, start, until } from "./harness/process.ts";
import type { Line } from "./peers/library.ts";

const channel = "news/one";
const groupMs = 250;
console.debug = console.warn = () => undefined;

/** Returns the library's first event for a source of single frames, whose numbers and timestamps start as given. */
async function firstEvent(t: TestContext, sequence: number, ms: number): Promise<Line | undefined> {
  const relay = await startRelay(t, "relay", []);
  const url = `ws://${relay.listen}/`;
  const broadcast = new Moq.Broadcast.Producer();
  const video = broadcast.createTrack("video");
  const connection = await Moq.Connection.connect(new URL(`${url}?source=a`));
  connection.publish(Moq.Path.from(channel), broadcast);
  const began = performance.now();
  const timer = setInterval(() => {
    // Numbers from 2^53 are all even.
    const group = new Moq.Group.Producer((sequence += 2));
    video.writeGroup(group);
    // Only the constructor refuses a negative value.
    const timestamp = Object.assign(Moq.Time.Timestamp.fromMillis(0), { value: Math.round(ms + performance.now() - began) });
    group.writeFrame({ payload: new Uint8Array(100), timestamp });
    group.close();
  }, groupMs);
  t.after(() => {
    clearInterval(timer);
    connection.close();
  });
  await untilRoutes(relay, channel, 1);
  const lines = jsonLines<Line>(start(t, "viewer", process.execPath, [join(import.meta.dirname, "peers/library.ts"), channel, "video", url]));
  await until("an event", () => lines.length > 0);
  return lines[0];
}

// A mark holds only while the library names the cause.
void describe("the library plays a source", { concurrency: 2 }, () => {
  void test("whose timestamps are negative", async (t) => {
    const event = await firstEvent(t, 0, -10_000_000);
    assert.equal(event?.type, "group", event?.detail);
    assert.ok(Math.abs((event.ms ?? 0) + 10_000_000) < 180_000, `its timestamp is ${event.ms} ms`);
  });

  void test("whose group numbers are over 2^53", knownBug(/numbers groups from 2\^53/, "always", async (t) => {
    const event = await firstEvent(t, 2 ** 53, 0);
    assert.equal(event?.type, "group", event?.detail);
  }));
});
