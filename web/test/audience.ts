// What is checked of the pictures and the sound that a theatre has played.
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { Theatre } from "./theatre.ts";

type Record = Theatre["shown"];
export const modes = [["whole groups", false], ["early frames", true]] as const;
export const steps = (values: number[]): number[] => values.slice(1).map((value, i) => value - (values[i] ?? NaN));
export const largest = (values: number[]): number => values.reduce((a, b) => Math.max(a, b), -Infinity);
export const since = (record: Record, from: number): Record => record.filter(({ at }) => at >= from);
export const longestGap = (record: Record): number => largest(steps(record.map(({ at }) => at)));
export const longestSkip = (record: Record): number => largest(steps(record.map(({ time }) => time)));
export const runsOf = (values: string[]): string => values.filter((value, i) => value !== values[i - 1]).join(" ");

export function assertBetween(value: number | undefined, least: number, most: number, what: string): void {
  assert.ok(value !== undefined && value >= least && value <= most, `${what} is ${value ?? "missing"}, not from ${least} to ${most}`);
}

/** The age of the last of a record, as it was seen or heard. */
export function delay(theatre: Theatre, record: Record): number {
  const { at, time } = record.at(-1) ?? assert.fail("nothing was played");
  assert.ok(theatre.now - at < 100, "it is playing");
  return theatre.camera(at) - time;
}

export function assertInStep(theatre: Theatre): void {
  assertBetween(delay(theatre, theatre.heard) - delay(theatre, theatre.shown), -40, 40, "the sound's lag behind the picture");
}

/** Nothing came twice, and the player lets go of everything. */
export function finish(theatre: Theatre): void {
  for (const record of [theatre.shown, theatre.heard]) assert.ok(steps(record.map(({ time }) => time)).every((step) => step > 0), "times only rise");
  theatre.player.close();
  assert.deepEqual([theatre.held, theatre.subscriptions.size], [0, 0]);
}

export function assertUnbroken(theatre: Theatre, from: number): void {
  const [shown, heard] = [since(theatre.shown, from), since(theatre.heard, from)];
  assertBetween(longestGap(shown), 40, 64, "the longest still");
  assertBetween(longestGap(heard), 19, 21, "the longest time between blocks of sound");
  assert.deepEqual([longestSkip(shown), longestSkip(heard)], [40, 20]);
  assertInStep(theatre);
}

export const withLadder = (): Theatre => Object.assign(new Theatre(), {
  video: { video: { codec: "avc1", bitrate: 6e6 }, video1: { codec: "avc1", bitrate: 2e6 }, video2: { codec: "avc1", bitrate: 4e5 } },
});

export const seeds = (count: number): number[] => Array.from({ length: count }, (_, seed) => seed);

/** Returns a function that draws whole numbers from `least` to `most`, the same for each seed. */
export function draws(seed: number): (least: number, most: number) => number {
  let count = 0;
  return (least, most) => least + (hash("sha256", `${seed} ${count++}`, "buffer").readUInt32BE() % (most - least + 1));
}
