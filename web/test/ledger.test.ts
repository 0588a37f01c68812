import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { Ledger } from "../src/ledger.ts";

// The Go test beside these stories says what a line holds.
const stories = JSON.parse(readFileSync(new URL("../../internal/format/event/testdata/moves.json", import.meta.url), "utf8")) as Record<string, string[]>;

void test("a cue from before the viewer came is not given after a later one", () => {
  const ledger = new Ledger(0, true);
  const hear = (sequence: number, born: number) => {
    const frames = [{ payload: Uint8Array.of(sequence), timestamp: Moq.Time.Timestamp.fromMillis(10_000 + born) }];
    return ledger.hear("a", { sequence, source: "main", born, frames });
  };
  const later = hear(6, -500);
  assert.ok(later);
  ledger.give(later);
  assert.equal(hear(5, -3000), undefined);
});

for (const [name, lines] of Object.entries(stories)) {
  void test(`each event is new once: ${name}`, () => {
    const ledger = new Ledger(0, false);
    for (const line of lines) {
      const [sign, relay, source = "", sequence, born, stamp, words] = line.split(" ");
      const frames = [{ payload: new TextEncoder().encode(words), timestamp: Moq.Time.Timestamp.fromMillis(Number(stamp)) }];
      const copy = ledger.hear(relay, { sequence: Number(sequence), source, born: Number(born), frames });
      if (copy) ledger.give(copy);
      assert.equal(copy ? "+" : "-", sign, line);
    }
  });
}
