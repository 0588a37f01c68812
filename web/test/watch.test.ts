import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { Track } from "../src/watch.ts";

test("a copy whose group goes stale unread is withdrawn", async () => {
  let now = 0;
  const withdrawn: number[] = [];
  const nothing = (): void => undefined;
  const track = new Track("news", "video", { onEarly: (copy) => copy.withdrawn && withdrawn.push(copy.sequence) }, () => now, nothing, nothing);
  const send = (sequence: number): void => {
    const frames = [{ timestamp: Moq.Time.Timestamp.fromMillis(sequence), payload: new Uint8Array() }];
    track.early({ sequence, frames, age: 0, withdrawn: false });
    now += 2000;
    track.deliver({ sequence, frames, source: "main", born: now - 2000 }, "x");
  };
  for (const sequence of [1, 2, 3]) send(sequence);
  assert.deepEqual(withdrawn, [1, 2]);

  now += 3000;
  const next = track[Symbol.asyncIterator]().next();
  await Promise.resolve();
  assert.deepEqual(withdrawn, [1, 2, 3]);
  send(4);
  const { value } = await next;
  assert.equal(value?.type === "group" && value.sequence, 4);
  now += 9000;
  send(5);
  assert.deepEqual(withdrawn, [1, 2, 3]);
});
