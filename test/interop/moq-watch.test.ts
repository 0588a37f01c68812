// The stock player, with its default settings.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { inPage, sourceOnScreen, startBrowser, transports } from "./harness/browser.ts";
import { untilBothWork } from "./harness/mesh.ts";
import { artifact, until } from "./harness/process.ts";
import { channel, frameRate, sourceFaults, startStudio, type Studio } from "./harness/studio.ts";
import type { Observed } from "./pages/watch.ts";

/** The player's own threshold for showing that it has stalled. */
const freezeMs = 500;
const inStepMs = 150;
/** What the player reports of its sound includes the browser's own delays, which are hundreds of ms on a busy machine. */
const playingMs = 1000;
/** On idle cores it is held to this. The player reports its place in the sound only every 50 ms or so. */
const playedInStepMs = 200;
const audioFrameMs = 1024 / 48;

const steps = (values: number[]): number[] => values.slice(1).map((value, i) => value - (values[i] ?? NaN));
const worstLag = (shown: Observed["shown"]): number => Math.max(...shown.map(({ lag }) => Math.abs(lag)));
const offAsPlayed = (shown: Observed["shown"]): number[] => shown.map(({ video, audio }) => Math.abs(video - (audio ?? Infinity)));
const playedInStep = (shown: Observed["shown"]): boolean => !process.env.HITLESS_TEST_IDLE || Math.max(...offAsPlayed(shown)) < playedInStepMs;
const position = (page: Page): Promise<number> => inPage(page, () => observed.shown.at(-1)?.video ?? 0);

/** Whether the last 60 pictures, a group's worth, had their sound in step. The first groups are slow, since the browser is still starting. */
async function hasSettled(page: Page): Promise<boolean> {
  const shown = await inPage(page, () => observed.shown.slice(-60));
  return shown.length === 60 && worstLag(shown) < inStepMs && playedInStep(shown);
}

async function check(t: TestContext, page: Page, from: number, standbyLeads: boolean): Promise<void> {
  await until("8 s more of pictures", async () => (await position(page)) > from + 8000);
  const all = await inPage(page, () => observed);
  await page.screenshot({ path: artifact(t, "player.png") });
  const [video, audio] = [all.decoded.video.filter((ts) => ts >= from), all.decoded.audio.filter((ts) => ts >= from)];
  const shown = all.shown.filter((picture) => picture.video >= from);
  const longest = Math.max(...steps(shown.map(({ at }) => at)));
  const lag = worstLag(shown);
  const reported = offAsPlayed(shown);
  t.diagnostic(
    `decoded ${video.length} pictures and ${audio.length} audio frames, showed ${shown.length}; ` +
      `longest still ${Math.round(longest)} ms, sound at most ${Math.round(lag)} ms off as received and ${Math.round(Math.max(...reported))} ms as played`,
  );

  assert.ok(video.length >= 8 * frameRate && audio.length >= 8000 / audioFrameMs);
  assert.deepEqual(steps(video).filter((step) => Math.abs(step - 1000 / frameRate) > 1), [], "every picture is decoded, once");
  assert.deepEqual(steps(audio).filter((step) => Math.abs(step - audioFrameMs) > 1), [], "all sound is decoded, once");
  assert.ok(longest < freezeMs, "the picture never freezes");
  assert.ok(lag < inStepMs, "sound stays in step");
  assert.ok(reported.filter((ms) => ms < playingMs).length > shown.length / 2, "the sound plays");
  // A standby's lead moves the picture at once, and the sound only when a group has been decoded as quickly as before.
  if (standbyLeads) await until("the sound to be in step again", () => hasSettled(page));
  else assert.ok(playedInStep(shown), "sound is played in step");
  assert.equal(await sourceOnScreen(page), "b");
}

async function playThrough(t: TestContext, transport: (typeof transports)[number], inflict: (studio: Studio) => unknown, skewMs = 0): Promise<void> {
  const open = await startBrowser(t, ["test/interop/pages/watch.ts"]);
  const studio = await startStudio(t, skewMs);
  await untilBothWork(studio.mesh.edge, channel);
  const page = await open("player", `test/interop/pages/watch.html?url=http://${studio.mesh.edge.listen}/&name=${channel}`, transport);
  try {
    await until("it to play in step", () => hasSettled(page));
    await until("it to show source a", async () => (await sourceOnScreen(page)) === "a");
    await studio.midGroup();
    inflict(studio);
    await check(t, page, await position(page), skewMs < 0);
  } finally {
    await writeFile(artifact(t, "observed.json"), await inPage(page, () => JSON.stringify(observed)));
  }
}

// Each page has a test to itself. Two would decode their groups at the same moment, and on two cores hold up each other's sound.
for (const [fault, inflict] of Object.entries(sourceFaults)) {
  for (const transport of transports) {
    test(`moq-watch plays on over ${transport} when the source is ${fault}`, (t) => playThrough(t, transport, inflict));
  }
}

// Two encoders are never quite in step.
test("moq-watch plays on when a standby that lags takes over", (t) => playThrough(t, transports[0], sourceFaults.killed, 150));
test("moq-watch plays on when a standby that leads takes over", (t) => playThrough(t, transports[1], sourceFaults.stalled, -150));
