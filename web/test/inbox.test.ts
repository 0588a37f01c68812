import assert from "node:assert/strict";
import { test } from "node:test";
import { Inbox } from "../src/inbox.ts";

test("a group that the application never got does not repeat the signal", async () => {
  let now = 0;
  const inbox = new Inbox(() => now, 4000, () => undefined);
  const signal = { type: "unavailable", detail: "" } as const;
  const group = (sequence: number) => ({ type: "group", relay: "x", source: "main", sequence, timescale: 1000, frames: [], born: now }) as Parameters<Inbox["push"]>[0];
  inbox.push(signal);
  assert.equal(await inbox.take(), signal);
  inbox.push(group(1));
  now += 8000;
  inbox.push(signal);
  const next = inbox.take();
  inbox.push(group(2));
  assert.equal((await next)?.type, "group");
  inbox.push(signal);
  assert.equal(await inbox.take(), signal);
});
