// Which connections a viewer keeps, against in-memory relays.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { Code, Kind } from "../src/notice.ts";
import { Pool } from "../src/pool.ts";
import { type FakeRelay, fakeRelay } from "./relay.ts";

const listener = { group: () => undefined, alive: () => undefined, reset: () => undefined, over: () => undefined };

/** A viewer that has just had a group from x, of the relays x, y and z. */
async function scene(t: TestContext, { crowded = false, welcome = Code.spare }: { crowded?: boolean; welcome?: number } = {}) {
  const state = { now: 0, dialled: [] as string[] };
  const relays: FakeRelay[] = [];
  const greetings: Promise<void>[] = [];
  const urls = ["x", "y", "z"].map((name) => new URL(`ws://${name}/?jwt=t`));
  const pool = new Pool(urls, (url) => {
    state.dialled.push(url.host + url.search);
    const relay = fakeRelay(() => state.now);
    relays.push(relay);
    greetings.push(relay.greet(url.searchParams.get("purpose") === "spare" ? welcome : 0));
    return Promise.resolve(relay.connection);
  }, () => state.now);
  t.after(() => pool.close());

  const open = (relay: URL | undefined, channel = "news") =>
    pool.open(relay ?? assert.fail("no relay"), { channel, track: "video", budget: 4000, start: undefined }, listener);
  const feed = open(urls[0]);
  const home = relays[0] ?? assert.fail("no dial");
  await Promise.all(greetings);
  const send = async (sequence: number) => {
    home.begin(sequence, 1).close();
    await home.say({ kind: Kind.group, sequence, frames: 1, next: 600_000, code: crowded ? Code.spare : 0 });
  };
  await send(1);

  const wait = async (ms: number) => {
    for (const end = state.now + ms; state.now < end; ) {
      state.now += 250;
      pool.tick();
      await home.say({ kind: Kind.alive, next: 600_000 });
      await Promise.all(greetings);
    }
  };
  const crash = async () => {
    home.notices.close();
    await settle();
  };
  return { state, pool, send, urls, feed, crash, open, wait };
}

test("a change of channel in the middle of a move stays with the move, and is no newcomer", async (t) => {
  const { state, pool, urls, feed, crash, open } = await scene(t);
  await crash();
  feed.close();
  open(urls[1]).close();
  open(pool.order[0], "sport");
  assert.deepEqual(state.dialled, ["x?jwt=t", "y?jwt=t&purpose=move"]);
});

test("a viewer that has had no group for 8 s is a newcomer again", async (t) => {
  const { state, pool, urls, open, wait } = await scene(t);
  await wait(20_000);
  assert.equal(pool.spare, undefined);
  open(urls[1]);
  assert.deepEqual(state.dialled, ["x?jwt=t", "y?jwt=t"]);
});

test("a crowded relay's viewer keeps a spare, and moves to it without a dial", async (t) => {
  const { state, pool, send, crash, open, wait } = await scene(t, { crowded: true });
  await wait(20_000);
  await send(2);
  await crash();
  pool.tick();
  open(pool.spare);
  assert.deepEqual(state.dialled, ["x?jwt=t", "y?jwt=t&purpose=spare"]);
});

test("no spare is kept at a relay that would never put it out", async (t) => {
  const { state, pool, wait } = await scene(t, { crowded: true, welcome: 0 });
  await wait(13_000);
  assert.equal(pool.spare, undefined);
  assert.equal(state.dialled[1], "y?jwt=t&purpose=spare");
});
