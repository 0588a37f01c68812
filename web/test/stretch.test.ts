import assert from "node:assert/strict";
import { test } from "node:test";
import { repeats, type Stretch } from "../src/stretch.ts";

function group(run: number, born: number, shift: number, seam: Partial<Stretch["seam"]>, at = 100_000): Stretch {
  return { run, at, shift, period: 2000, reach: 1960, born, seam: { ownClock: false, picture: true, reorder: 0, sum: 0, before: 0, forgiven: 0, ...seam } };
}

void test("bytes tell a repeat from a step of a whole group", () => {
  const last = group(1, -2000, -2000, { sum: 7 });
  assert.equal(repeats(group(2, 0, 0, { sum: 7 }), last, true), true);
  assert.equal(repeats(group(2, 0, 0, { sum: 8 }), last, true), false);
});

void test("an unlocked encoder's group is as old as it was before it was forgiven", () => {
  const last = group(1, 0, 0, { ownClock: true });
  assert.equal(repeats(group(2, 3000, 500, { ownClock: true }, 900_000), last, true), false);
  assert.equal(repeats(group(2, 3000, 500, { ownClock: true, forgiven: 1500 }, 900_000), last, true), true);
});
