import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { cueOf, Cues } from "../src/cues.ts";

function cue(command: string, at: number): NonNullable<ReturnType<typeof cueOf>> {
  const payload = Buffer.from(`fc302000000000000000fff000${command}00000000`, "hex");
  const found = cueOf({ payload, timestamp: Moq.Time.Timestamp.fromMillis(at) });
  assert.ok(found);
  return found;
}

void test("a cue is known by what it says and when", () => {
  const had = new Cues();
  for (const command of ["05000000017fcffe00000384", "05000000027fdf", "06fe0000038400020201"]) had.add(cue(command, 10_000));
  assert.ok(had.has(cue("05000000017fcffe00012345", 10_040)), "on another encoder's timeline");
  assert.ok(had.has(cue("06fe0001234500020201", 10_000)), "a signal, likewise");
  assert.ok(had.has(cue("05000000027fdf", 15_000)), "an immediate one's repeat");
  assert.ok(!had.has(cue("05000000027fdf", 70_000)), "an immediate one, much later");
  assert.ok(!had.has(cue("05000000017f4ffe00000384", 10_000)), "the break's end");
  assert.ok(!had.has(cue("05000000017fcffe00000384", 15_000)), "its id, used again");
  assert.ok(!had.has(cue("06fe0000038400020202", 10_000)), "another descriptor");
});

void test("the same section is one cue while two receivers' shifts differ", () => {
  const had = new Cues();
  had.add(cue("05000000017fcffe00000384", 10_000));
  assert.ok(had.has(cue("05000000017fcffe00000384", 11_000)));
  assert.ok(!had.has(cue("05000000017fcffe00012345", 11_000)));
});
