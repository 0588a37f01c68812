import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { type Cue, cueOf, sameCue } from "../src/cues.ts";

function cue(command: string, at: number): Cue {
  const payload = Buffer.from(`fc302000000000000000fff000${command}00000000`, "hex");
  const found = cueOf({ payload, timestamp: Moq.Time.Timestamp.fromMillis(at) });
  assert.ok(found);
  return found;
}

function hadAt(at: number, ...commands: string[]): (next: Cue) => boolean {
  return (next) => commands.some((command) => sameCue(cue(command, at), next));
}

void test("a cue is known by what it says and when", () => {
  const had = hadAt(10_000, "05000000017fcffe00000384", "05000000027fdf", "06fe0000038400020201");
  assert.ok(had(cue("05000000017fcffe00012345", 10_040)), "on another encoder's timeline");
  assert.ok(had(cue("06fe0001234500020201", 10_000)), "a signal, likewise");
  assert.ok(had(cue("05000000027fdf", 15_000)), "an immediate one's repeat");
  assert.ok(!had(cue("05000000027fdf", 70_000)), "an immediate one, much later");
  assert.ok(!had(cue("05000000017f4ffe00000384", 10_000)), "the break's end");
  assert.ok(!had(cue("05000000017fcffe00000384", 15_000)), "its id, used again");
  assert.ok(!had(cue("06fe0000038400020202", 10_000)), "another descriptor");
});

void test("the same section is one cue while two receivers' shifts differ", () => {
  const had = hadAt(10_000, "05000000017fcffe00000384");
  assert.ok(had(cue("05000000017fcffe00000384", 11_000)));
  assert.ok(!had(cue("05000000017fcffe00012345", 11_000)));
});
