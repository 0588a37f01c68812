// A session against an in-memory relay.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import type { Whole } from "../src/feed.ts";
import { Code, Kind, parseNotice } from "../src/notice.ts";
import { Session } from "../src/session.ts";
import { ahead, blank, encode, fakeRelay } from "./relay.ts";

async function scene(t: TestContext) {
  const state = { now: 0, groups: [] as Whole[], over: [] as (number | undefined)[] };
  const relay = fakeRelay(() => state.now);
  const session = new Session(() => Promise.resolve(relay.connection), () => state.now);
  const feed = session.open({ channel: "news", track: "video", budget: 4000, start: undefined }, {
    group: (group) => state.groups.push(group),
    alive: () => undefined,
    reset: () => undefined,
    over: (code) => state.over.push(code),
  });
  t.after(() => session.close());
  await relay.greet(0);
  return { state, feed, ...relay };
}

test("a group that a dead connection cut short is not delivered, and is no ending", async (t) => {
  const { state, video, notices, say, begin } = await scene(t);
  begin(1, 2);
  await say({ kind: Kind.group, sequence: 1, frames: 3 });
  video.close();
  notices.close();
  await settle();
  assert.deepEqual(state.groups, []);
  assert.deepEqual(state.over, [undefined]);
});

test("groups come in order, once vouched for, and a reset one is passed over", async (t) => {
  const { state, say, begin } = await scene(t);
  const [first, second] = [begin(1, 3), begin(2, 1)];
  begin(3, 3).close();
  await say({ kind: Kind.group, sequence: 3, frames: 3 });
  first.close();
  second.close(new Error("stale"));
  await settle();
  assert.equal(state.groups.length, 0);
  await say({ kind: Kind.group, sequence: 1, frames: 3 });
  assert.deepEqual(state.groups.map(({ sequence }) => sequence), [1, 3]);
});

test("age includes the time that a notice waited in a socket", async (t) => {
  const { state, say, begin } = await scene(t);
  state.now = 9000;
  begin(1, 1).close();
  await say({ kind: Kind.group, sequence: 1, frames: 1, now: ahead + 3000, age: 2000 });
  assert.equal(state.groups[0]?.born, 1000);
});

test("a relay is in trouble 300 ms after its promise, or when it says so", async (t) => {
  const { state, feed, say } = await scene(t);
  await say({ kind: Kind.group, next: 2000 });
  state.now = 2300;
  assert.equal(feed.troubled, false);
  state.now = 2301;
  assert.equal(feed.troubled, true);
  await say({ kind: Kind.group, next: 2000 });
  assert.equal(feed.troubled, false);
  await say({ kind: Kind.move, code: Code.cutOff });
  assert.equal(feed.troubled, true);
});

test("advice to move stands until a whole group comes that was made after it", async (t) => {
  const { state, feed, say, begin } = await scene(t);
  await say({ kind: Kind.move, code: Code.cutOff });
  begin(1, 1).close();
  await say({ kind: Kind.group, sequence: 1, frames: 1, age: 2000 });
  state.now = 2100;
  const second = begin(2, 1);
  await say({ kind: Kind.group, sequence: 2, frames: 1, age: 2000 });
  assert.equal(feed.troubled, true);
  second.close();
  await settle();
  assert.equal(feed.troubled, false);
});

test("a relay that answers, but says nothing of the track, is in trouble", async (t) => {
  const { state, feed, say } = await scene(t);
  assert.equal(feed.troubled, false);
  state.now = 401;
  await say({ kind: Kind.clock, path: "" });
  assert.equal(feed.troubled, true);
});

test("only a notice makes a finished track an ended one, even if it is read after the finish", async (t) => {
  const { state, video, say } = await scene(t);
  video.close();
  await settle();
  await say({ kind: Kind.signal, code: Code.ended });
  assert.deepEqual(state.over, [Code.ended]);
});

test("a notice survives extra bytes, and no truncation of it parses", () => {
  const notice = { ...blank, kind: Kind.group, now: 5e9, path: "né/ws", sequence: 9e8, frames: 60, text: "a" };
  const bytes = encode(notice);
  assert.deepEqual(parseNotice(Uint8Array.from([...bytes, 1, 2])), notice);
  for (let length = 0; length < bytes.length; length++) assert.throws(() => parseNotice(bytes.subarray(0, length)));
});
