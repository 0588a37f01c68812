// The player between two encoders that share no clock. `finish` checks that no moment was played twice.
import assert from "node:assert/strict";
import { test } from "node:test";
import { assertBetween, assertUnbroken, draws, finish, longestGap, runsOf, seeds, since, withLadder } from "./audience.ts";

for (const seed of seeds(16)) {
  const draw = draws(seed);
  const [later, skew, phase] = [120 * seed - 900 + draw(0, 119), draw(-450, 450), 4 * draw(0, 499)];
  const pair = { keyframes: { a: 0, b: later }, lag: { a: Math.max(-skew, 0), b: Math.max(skew, 0) } };
  const between = `between encoders ${later} ms apart, with a skew of ${skew}`;

  for (const bridge of [[], ["video2", "audio"]]) {
    test(`early frames with ${bridge.length} bridges repeat nothing at a stall, a failover or a failback ${between}`, async () => {
      const theatre = Object.assign(withLadder(), pair, { bridge }).open(true);
      const stall = async (): Promise<void> => {
        await theatre.run(10_000 + phase);
        theatre.silent.add("near");
        await theatre.run(1200);
        theatre.silent.clear();
        await theatre.run(8000);
      };
      await stall();
      await theatre.failOver(740);
      await theatre.run(4000);
      theatre.silent.clear();
      await stall();
      await theatre.runTo((2000 + later + pair.lag.b) % 2000);
      theatre.source = "a";
      await theatre.run(10_000);
      assertUnbroken(theatre, theatre.now - 4000);
      assert.equal(theatre.shown.at(-1)?.source, "a");
      finish(theatre);
    });
  }

  test(`early frames are heard as soon as they come after a failover ${between}`, async () => {
    const theatre = Object.assign(withLadder(), pair).open(true);
    await theatre.run(10_000 + phase);
    await theatre.failOver(740);
    await theatre.run(8000);
    assertBetween(longestGap(since(theatre.heard, 109_000)), 19, 2600, "the longest silence");
    assertBetween(longestGap(since(theatre.heard, 109_000)) - longestGap(since(theatre.shown, 109_000)), -600, 600, "the silence less the still");
    finish(theatre);
  });

  for (const how of ["the viewer", "the ladder"]) {
    test(`whole groups repeat nothing when ${how} changes rendition ${between}`, async () => {
      const theatre = Object.assign(withLadder(), pair, { source: "b", strays: { video: "a", video1: "a" } }).open();
      if (how === "the viewer") theatre.player.choose({ rendition: "video2" });
      await theatre.run(10_000 + phase);
      if (how === "the viewer") theatre.player.choose({ rendition: "video" });
      await theatre.run(20_000);
      assert.equal(runsOf(theatre.shown.map(({ source }) => source)), "b a");
      assertBetween(longestGap(since(theatre.shown, 104_000)), 40, 3200, "the longest still");
      finish(theatre);
    });
  }
}

test("the bridge shortens a failover between encoders that have the same keyframes and no common clock", async () => {
  const theatre = Object.assign(withLadder(), { keyframes: { a: 0, b: 0 }, bridge: ["video2", "audio"] }).open(true);
  await theatre.run(10_300);
  await theatre.failOver(740);
  await theatre.run(6000);
  assertBetween(longestGap(since(theatre.shown, 109_000)), 500, 580, "the longest still");
  finish(theatre);
});

for (const audio of [withLadder().audio, {}]) {
  test(`the bridge hides a failover between two ingests of one encoder, with ${Object.keys(audio).length} sounds`, async () => {
    const theatre = Object.assign(withLadder(), { keyframes: { a: 0, b: 0 }, twins: true, audio, bridge: ["video2", "audio"] }).open(true);
    await theatre.run(30_300);
    await theatre.failOver(740);
    await theatre.run(6000);
    assertBetween(longestGap(since(theatre.shown, 129_000)), 40, 64, "the longest still");
    finish(theatre);
  });
}
