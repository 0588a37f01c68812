// The player's clock, when its tracks or its sources are not equally prompt. Each seed draws the skews and the moment of the fault.
import assert from "node:assert/strict";
import { test } from "node:test";
import { assertBetween, assertInStep, assertUnbroken, delay, draws, finish, longestGap, longestSkip, modes, runsOf, seeds, since, withLadder } from "./audience.ts";
import { knownBug } from "./known-bug.ts";
import { Theatre } from "./theatre.ts";

const sources = (record: Theatre["shown"], from: number): string => runsOf(since(record, from).map(({ source }) => source));

for (const seed of seeds(12)) {
  const draw = draws(seed);
  const [track, apart, joined] = [seed % 2 ? "audio" : "video", 200 * seed + draw(0, 199), 100_000 + 4 * draw(0, 499)];
  for (const [mode, early] of modes) {
    test(`${mode} all play when the ${track} is multiplexed ${apart} ms behind the rest`, async () => {
      const theatre = Object.assign(new Theatre(), { now: joined, trail: { [track]: apart } }).open(early);
      await theatre.run(30_000);
      assertUnbroken(theatre, joined + 6000);
      // Nothing waits for longer than the budget, unless the rest of its moment takes that long to be whole.
      assertBetween(delay(theatre, theatre.shown), apart, early ? apart + 360 : Math.max(4040, apart + 2150), "the delay");
      assert.deepEqual(theatre.states.slice(-1), ["playing"]);
      finish(theatre);
    });
  }

  const hit = draw(700, 1800);
  test(`a failover of ${hit} ms loses nothing when the ${track} is multiplexed ${apart} ms behind the rest`, async () => {
    const theatre = Object.assign(new Theatre(), { trail: { [track]: apart } }).open();
    await theatre.run(10_000);
    await theatre.runTo((1900 + apart - (apart % 4)) % 2000);
    const from = theatre.now;
    await theatre.failOver(hit);
    await theatre.run(40_000);
    assert.equal(longestSkip(since(theatre.shown, from)), 40);
    assertBetween(longestSkip(since(theatre.heard, from)), 20, 20, "the longest skip in the sound");
    assertUnbroken(theatre, from + 6000);
    finish(theatre);
  });
}

for (const seed of seeds(16)) {
  const draw = draws(seed);
  const [lag, phase, cardDelay] = [180 + 25 * seed + draw(0, 24), 4 * draw(0, 499), draw(20, 120)];
  const open = (bridge: string[], more = {}): Theatre => Object.assign(withLadder(), { bridge, cardDelay, decoding: 2, lag: { a: 0, b: lag } }, more).open(true);

  test(`the bridge gives way to a stock source that is put on the air ${lag} ms behind it`, async () => {
    const theatre = open(["video2", "audio"], { stock: true });
    await theatre.run(11_992);
    theatre.source = "b";
    await theatre.run(12_000);
    const settled = theatre.now - 10_000;
    assert.deepEqual([sources(theatre.shown, settled), sources(theatre.heard, settled)], ["b", "b"]);
    assertUnbroken(theatre, settled);
    finish(theatre);
  });

  for (const bridge of [[], ["video2", "audio"]]) {
    test(`a planned change to a source that lags by ${lag} ms is a clean cut, with ${bridge.length} bridges`, async () => {
      const theatre = open(bridge);
      await theatre.run(11_992);
      theatre.source = "b";
      await theatre.run(12_000);
      const [shown, heard] = [since(theatre.shown, 110_000), since(theatre.heard, 110_000)];
      assert.deepEqual([sources(shown, 0), sources(heard, 0), longestSkip(shown)], ["a b", "a b", 40]);
      assertBetween(longestGap(heard), 19, lag + 60, "the longest silence");
      assertUnbroken(theatre, 113_200);
      finish(theatre);
    });

    test(`the sound is soon back from a standby that lags by ${lag} ms, with ${bridge.length} bridges and a card that takes ${cardDelay} ms`, async () => {
      const theatre = open(bridge);
      await theatre.run(10_000 + phase);
      const from = theatre.now;
      await theatre.failOver(740);
      await theatre.run(12_000);
      assertBetween(longestGap(since(theatre.heard, from - 1000)), 19, 2400, "the longest silence");
      assertUnbroken(theatre, from + 2600);
      finish(theatre);
    });
  }
}

test("the bridge gives way to a source whose sound is late only in part", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], soundBurst: 160, lag: { a: 0, b: 200 } }).open(true);
  await theatre.run(11_992);
  theatre.source = "b";
  await theatre.run(16_000);
  assert.equal(sources(theatre.heard, theatre.now - 9000), "b");
  assertUnbroken(theatre, theatre.now - 9000);
  finish(theatre);
});

for (const line of [8e6, 9e6, 12e6]) {
  test(`the bridge plays on while a line of ${line / 1e6} Mbit/s catches up after a stall`, async () => {
    const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"] }).open(true);
    await theatre.run(11_000);
    theatre.line = line;
    theatre.silent.add("near");
    await theatre.run(1200);
    theatre.silent.clear();
    await theatre.run(12_000);
    assertUnbroken(theatre, theatre.now - 14_000);
    finish(theatre);
  });
}

for (const [mode, early] of modes) {
  test(`${mode} keep their rendition when a standby that lags is a little later still soon after`, async () => {
    for (let phase = 100; phase < 2000; phase += 300) {
      const theatre = Object.assign(withLadder(), { lag: { a: 0, b: 400 } }).open(early);
      await theatre.run(20_000 + phase);
      await theatre.failOver(740);
      await theatre.run(1500);
      theatre.lag.b += 60;
      await theatre.run(12_000);
      assert.equal(runsOf(since(theatre.shown, 119_000).map(({ track }) => track)), "video");
      finish(theatre);
    }
  });
}

test("the bridge hides a source that fails between two groups", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], lag: { a: 0, b: 100 } }).open(true);
  await theatre.run(11_992);
  await theatre.failOver(740);
  await theatre.run(8000);
  assertUnbroken(theatre, 110_000);
  finish(theatre);
});

for (const seed of seeds(12)) {
  const draw = draws(seed);
  const [track, apart, joined, leap] = [seed % 2 ? "audio" : "video", 2400 + 250 * seed + draw(0, 249), 100_000 + 4 * draw(0, 499), seed % 4 < 2 ? 3_600_000 : 0];
  for (const [mode, early] of modes) {
    test(`${mode} are in step with the ${track} multiplexed ${apart} ms behind, and at a source whose times are ${leap} ms on`, async () => {
      const theatre = Object.assign(new Theatre(), { now: joined, trail: { [track]: apart }, offset: { b: leap } }).open(early);
      await theatre.run(30_000);
      assertUnbroken(theatre, joined + 10_000);
      await theatre.failOver(740);
      await theatre.run(30_000);
      assertUnbroken(theatre, theatre.now - 18_000);
      finish(theatre);
    });
  }

  const [budget, buffer] = seed % 3 ? [1000 + 7000 * (seed % 3), 1000] : [4000, 100];
  const [phase, stall] = [4 * draw(0, 499), budget - 2200 - draw(0, 400)];
  test(`every group is shown whole after a stall of ${stall} ms, with a budget of ${budget} ms and a buffer of ${buffer} ms`, async () => {
    const theatre = Object.assign(new Theatre(), { budget, buffer }).open();
    await theatre.run(10_000 + phase);
    theatre.silent.add("a");
    await theatre.run(stall);
    theatre.silent.clear();
    await theatre.run(30_000);
    assert.deepEqual([longestSkip(since(theatre.shown, 108_000)), longestSkip(since(theatre.heard, 108_000))], [40, 20]);
    assertUnbroken(theatre, theatre.now - 28_000);
    assertBetween(delay(theatre, theatre.shown), 2000, budget, "the delay");
    finish(theatre);
  });
}

test("a stock source's sound that is multiplexed 3 s behind its picture is in step", knownBug(/the sound's lag behind the picture is (29|30)\d\d/, "always", async () => {
  const theatre = Object.assign(new Theatre(), { stock: true, trail: { audio: 3000 } }).open();
  await theatre.run(20_000);
  assertInStep(theatre);
}));
