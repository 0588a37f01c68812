import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import type { Whole } from "../src/whole.ts";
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

const [first, second] = [{}, {}]; // sessions

async function delivered(...groups: Whole[]): Promise<number[]> {
  const track = new Track("news", "video", { budget: 30_000 }, () => 0, () => undefined, () => undefined);
  for (const whole of groups) track.deliver(whole, "x", whole === groups[0] ? first : second);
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

/** Adds what a publisher says of the group's start. */
function seamed(whole: Whole, flags: number, sum = 0, before = 0): Whole {
  const box = new Uint8Array(25);
  const view = new DataView(box.buffer);
  view.setUint32(0, box.length);
  box.set(new TextEncoder().encode("skiphsem"), 4);
  view.setUint8(12, flags);
  view.setUint32(17, sum);
  view.setUint32(21, before);
  return { ...whole, frames: whole.frames.map((frame) => ({ ...frame, payload: Buffer.concat([frame.payload, box]) })) };
}

const [ownClock, picture] = [1, 2];

test("a group of an encoder with its own clock must begin a whole skew after the last one ended", async () => {
  const from = (born: number, sequence = 51) => seamed(group(sequence, 2, 2000 * (sequence - 50), born, 100_000), ownClock);
  for (const born of [1200, 2000, 2400]) assert.deepEqual(await delivered(group(50, 1, 100_000, 0), from(born), from(born + 2000, 52)), [50, 52]);
  assert.deepEqual(await delivered(group(50, 1, 100_000, 0), from(2520)), [50, 51]);
});

test("unless its bytes show that one encoder made both, which a still picture does not", async () => {
  const last = seamed(group(50, 1, 100_000, 0), picture, 7, 6);
  const next = (sum: number) => seamed(group(51, 2, 2000, 1700, 100_000), ownClock | picture, sum, 7);
  assert.deepEqual(await delivered(last, next(8)), [50, 51]);
  assert.deepEqual(await delivered(last, next(7)), [50]);
});

test("encoders with one clock and their own keyframes share no picture", async () => {
  const last = seamed(group(50, 1, 100_000, 0), picture);
  assert.deepEqual(await delivered(last, seamed(group(51, 2, 101_880, 1880), picture)), [50]);
  assert.deepEqual(await delivered(last, seamed(group(51, 2, 101_990, 1990), picture)), [50, 51]);
});

test("early frames that may repeat are not shown", () => {
  const shown: number[] = [];
  const track = new Track("news", "video", { budget: 30_000, onEarly: (copy) => shown.push(copy.sequence) }, () => 5000, () => undefined, () => undefined);
  track.deliver(group(50, 1, 100_000, 0), "x", first);
  for (const { sequence, frames, born } of [group(51, 2, 2000, 1500, 100_000), group(52, 2, 4000, 3500, 100_000)].map((whole) => seamed(whole, ownClock))) {
    track.early({ sequence, frames, age: 5000 - born, withdrawn: false }, second);
  }
  track.close();
  assert.deepEqual(shown, [52]);
});
