import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import type { Whole } from "../src/request.ts";
import { Track } from "../src/watch.ts";

/** A group of 2 s from a publisher, which began at a time on its feed's clock and is born at another on ours. */
function group(sequence: number, run: number, at: number, born: number, shift = 0): Whole {
  const payload = new Uint8Array(48);
  const view = new DataView(payload.buffer);
  view.setUint32(0, 8);
  payload.set(new TextEncoder().encode("mdat"), 4);
  view.setUint32(8, 40);
  payload.set(new TextEncoder().encode("skiphrun"), 12);
  view.setUint32(20, run);
  view.setBigInt64(32, 2_000_000_000n);
  view.setBigInt64(40, BigInt(shift) * 1_000_000n);
  const frames = [0, 1960].map((offset) => ({ payload, timestamp: new Moq.Time.Timestamp((at + shift + offset) * 90, Moq.Time.Timescale(90_000)) }));
  return { sequence, frames, source: "main", born };
}

async function delivered(...groups: Whole[]): Promise<number[]> {
  const track = new Track("news", "video", { budget: 30_000 }, () => 0, () => undefined, () => undefined);
  for (const whole of groups) track.deliver(whole, "x");
  track.close();
  const numbers = [];
  for await (const event of track) if (event.type === "group") numbers.push(event.sequence);
  return numbers;
}

test("no picture comes twice from a receiver that gives it a higher number", async () => {
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), group(51, 2, 100_000, 300), group(52, 2, 102_000, 2300)), [50, 52]);
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), group(53, 2, 100_000, 300, 6000), group(54, 2, 102_000, 2300, 6000)), [50, 54]);
});

test("a step back in the feed's times is no repeat", async () => {
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), group(51, 2, 82_000, 2000, 20_000)), [50, 51]);
});

test("nor is a step back of a second, when the next group comes from the other receiver", async () => {
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), group(51, 2, 101_000, 2000, 1000)), [50, 51]);
});

test("the same pictures are known by their keyframes, though their dates differ as their shifts do", async () => {
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), group(51, 2, 100_000, 1500, 1500), group(52, 2, 102_000, 3500, 1500)), [50, 52]);
});
