// The stock player, with its default settings.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { inPage, sourceOnScreen, startBrowser, transports } from "./harness/browser.ts";
import { artifact, until } from "./harness/process.ts";
import { channel, frameRate, sourceFaults, startStudio } from "./harness/studio.ts";

/** The player's own threshold for showing that it has stalled. */
const freezeMs = 500;
/** The player reports its place in the sound only every 50 ms or so. */
const inStepMs = 200;
const audioFrameMs = 1024 / 48;

const steps = (values: number[]): number[] => values.slice(1).map((value, i) => value - (values[i] ?? NaN));
const position = (page: Page): Promise<number> => inPage(page, () => observed.shown.at(-1)?.video ?? 0);

async function check(t: TestContext, name: string, page: Page, from: number): Promise<void> {
  await until("8 s more of pictures", async () => (await position(page)) > from + 8000);
  const all = await inPage(page, () => observed);
  await page.screenshot({ path: artifact(t, `${name}.png`) });
  const [video, audio] = [all.decoded.video.filter((ts) => ts >= from), all.decoded.audio.filter((ts) => ts >= from)];
  const shown = all.shown.filter((picture) => picture.video >= from);
  const longest = Math.max(...steps(shown.map(({ at }) => at)));
  const drift = Math.max(...shown.map((picture) => Math.abs(picture.video - (picture.audio ?? Infinity))));
  t.diagnostic(
    `${name}: decoded ${video.length} pictures and ${audio.length} audio frames, showed ${shown.length}; ` +
      `longest still ${Math.round(longest)} ms, sound at most ${Math.round(drift)} ms off`,
  );

  assert.ok(video.length >= 8 * frameRate && audio.length >= 8000 / audioFrameMs);
  assert.deepEqual(steps(video).filter((step) => Math.abs(step - 1000 / frameRate) > 1), [], "every picture is decoded, once");
  assert.deepEqual(steps(audio).filter((step) => Math.abs(step - audioFrameMs) > 1), [], "all sound is decoded, once");
  assert.ok(longest < freezeMs, "the picture never freezes");
  assert.ok(drift < inStepMs, "sound stays in step");
  assert.equal(await sourceOnScreen(page), "b");
}

for (const [fault, inflict] of Object.entries(sourceFaults)) {
  test(`moq-watch plays on when the source is ${fault}`, async (t) => {
    const open = await startBrowser(t, ["test/interop/pages/watch.ts"]);
    const studio = await startStudio(t);
    const path = `test/interop/pages/watch.html?url=http://${studio.mesh.edge.listen}/&name=${channel}`;
    const players = await Promise.all(transports.map(async (name) => ({ name, page: await open(name, path, name) })));
    for (const { name, page } of players) {
      await until(`${name} to play`, () => inPage(page, () => observed.shown.length > 15 && !!observed.shown.at(-1)?.audio));
      await until(`${name} to show source a`, async () => (await sourceOnScreen(page)) === "a");
    }
    await studio.midGroup();
    inflict(studio);
    await Promise.all(players.map(async ({ name, page }) => check(t, name, page, await position(page))));
  });
}
