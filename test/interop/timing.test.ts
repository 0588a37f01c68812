// A script on @moq/net, which has no catalog, at a relay that refuses a track with no clock.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test, type TestContext } from "node:test";
import * as Moq from "@moq/net";
import { declaredTiming, startRelay, untilRoutes } from "./harness/mesh.ts";
import { artifact, jsonLines, start, until } from "./harness/process.ts";
import type { Line } from "./peers/library.ts";

const channel = "news/one";
const groupMs = 250;

/** Publishes single pictures, and watches them. Everything that the publisher's library prints goes to `told`. */
async function publish(t: TestContext, settings: string[], query: string, sequence = 1000, step = 1) {
  const told: string[] = [];
  console.debug = console.warn = console.error = (...words: unknown[]) => told.push(words.map(String).join(" "));
  const relay = await startRelay(t, "relay", [], settings);
  const url = `ws://${relay.listen}/`;
  const broadcast = new Moq.Broadcast.Producer();
  const video = broadcast.createTrack("video");
  const connection = await Moq.Connection.connect(new URL(`${url}?source=a${query}`));
  connection.closed.then((how) => told.push(JSON.stringify([how])), (error: unknown) => told.push(String(error)));
  connection.publish(Moq.Path.from(channel), broadcast);
  const began = performance.now();
  const timer = setInterval(() => {
    const group = new Moq.Group.Producer((sequence += step));
    video.writeGroup(group);
    group.writeFrame({ payload: new Uint8Array(100), timestamp: Moq.Time.Timestamp.fromMillis(Math.round(performance.now() - began)) });
    group.close();
  }, groupMs);
  t.after(() => {
    clearInterval(timer);
    connection.close();
  });
  await untilRoutes(relay, channel, 1);
  const lines = jsonLines<Line>(start(t, "viewer", process.execPath, [join(import.meta.dirname, "peers/library.ts"), channel, "video", url]));
  return { told, groups: () => lines.filter((line) => line.type === "group").length, log: () => readFileSync(artifact(t, "relay.log"), "utf8") };
}

void describe("a stock source", () => {
  void test("with no clock is refused, and is told the cure", async (t) => {
    const { told, groups, log } = await publish(t, declaredTiming, "");
    const cure = /has no clock: add period=.*timestamps=media.*timing: guess/;
    await until("the reason", () => told.some((text) => cure.test(text)) && cure.test(log()));
    assert.equal(groups(), 0);
  });

  void test("with numbers from 2^53 is refused", async (t) => {
    const { told } = await publish(t, declaredTiming, "&timestamps=media", 2 ** 53, 2);
    await until("the reason", () => told.some((text) => text.includes("subtract a constant")));
  });

  void test("with no clock is served under --dev, with a warning", async (t) => {
    const { groups, log } = await publish(t, [], "");
    await until("groups and a warning", () => groups() > 4 && /WARN.*a secured mesh would refuse/.test(log()));
  });

  for (const query of ["period=250ms", "timestamps=media", "events=video"]) {
    void test(`is served with ${query}`, async (t) => {
      const { groups, log } = await publish(t, declaredTiming, `&${query}`);
      await until("groups for longer than a refusal takes", () => groups() > 16);
      assert.doesNotMatch(log(), /no clock/);
    });
  }
});
