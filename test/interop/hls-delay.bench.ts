// How far hls.js and Shaka are behind on paced parts, by where in a group they join. They join one at a time, since
// the time that a player takes to start stays in its delay. GROUP is in seconds (2).
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { describeCourse, follow, players, startSteered } from "./harness/steered.ts";

const group = Number(process.env.GROUP ?? 2);

void test("players join at eight places in a group", async (t) => {
  const rig = await startSteered(t, group);
  for (const [player, script] of Object.entries(players)) {
    for (let phase = 0; phase < 1; phase += 0.13) {
      const page = await rig.open(player, `test/interop/pages/${script}.html?url=${rig.url("low.m3u8")}&later`);
      const read = await follow(page);
      await rig.midGroup(phase * group);
      const joined = Date.now();
      await page.evaluate(() => dispatchEvent(new Event("go")));
      await sleep(4000);
      const { started } = await read(joined, Date.now());
      const course = await read(started + 500, Date.now());
      console.log(`${player} at ${phase.toFixed(2)}\tdelay ${course.delay.toFixed(2)} s, after a start of ${started - joined} ms, ${describeCourse(course)}`);
      await page.close();
    }
  }
});
