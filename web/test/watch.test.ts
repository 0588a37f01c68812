// The failover policy, against scripted relays and a clock that the test moves.
import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import type { Listener, Request } from "../src/feed.ts";
import { Code } from "../src/notice.ts";
import { Watcher, type WatchOptions } from "../src/watch.ts";

class FakeFeed {
  troubled = false;
  answered = true;
  frameAt = -Infinity;
  closed = false;
  readonly relay: string;
  readonly request: Request;
  readonly listener: Listener;

  constructor(relay: string, request: Request, listener: Listener) {
    this.relay = relay;
    this.request = request;
    this.listener = listener;
  }

  close(): void {
    this.closed = true;
  }
}

class Scene {
  now = 0;
  readonly feeds: FakeFeed[] = [];
  /** When a relay was asked for its clock. */
  readonly asked: number[] = [];
  spare: string | undefined;
  readonly watcher: Watcher;

  constructor(relays: string, options: WatchOptions = {}) {
    const open = (relay: URL, request: Request, listener: Listener): FakeFeed => {
      const feed = new FakeFeed(relay.host, request, listener);
      this.feeds.push(feed);
      return feed;
    };
    const urls = relays.split(" ").map((name) => new URL(`ws://${name}`));
    const [askClock, spare] = [() => this.asked.push(this.now), () => urls.find(({ host }) => host === this.spare)];
    this.watcher = new Watcher({ relays: urls, open, now: () => this.now, askClock, spare }, "news", "video", options);
  }

  get open(): string {
    return this.feeds.filter(({ closed }) => !closed).map(({ relay }) => relay).join(" ");
  }

  feed(relay: string): FakeFeed {
    const feed = this.feeds.findLast((candidate) => candidate.relay === relay);
    assert.ok(feed && !feed.closed, `${relay} has an open feed`);
    return feed;
  }

  send(relay: string, sequence: number, { age = 2000, content = 0 } = {}): void {
    const frames = [{ payload: Uint8Array.of(content), timestamp: Moq.Time.Timestamp.fromMillis(0) }];
    this.feed(relay).listener.group({ sequence, frames, source: "a", born: this.now - age });
  }

  wait(ms: number): void {
    for (const end = this.now + ms; this.now < end; ) {
      this.now += 50;
      this.watcher.tick();
    }
  }

  /** Sends two groups on time, so that the next, group 9, is due 2 s later. */
  settle(relay: string): void {
    this.send(relay, 7);
    this.wait(2000);
    this.send(relay, 8);
  }

  /** Closes the watch, and returns what was waiting for the application. */
  async events(): Promise<string> {
    this.watcher.close();
    const events = await Array.fromAsync(this.watcher);
    return events.map((event) => (event.type === "group" ? `${event.sequence}@${event.relay}` : event.type)).join(" ");
  }
}

const roomy = { budget: 30_000 };

test("a dead relay is replaced at once, from the next group", async () => {
  const scene = new Scene("x y");
  scene.send("x", 7);
  scene.feed("x").listener.over(undefined, "lost");
  assert.equal(scene.feed("y").request.start, 8);
  scene.send("y", 8);
  assert.equal(await scene.events(), "7@x 8@y");
  assert.equal(scene.open, "");
});

test("a silent relay is kept until another delivers, and may win after all", async () => {
  const scene = new Scene("x y");
  scene.send("x", 7);
  scene.feed("x").troubled = true;
  scene.wait(50);
  assert.equal(scene.open, "x y");
  scene.feed("x").troubled = false;
  scene.send("x", 8);
  assert.equal(scene.open, "x");
  assert.equal(await scene.events(), "7@x 8@x");
});

test("after a silence, a relay that does not answer either holds the viewer for only 300 ms", () => {
  const scene = new Scene("x y z");
  scene.send("x", 7);
  scene.feed("x").troubled = true;
  scene.wait(50);
  scene.feed("y").answered = false;
  scene.wait(250);
  assert.equal(scene.open, "x y");
  scene.wait(50);
  assert.equal(scene.open, "x y z");
});

test("a move goes to the spare first", () => {
  const scene = new Scene("x y z");
  scene.send("x", 7);
  scene.spare = "z";
  scene.feed("x").listener.over(undefined, "lost");
  assert.equal(scene.open, "z");
});

test("a relay that has the group and only makes promises is left in time", () => {
  const scene = new Scene("x y z");
  scene.settle("x");
  scene.wait(2100);
  scene.feed("x").listener.alive({ newest: 9, since: scene.now - 100, late: 0, promised: scene.now + 2000 });
  scene.wait(500);
  assert.equal(scene.open, "x");
  scene.wait(50);
  assert.equal(scene.open, "x y");
  scene.wait(1000);
  assert.equal(scene.open, "x y");
});

test("a relay that lacks the group, and is late in saying so, is left in time", () => {
  const scene = new Scene("x y");
  scene.settle("x");
  scene.wait(2400);
  scene.feed("x").listener.alive({ newest: 8, since: 0, late: 300, promised: scene.now + 200 });
  scene.wait(250);
  assert.equal(scene.open, "x y");
});

const excuses: Record<string, (scene: Scene, feed: FakeFeed) => void> = {
  "lacks the group": ({ now }, { listener }) => listener.alive({ newest: 8, since: 0, late: 0, promised: now + 200 }),
  "has only just got it": ({ now }, { listener }) => listener.alive({ newest: 9, since: now, late: 0, promised: now + 2000 }),
  "is sending it down a slow line": ({ now }, feed) => (feed.frameAt = now),
  "had to reset it": (_, { listener }) => listener.reset(),
};
for (const [why, excuse] of Object.entries(excuses)) {
  test(`a relay that ${why} is not left`, () => {
    const scene = new Scene("x y");
    scene.settle("x");
    scene.wait(2400);
    for (let i = 0; i < 10; i++) {
      excuse(scene, scene.feed("x"));
      scene.wait(200);
    }
    assert.equal(scene.open, "x");
  });
}

test("a mesh that is late everywhere costs one try", () => {
  const scene = new Scene("x y z");
  scene.settle("x");
  scene.wait(900);
  for (let sequence = 9; sequence < 20; sequence++) {
    scene.wait(2000);
    scene.send("x", sequence, { age: 2900 });
  }
  assert.equal(scene.feeds.length, 2);
});

test("only a tight budget asks the relay for a sign of life, once a group", () => {
  for (const [budget, want] of [[3000, [1150, 3150]], [3500, []]] as const) {
    const scene = new Scene("x y", { budget });
    scene.settle("x");
    scene.wait(2000);
    assert.deepEqual(scene.asked, want);
  }
});

test("a draining relay is left once another has caught up, without a duplicate", async () => {
  const scene = new Scene("x y");
  scene.send("x", 7);
  scene.feed("x").troubled = true;
  scene.wait(50);
  scene.send("x", 8);
  scene.send("x", 9);
  scene.send("y", 8);
  assert.equal(scene.open, "x y");
  scene.send("y", 9);
  assert.equal(scene.open, "y");
  assert.equal(await scene.events(), "7@x 8@x 9@x");
});

test("groups that are stale on arrival, or grow stale unread, are dropped", async () => {
  const scene = new Scene("x");
  scene.send("x", 1, { age: 4001 });
  scene.send("x", 2);
  scene.wait(2000);
  scene.send("x", 3);
  scene.wait(50);
  assert.equal(await scene.events(), "3@x");
});

test("other relays are tried before unavailable, which comes at 8 s and passes", async () => {
  const scene = new Scene("x y", roomy);
  const events = scene.watcher[Symbol.asyncIterator]();
  scene.send("x", 7);
  await events.next();
  scene.wait(8000);
  assert.equal(scene.open, "x y");
  scene.wait(50);
  assert.equal((await events.next()).value?.type, "unavailable");
  scene.send("y", 12);
  assert.equal(await scene.events(), "12@y");
});

for (const [wait, want] of [[2500, "12@x"], [3100, "unavailable"]] as const) {
  test(`${wait} ms after the page's own freeze, the next event is ${want}`, async () => {
    const scene = new Scene("x", roomy);
    const events = scene.watcher[Symbol.asyncIterator]();
    scene.send("x", 7);
    await events.next();
    scene.now += 9000;
    scene.wait(wait);
    const next = events.next();
    await Promise.race([next, new Promise((resolve) => setImmediate(resolve))]);
    scene.send("x", 12);
    const { value } = await next;
    assert.equal(value?.type === "group" ? `${value.sequence}@${value.relay}` : value?.type, want);
  });
}

test("a relay that won a search and then dies is not the next one tried", () => {
  const scene = new Scene("x y z");
  for (const relay of ["x", "y"]) {
    scene.feed(relay).troubled = true;
    scene.wait(200);
  }
  assert.equal(scene.open, "x y z");
  scene.feed("x").troubled = false;
  scene.send("x", 7);
  scene.wait(1000);
  scene.feed("x").listener.over(undefined, "lost");
  assert.equal(scene.open, "y");
});

test("attempts are few and slow while every relay is in trouble", () => {
  const scene = new Scene("a b c d e f");
  for (let i = 0; i < 400; i++) {
    for (const feed of scene.feeds) feed.troubled = true;
    scene.wait(50);
    assert.ok(scene.open.split(" ").length <= 3);
  }
  assert.ok(scene.feeds.length >= 15 && scene.feeds.length <= 27, `${scene.feeds.length} attempts in 20 s`);
});

test("relays that are full are asked less and less often", () => {
  const scene = new Scene("a b c d e f");
  for (let i = 0; i < 2400; i++) {
    for (const feed of scene.feeds) if (!feed.closed) feed.listener.over(Code.overloaded, "this relay is full");
    scene.wait(50);
  }
  assert.ok(scene.feeds.length >= 10 && scene.feeds.length <= 16, `${scene.feeds.length} attempts in 120 s`);
});

test("endings are typed and final", async () => {
  const endings = { ended: Code.ended, renumbered: Code.renumbered, unauthorized: Code.unauthorized, "too-long": Code.tooLong };
  for (const [type, code] of Object.entries(endings)) {
    const scene = new Scene("x y");
    scene.send("x", 7);
    scene.feed("x").listener.over(code, "");
    scene.wait(1000);
    assert.equal(scene.open, "");
    assert.equal(await scene.events(), `7@x ${type}`);
  }
});

test("lower numbers after an outage are a renumbering", async () => {
  const scene = new Scene("x");
  scene.send("x", 700);
  scene.wait(9000);
  assert.equal(scene.feed("x").request.start, undefined);
  scene.send("x", 0);
  assert.equal(await scene.events(), "renumbered");
});

test("a source that returns a little behind is waited for", async () => {
  const scene = new Scene("x");
  scene.send("x", 700);
  scene.wait(9000);
  scene.send("x", 699);
  scene.send("x", 701);
  assert.match(await scene.events(), /701@x$/);
});

test("a state track is never stale, and only a change is news", async () => {
  const scene = new Scene("x y", { kind: "state" });
  const events = scene.watcher[Symbol.asyncIterator]();
  scene.send("x", 5, { age: 1e6 });
  await events.next();
  scene.wait(60_000);
  scene.feed("x").listener.over(undefined, "lost");
  scene.send("y", 0);
  scene.wait(60_000);
  scene.send("y", 1, { content: 1 });
  assert.equal(await scene.events(), "6@y");
});

test("silence on a sparse track is no outage, but having no relay is", async () => {
  const quiet = new Scene("x y", { kind: "sparse" });
  quiet.wait(60_000);
  assert.equal(quiet.open, "x");
  assert.equal(await quiet.events(), "");

  const lost = new Scene("x", { kind: "sparse" });
  lost.feed("x").troubled = true;
  lost.wait(9000);
  assert.equal(await lost.events(), "unavailable");
});

test("a budget out of range is refused by name", () => {
  assert.throws(() => new Scene("x", { budget: 31_000 }), /budget/);
});
