// The library against in-memory relays. The policy's own rules are held to the traces.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as settle, setTimeout as sleep } from "node:timers/promises";
import * as Moq from "@moq/net";
import type { Clock } from "../src/clock.ts";
import { Driver } from "../src/driver.ts";
import type { Event } from "../src/event.ts";
import { Code, Kind, parseNotice } from "../src/notice.ts";
import { referral } from "../src/referral.ts";
import type { WatchOptions } from "../src/watch.ts";
import { ahead, blank, encode, type FakeRelay, fakeRelay } from "./relay.ts";
import { box } from "./theatre.ts";

/** A viewer of news/video that lists some relays, and has been greeted by the first. */
async function scene(t: TestContext, names = "x y", options: WatchOptions = {}, reads = true) {
  const state = { now: 10_000, offline: false, dialled: [] as string[], events: [] as Event[] };
  const relays = new Map<string, FakeRelay>();
  let stepped = 0;
  const now: Clock = () => state.now + stepped;
  /** Sets the wall clock forward, which the library takes for sleep. */
  const stepClock = (ms: number) => (now.jumped = state.now + (stepped += ms));
  const driver = new Driver({
    relays: names.split(" ").map((name) => `ws://${name}/?jwt=t`),
    inOrder: true,
    listedOnly: false,
    now,
    offline: () => state.offline,
    dial: (url) => {
      if (state.offline) return Promise.reject(new Error("no network"));
      const relay = fakeRelay(() => state.now);
      state.dialled.push(url.host + url.search.replace("&ahead=1&holds=1&near=1&park=1", ""));
      relays.set(url.host, relay);
      return Promise.resolve(relay.connection);
    },
  });
  t.after(() => driver.close());
  const watch = driver.watch("news", "video", options);
  const read = async () => {
    for await (const event of watch) state.events.push(event);
  };
  if (reads) void read();

  const relay = (name: string) => relays.get(name) ?? assert.fail(`${name} was not dialled`);
  const greet = async (name: string, code = 0) => {
    await settle();
    await relay(name).greet(code);
    await relay(name).say({ kind: Kind.clock, path: "", sequence: 2 });
  };
  const send = async (name: string, sequence: number, more: { age?: number; code?: number; next?: number; period?: number; frames?: number } = {}) => {
    relay(name).begin(sequence, more.frames ?? 1).close();
    await relay(name).say({ kind: Kind.group, sequence, frames: 1, age: 2000, next: 2000, ...more });
  };
  const wait = async (ms: number) => {
    for (const end = state.now + ms; state.now < end; ) {
      state.now += 10;
      driver.tell({ kind: "tick" });
    }
    await settle();
  };
  const story = () => state.events.map((event) => (event.type === "group" ? `${event.sequence}@${event.relay}` : event.type)).join(" ");
  await greet("x");
  return { state, driver, watch, relay, send, wait, read, story, stepClock, ...relay("x"), welcome: greet };
}

test("a group that a dead connection cut short is not delivered, and the next relay is asked as a mover", async (t) => {
  const { state, story, send, welcome, video, notices, say, begin } = await scene(t);
  await send("x", 7);
  begin(8, 2);
  await say({ kind: Kind.group, sequence: 8, frames: 3 });
  video.close();
  notices.close();
  await welcome("y");
  await send("y", 8);
  assert.equal(story(), "7@x 8@y");
  assert.deepEqual(state.dialled, ["x?jwt=t", "y?jwt=t&purpose=move"]);
});

test("a viewer with a tight budget loses nothing when its relay and the next are both paused", async (t) => {
  const { state, story, send, say, wait, welcome, question } = await scene(t, "x y z", { budget: 2750 });
  // A relay promises the next group with a margin, and adds its doubt about a lone source to the age.
  const [group, doubt, moveMs] = [{ next: 2100, period: 2000 }, 250, 50];
  await send("x", 6, { ...group, age: 2000 + doubt });
  await wait(1500);
  await say({ kind: Kind.clock, path: "", sequence: question() ?? 0 });
  await wait(500);
  await send("x", 7, { ...group, age: 2000 + doubt });

  const born = state.now;
  while (state.dialled.length < 3 && state.now < born + 4000) await wait(10);
  assert.ok(state.now - born <= 2100, `the third relay was dialled when the group was ${state.now - born} ms old`);
  await wait(Math.max(moveMs, born + 2000 - state.now));
  await welcome("z");
  await send("z", 8, { ...group, age: state.now - born + doubt });
  await send("z", 9, group);
  assert.equal(story(), "6@x 7@x 8@z 9@z");
});

test("a viewer that has had no group tells the next relay how long it has waited", async (t) => {
  const { state, wait, welcome, video, notices } = await scene(t, "x y", { kind: "sparse" });
  await wait(400);
  video.close();
  notices.close();
  await welcome("y");
  assert.deepEqual(state.dialled, ["x?jwt=t", "y?jwt=t&waited=400"]);
});

test("groups come in order, once vouched for, and a reset one is passed over", async (t) => {
  const { story, say, begin } = await scene(t, "x y", { age: 0 });
  const [first, second] = [begin(1, 3), begin(2, 1)];
  begin(3, 3).close();
  await say({ kind: Kind.group, sequence: 3, frames: 3 });
  first.close();
  second.close(new Error("stale"));
  await settle();
  assert.equal(story(), "");
  await say({ kind: Kind.group, sequence: 1, frames: 3 });
  assert.equal(story(), "1@x 3@x");
});

test("a group whose stream is overtaken by the next one's is still delivered", async (t) => {
  const { story, say, begin, send } = await scene(t);
  await say({ kind: Kind.group, sequence: 1, frames: 1 });
  await send("x", 2);
  begin(1, 1).close();
  await send("x", 3);
  assert.equal(story(), "1@x 2@x 3@x");
});

test("a stream that never comes, comes too late or has no notice holds up later groups for a second at most", async (t) => {
  const { story, say, begin, send, wait } = await scene(t);
  await say({ kind: Kind.group, sequence: 1, frames: 1 });
  await send("x", 2, { age: 0 });
  await wait(1000);
  await send("x", 3, { age: 0 });
  begin(1, 1).close();
  await send("x", 4, { age: 0 });
  assert.equal(story(), "2@x 3@x 4@x");
  begin(5, 1).close();
  await send("x", 6, { age: 0 });
  await wait(1000);
  await send("x", 7, { age: 0 });
  assert.equal(story(), "2@x 3@x 4@x 6@x 7@x");
});

test("a wall clock that is set forward costs no group, and a real sleep does", async (t) => {
  for (const [asleep, want] of [[false, "7@x 8@x"], [true, "7@x"]] as const) {
    const { state, story, send, say, begin, stepClock, relay } = await scene(t, "x");
    await send("x", 7);
    stepClock(12_000);
    begin(8, 1).close();
    await say({ kind: Kind.group, sequence: 8, frames: 1, age: 2000, next: 2000 });
    assert.equal(story(), "7@x");
    await say({ kind: Kind.clock, path: "", sequence: relay("x").question(), now: ahead + state.now + (asleep ? 12_000 : 0) });
    assert.equal(story(), want);
  }
});

test("a group is handed over with a margin or not at all", async (t) => {
  const { story, send } = await scene(t);
  await send("x", 1, { age: 3990 });
  await send("x", 2, { age: 3950 });
  assert.equal(story(), "2@x");
});

test("too-long has the relay's figures, though the reset overtakes them", async (t) => {
  const { state, video, say } = await scene(t, "x");
  video.close(new Moq.RemoteError(Code.tooLong));
  await settle();
  await say({ kind: Kind.signal, code: Code.tooLong, text: "groups last 6s, and the budget is 4s" });
  assert.deepEqual(state.events, [{ type: "too-long", detail: "groups last 6s, and the budget is 4s" }]);
});

test("a group whose second copy never shows is asked for again", { timeout: 20_000 }, async (t) => {
  const { state, begin, subscribes } = await scene(t);
  const first = begin(7, 1);
  await settle();
  first.close(new Moq.RemoteError(Code.cut));
  await settle();
  begin(8, 1);
  while (subscribes.length < 2) await settle();
  assert.deepEqual(subscribes, [undefined, 7]);
  assert.equal(state.dialled.length, 1);
});

test("age includes the time that a notice waited in a socket", async (t) => {
  const { state, say, begin } = await scene(t);
  state.now += 1500;
  begin(1, 1).close();
  await say({ kind: Kind.group, sequence: 1, frames: 1, now: ahead + 10_500, age: 2000 });
  assert.deepEqual(state.events.map((event) => event.type === "group" && event.age), [3000]);
});

test("groups that are stale on arrival, or grow stale unread, are dropped", async (t) => {
  const { watch, send, wait, read, story } = await scene(t, "x", {}, false);
  await send("x", 1, { age: 4001 });
  await send("x", 2);
  await wait(2000);
  await send("x", 3);
  await wait(50);
  watch.close();
  await read();
  assert.equal(story(), "3@x");
});

test("another relay is dialled 200 ms after a promise", async (t) => {
  const { state, send, wait } = await scene(t);
  await send("x", 7);
  await wait(2190);
  assert.equal(state.dialled.length, 1);
  await wait(20);
  assert.equal(state.dialled.length, 2);
});

test("a relay that stops in the middle of a whole group is left after 500 ms", async (t) => {
  const { state, wait, say, begin } = await scene(t);
  begin(7, 2);
  await say({ kind: Kind.group, sequence: 7, frames: 60, next: 2000 });
  await wait(510);
  assert.equal(state.dialled.length, 2);
});

test("a second relay that says renumbered does not end a healthy watch", async (t) => {
  const { story, send, wait, welcome, relay, say } = await scene(t);
  await send("x", 7);
  await wait(2250);
  await welcome("y");
  relay("y").video.close();
  await relay("y").say({ kind: Kind.signal, code: Code.renumbered });
  await say({ kind: Kind.clock, path: "", sequence: 3 });
  for (const sequence of [8, 9, 10]) {
    await send("x", sequence);
    await wait(2000);
  }
  assert.equal(story(), "7@x 8@x 9@x 10@x");
});

const endings = { ended: Code.ended, renumbered: Code.renumbered, unauthorized: Code.unauthorized, "too-long": Code.tooLong };
for (const [type, code] of Object.entries(endings)) {
  test(`${type} ends the watch, even if its notice is read after the track's finish`, async (t) => {
    const { story, send, read, video, say } = await scene(t, "x", {}, false);
    await send("x", 7);
    video.close();
    await settle();
    await say({ kind: Kind.signal, code });
    await read();
    assert.equal(story(), `7@x ${type}`);
  });
}

test("ended waits for the last group that the relay has named, and not for the track's finish", async (t) => {
  const { story, send, say, begin } = await scene(t, "x");
  await send("x", 7);
  await say({ kind: Kind.group, sequence: 8, frames: 1, age: 2000 });
  await say({ kind: Kind.signal, code: Code.ended });
  assert.equal(story(), "7@x");
  begin(8, 1).close();
  await settle();
  assert.equal(story(), "7@x 8@x ended");
});

test("a notice that is left from an earlier request does not put off the end", async (t) => {
  const { story, send, say } = await scene(t, "x");
  await say({ kind: Kind.group, sequence: 900_000_000, frames: 1, age: 2000, now: ahead - 1000 });
  await send("x", 7);
  await say({ kind: Kind.signal, code: Code.ended });
  await settle();
  assert.equal(story(), "7@x ended");
});

test("a state track is never stale, and only a change is news", async (t) => {
  const { story, send, welcome, notices } = await scene(t, "x y", { kind: "state" });
  await send("x", 5, { age: 1e6, next: 0 });
  notices.close();
  await welcome("y");
  await send("y", 0, { next: 0 });
  await send("y", 1, { next: 0, frames: 2 });
  assert.equal(story(), "5@x 6@y");
});

test("a viewer parks where it is told, and moves at that relay's alarm", async (t) => {
  const { state, story, send, wait, welcome, relay, say } = await scene(t, "x");
  await send("x", 200);
  await say({ kind: Kind.near, path: "", text: "first k\nv:80 pt\nz:4443 ptT" });
  assert.deepEqual(state.dialled, ["x?jwt=t", "z:4443?jwt=t&purpose=spare&standby=first"]);
  await welcome("z:4443", Code.spare);
  await relay("z:4443").say({ kind: Kind.silent, path: "" });
  await wait(60);
  await send("z:4443", 201);
  assert.match(story(), /200@x 201@z:4443$/);
  assert.equal(state.dialled.length, 2);
});

test("a relay is told when its viewer has a spare, and when that has gone", async (t) => {
  const { send, wait, welcome, relay, say, standing, question } = await scene(t);
  await send("x", 1);
  await say({ kind: Kind.near, path: "", text: "first k\ny:80 ptT" });
  assert.equal(standing(), 0);
  await welcome("y", Code.spare);
  assert.equal(standing(), 1);
  await say({ kind: Kind.clock, path: "", sequence: question() ?? 0 });
  relay("y").notices.close();
  await wait(20);
  await settle();
  assert.equal(standing(), 0);
});

test("dials that fail while the device is offline do not slow the first one after", async (t) => {
  const { state, send, wait, say, notices } = await scene(t);
  await send("x", 6, { age: 5000 }); // A stale group makes it ask again, and the answer names a crowd.
  await say({ kind: Kind.clock, path: "", sequence: 2, frames: 30_000 });
  await send("x", 7);
  state.offline = true;
  notices.close();
  for (let i = 0; i < 300; i++) await wait(100);
  state.offline = false;
  for (let i = 0; i < 11; i++) await wait(100);
  assert.ok(state.dialled.length > 1);
});

test("a referral uses the listed URL for an address, and passes over what is no address", () => {
  const { near } = referral("a s\nB.example:443 u\nc.example:1 puU\n: pu", "https://a.example:4443/p?jwt=t", ["https://b.example/?jwt=b"], false);
  assert.deepEqual(near, [
    { relay: "https://b.example/?jwt=b", public: false, room: true, spare: false },
    { relay: "https://c.example:1/p?jwt=t", public: true, room: true, spare: true },
  ]);
});

test("a budget out of range is refused by name", async (t) => {
  const { driver } = await scene(t);
  assert.throws(() => driver.watch("news", "audio", { budget: 31_000 }), /budget/);
});

test("a group whose end is overdue is delivered only if it is the one copy and has every frame", async (t) => {
  for (const [only, frames, want] of [[true, 3, "7@x 8@x"], [true, 2, "7@x"], [false, 3, "7@x"]] as const) {
    const { story, send, say, begin, wait } = await scene(t, "x");
    await send("x", 7);
    begin(8, frames);
    await say({ kind: Kind.open, sequence: 8, frames: 3, age: 2000, next: 300, only });
    assert.equal(story(), "7@x");
    await wait(400);
    await sleep(350);
    await settle();
    assert.equal(story(), want);
  }
});

test("a notice survives extra bytes, and no truncation of it parses", () => {
  const notice = { ...blank, kind: Kind.group, now: 5e9, path: "né/ws", sequence: 9e8, frames: 60, text: "a", period: 2000 };
  const bytes = encode(notice);
  assert.deepEqual(parseNotice(Uint8Array.from([...bytes, 0, 0, 1, 2])), notice);
  for (let length = 0; length < bytes.length; length++) assert.throws(() => parseNotice(bytes.subarray(0, length)));
});

test("a viewer who has had a group asks to be told of an end that it missed", async (t) => {
  const { send, say, video, ends, wait } = await scene(t, "x");
  await send("x", 7);
  await say({ kind: Kind.signal, code: Code.unavailable });
  video.close();
  await wait(10);
  await wait(2000);
  await sleep(10);
  assert.equal(ends[0], undefined);
  const seconds = 2 ** 53 - 2 - Number(ends[1]); // its budget of 4 s and its random wait, rounded up
  assert.ok(seconds >= 5 && seconds <= 7, `${seconds} s`);
});

test("a state that waited in a socket does not show that its programme is still on the air", async (t) => {
  const { state, send, say, begin, story, video, ends, wait } = await scene(t, "x", { kind: "state" });
  await send("x", 7, { age: 0, next: 0 });
  const written = state.now + ahead;
  state.now += 30_000;
  begin(8, 2).close();
  await say({ kind: Kind.group, sequence: 8, frames: 2, now: written });
  assert.equal(story(), "7@x 8@x");
  await say({ kind: Kind.signal, code: Code.unavailable });
  video.close();
  await wait(10);
  await wait(2000);
  await sleep(10);
  const seconds = 2 ** 53 - 2 - Number(ends.at(-1));
  assert.ok(seconds > 30, `${seconds} s`);
});

test("punctual groups of nearly ten seconds bring no signal", async (t) => {
  const { send, say, wait, story, question } = await scene(t, "x", { budget: 20_000 });
  for (const sequence of [1, 2, 3]) {
    await send("x", sequence, { age: 9600, next: 9700, period: 9600 });
    for (let n = 0; n < 48; n++) {
      await wait(200);
      await say({ kind: Kind.clock, path: "", sequence: question() ?? 0 });
    }
  }
  assert.equal(story(), "1@x 2@x 3@x");
});

test("a refused viewer asks again when its relay says", async (t) => {
  const { relay, wait } = await scene(t, "x");
  await relay("x").say({ kind: Kind.signal, code: Code.overloaded, text: "this relay is full; retry in 5000 ms" });
  relay("x").video.close();
  await wait(10);
  await wait(4900);
  await sleep(10);
  assert.equal(relay("x").subscribes.length, 1);
  await wait(700);
  await sleep(10);
  assert.equal(relay("x").subscribes.length, 2);
});

test("early frames are dated by the relay, and a second copy that overtakes the first one's reset withdraws it", async (t) => {
  const told: string[] = [];
  const onEarly: WatchOptions["onEarly"] = ({ frames, age, withdrawn }) => told.push(withdrawn ? "withdrawn" : `${frames.length}@${age}`);
  const { story, say, begin, subscribes } = await scene(t, "x", { onEarly, from: 7 });
  begin(7, 1);
  await settle();
  await say({ kind: Kind.open, sequence: 7, age: 50 });
  begin(7, 2).close();
  await settle();
  await say({ kind: Kind.group, sequence: 7, frames: 2, age: 50 });
  assert.deepEqual(told.toSorted(), ["1@50", "1@50", "1@Infinity", "2@50", "withdrawn"]);
  assert.deepEqual([story(), subscribes], ["7@x", [7]]);
});

test("early frames have the source that the relay names, though its notice trails them", async (t) => {
  const sources: (string | undefined)[] = [];
  const { say, begin } = await scene(t, "x", { onEarly: ({ source }) => sources.push(source) });
  begin(7, 1);
  await settle();
  await say({ kind: Kind.open, sequence: 7, age: 50, text: "main" });
  assert.deepEqual(sources, [undefined, "main"]);
});

for (const fault of ["its relay dies", "its count is wrong", "it is stale"]) {
  test(`a group's early frames are withdrawn when ${fault}`, async (t) => {
    const told: string[] = [];
    const { send, say, begin, video, notices } = await scene(t, "x y", { onEarly: ({ sequence, withdrawn }) => told.push(`${sequence}${withdrawn ? " withdrawn" : ""}`) });
    await send("x", 7);
    begin(8, 1).close();
    await settle();
    if (fault === "its relay dies") for (const track of [video, notices]) track.close();
    else await say({ kind: Kind.group, sequence: 8, ...(fault === "it is stale" ? { frames: 1, age: 5000 } : { frames: 2, age: 2000 }) });
    await settle();
    assert.deepEqual([...new Set(told)], ["7", "8", "8 withdrawn"]);
  });
}

test("a drain withdraws no early frames", async (t) => {
  const told: string[] = [];
  const { state, relay, send, say, begin, wait, welcome, story } = await scene(t, "x y", { onEarly: ({ sequence, withdrawn }) => told.push(`${sequence}${withdrawn ? " withdrawn" : ""}`) });
  await send("x", 6);
  await say({ kind: Kind.move, path: "" });
  for (const end = state.now + 2000; state.dialled.length < 2 && state.now < end; ) await wait(10);
  await welcome("y");
  await send("x", 7);
  await wait(20);
  assert.equal(relay("y").subscribes.length, 1);
  begin(8, 1);
  await settle();
  await send("y", 8);
  assert.equal(story(), "6@x 7@x 8@y");
  assert.ok(!told.some((copy) => copy.endsWith("withdrawn")), told.join(", "));
});

test("no early frame is given of a group that another relay has delivered", async (t) => {
  const told: number[] = [];
  const { send, welcome, video, notices } = await scene(t, "x y", { onEarly: ({ sequence }) => told.push(sequence) });
  await send("x", 7);
  video.close();
  notices.close();
  await welcome("y");
  told.length = 0;
  for (const sequence of [6, 7, 8]) await send("y", sequence);
  assert.deepEqual([...new Set(told)], [8]);
});

for (const [name, options, period, age, doubt = 0, second = 8] of [
  ["by default", {}, 2000, 2900],
  ["with a short budget", { budget: 3400 }, 2000, 2300],
  ["if the application asks", { age: 2200 }, 2000, 2200],
  ["if they are short", {}, 1200, 2300],
  ["if the relay has added 500 ms for caution", { age: 2200 }, 2000, 2600, 500],
  ["after a gap", {}, 2000, 2000, 0, 9],
  ["if it asks for none", { age: 0 }, 2000, 2000],
  ["if they are events", { kind: "sparse" }, 2000, 2000],
] as const) {
  test(`groups after the first are handed over at the age of ${age} ms ${name}`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const { state, begin, say } = await scene(t, "x", options);
    for (const sequence of [7, second]) {
      begin(sequence, 2).close();
      await say({ kind: Kind.group, sequence, frames: 2, age: 2000, next: 2000, period, doubt });
    }
    for (let i = 0; i < 10; i++) {
      state.now += 100;
      t.mock.timers.tick(100);
      await settle();
    }
    const groups = state.events.filter((event) => event.type === "group");
    assert.deepEqual(groups.map((group) => group.age), [2000, age]);
    assert.ok(performance.now() - (groups[1]?.arrived ?? NaN) >= age - 2000);
  });
}

/** A group of sound with the header that hitless publish gives it. */
function speak(track: Moq.Track.Producer, sequence: number, language: string): void {
  const letters = Buffer.from(language).reduce((sum, letter) => sum * 32 + (letter & 31), 0);
  const mdia = box("mdia", box("mdhd", 0, 0, 0, 48_000, 0, letters << 16), box("hdlr", 0, 0, Buffer.from("soun")));
  const group = new Moq.Group.Producer(sequence);
  track.writeGroup(group);
  group.writeFrame({ payload: Buffer.concat([box("moof"), box("free", box("ftyp"), box("moov", box("trak", mdia)))]), timestamp: Moq.Time.Timestamp.now() });
  group.close();
}

test("a watch keeps its language at a relay where its track's name stands for another", async (t) => {
  const { relay, story, welcome, video, notices, say } = await scene(t);
  const whole = { kind: Kind.group, frames: 1, age: 2000, next: 2000 };
  speak(video, 7, "eng");
  await say({ ...whole, sequence: 7 });
  video.close();
  notices.close();
  await welcome("y");
  const y = relay("y");
  speak(y.video, 8, "deu");
  await y.say({ ...whole, sequence: 8 });
  assert.equal(story(), "7@x");
  await sleep(0);
  await sleep(0);
  for (const [sequence, language] of [[8, "eng"], [9, "deu"], [10, "und"]] as const) {
    speak(y.insisted, sequence, language);
    await y.say({ ...whole, sequence, track: "video~in~eng" });
  }
  assert.equal(story(), "7@x 8@y 10@y");
});

test("captions come once and upwards, however the next relay numbers them", async (t) => {
  const { story, send, wait, welcome, video, notices } = await scene(t, "x y", { kind: "sparse" });
  await send("x", 7, { age: 1 });
  await wait(1000);
  video.close();
  notices.close();
  await welcome("y");
  await send("y", 2, { age: 1001 });
  await send("y", 3, { age: 1 });
  assert.equal(story(), "7@x 8@y");
});

test("a lower revision of a state is not taken from the next relay", async (t) => {
  const { story, relay, wait, welcome, video, notices } = await scene(t, "x y", { kind: "state" });
  const revise = async (name: string, sequence: number, revision: number) => {
    relay(name).begin(sequence, revision).close();
    await relay(name).say({ kind: Kind.changed, sequence, frames: revision, text: "c0ffee" });
    await relay(name).say({ kind: Kind.group, sequence, frames: revision });
  };
  await revise("x", 7, 2);
  await wait(100);
  video.close();
  notices.close();
  await welcome("y");
  await wait(200);
  await revise("y", 8, 1);
  await revise("y", 9, 3);
  assert.equal(story(), "7@x 9@y");
});
