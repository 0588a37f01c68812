import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle, file } from "../embedded/bundle.ts";

test("the binary's player is built from these sources, and from nobody else's", () => {
  const { text, inputs } = bundle();
  assert.deepEqual(inputs.filter((input) => input.includes("node_modules")), []);
  assert.ok(text === readFileSync(file, "utf8"), "it is out of date: run npm run embed -w web");
});
