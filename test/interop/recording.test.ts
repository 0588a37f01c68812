// Seeking in a recording that has an outage.
import assert from "node:assert/strict";
import { globSync, rmSync } from "node:fs";
import { basename, join } from "node:path";
import { test } from "node:test";
import { startBrowser } from "./harness/browser.ts";
import { freeAddress, startRelay } from "./harness/mesh.ts";
import { artifact, hitless, start, until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

void test("hls.js and Shaka pass an outage in a recording, after seeks in both directions", async (t) => {
  const [relay, listen, folder] = [await startRelay(t, "relay", []), await freeAddress(), artifact(t, "kept")];
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  startSources(t, { name: "a", relay, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  rmSync(folder, { recursive: true, force: true });
  start(t, "record", hitless, ["record", "--relay", `ws://${relay.listen}`, "--to", folder, "--listen", listen, channel]);
  const stored = (track: string) => globSync(join(folder, "*/*", track, "*.m4s")).map((file) => ({ file, number: parseInt(basename(file)) }));
  await until("16 groups", () => stored("video").length >= 16);
  const [first, end] = [Math.min(...stored("video").map(({ number }) => number)), Math.floor(Date.now() / 1000) - 1];
  for (const { file, number } of stored("*")) if (number >= first + 4 && number < first + 9) rmSync(file);
  const url = `http://${listen}/hls/${channel}/index.m3u8?start=${end - 3600}&end=${end}`;
  const open = await startBrowser(t, ["test/interop/pages/hls.ts", "test/interop/pages/shaka.ts"]);
  await until("the outage to be 10 s old", () => stored("video").some(({ number }) => number >= first + 22));

  for (const player of ["hls", "shaka"]) {
    const page = await open(player, `test/interop/pages/${player}.html?url=${encodeURIComponent(url)}`);
    const [video, errors] = [page.locator("video"), [] as string[]];
    page.on("console", (message) => /fragGap|fatal|Shaka:/.test(message.text()) && errors.push(message.text()));
    const playsPast = (seconds: number) => until(`${player} to pass ${seconds} s`, () => video.evaluate((v: HTMLVideoElement, s) => !v.seeking && v.currentTime > s, seconds));
    const seek = (seconds: number) => video.evaluate(async (v: HTMLVideoElement, s) => { v.currentTime = s; await v.play(); }, seconds);
    await playsPast(0.5);
    await seek(7);
    await playsPast(7.2);
    await seek(2.5);
    await playsPast(5);
    assert.deepEqual(errors, []);
    await page.close();
  }
});
