// Replays the traces that the Go policy's tests record, and checks that this one does the same.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { type Config, type Event, never } from "../src/move/event.ts";
import { Policy } from "../src/move/policy.ts";

const folder = new URL("../../internal/policy/move/testdata/", import.meta.url);

type Step = [now: number, event: Event, actions?: object[], wake?: number | null];

/** Go leaves out the fields that are zero. */
function sparse(action: object): object {
  return Object.fromEntries(Object.entries(action).filter(([, value]) => value));
}

const names = readdirSync(folder);
test("there are traces", () => assert.ok(names.length > 0));

for (const name of names) {
  test(`the trace ${name} is answered as in Go`, () => {
    const [config = "", ...lines] = readFileSync(new URL(name, folder), "utf8").trimEnd().split("\n");
    const policy = new Policy(JSON.parse(config) as Config);
    for (const [i, line] of lines.entries()) {
      const [now, event, actions = [], wake] = JSON.parse(line) as Step;
      const got = { line: i + 2, actions: policy.handle(now, event).map(sparse), wake: event.kind === "tick" ? policy.wake : never };
      assert.deepEqual(got, { line: i + 2, actions, wake: wake ?? never });
    }
  });
}
