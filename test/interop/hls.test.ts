// hls.js and ffmpeg, both with their defaults.
import assert from "node:assert/strict";
import { test } from "node:test";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { decode } from "./harness/decode.ts";
import { type Relay, untilBothFillAPlaylist } from "./harness/mesh.ts";
import { followVideo } from "./harness/playback.ts";
import { until } from "./harness/process.ts";
import { channel, groupSeconds, sourceFaults, startStudio } from "./harness/studio.ts";

const url = (relay: Relay, file: string): string => `http://${relay.listen}/hls/${channel}/${file}`;
const get = (relay: Relay, file: string): Promise<Response> => fetch(url(relay, file), { signal: AbortSignal.timeout(40_000) });
const text = async (relay: Relay, file: string): Promise<string> => (await get(relay, file)).text();

/** A relay that has never carried the channel serves what the other has listed. */
async function assertColdRelayAnswers(warm: Relay, cold: Relay): Promise<void> {
  const segments = (await text(warm, "video.list.m3u8")).split("\n").filter((line) => line.endsWith(".m4s"));
  assert.equal(segments.length, 6);
  for (const segment of segments) {
    const response = await get(cold, segment);
    assert.equal(response.status, 200, segment);
    assert.equal(Buffer.from(await response.arrayBuffer()).toString("latin1", 4, 8), "moof");
  }
  assert.ok((await text(cold, "video.list.m3u8")).includes(segments.at(-1) ?? "?"));
}

for (const [fault, inflict] of Object.entries(sourceFaults)) {
  test(`HLS plays on when the source is ${fault}`, async (t) => {
    const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
    const studio = await startStudio(t);
    await untilBothFillAPlaylist(studio.mesh.edge, channel, groupSeconds * 1000);
    const index = url(studio.mesh.edge, "index.m3u8");
    const ffmpeg = decode(t, index);
    const page = await open("hls.js", `test/interop/pages/hls.html?url=${index}`);
    const playOn = await followVideo(t, "hls.js", page);
    await until("source a on screen", async () => (await sourceOnScreen(page)) === "a");

    await studio.midGroup();
    inflict(studio);
    await until("the splice to reach the screen", async () => (await sourceOnScreen(page)) === "b");
    await playOn(2.5);
    await assertColdRelayAnswers(studio.mesh.edge, studio.mesh.edge2);

    // A lost source may return, so only the stalled one, once both finish, makes an ending.
    if (fault === "stalled") {
      studio.active.feed.pipe(studio.active.publisher.stdin);
      studio.encoder.stdin.write("q");
      await page.waitForFunction(() => document.querySelector("video")?.ended);
      assert.match(await text(studio.mesh.edge, "audio.list.m3u8"), /#EXT-X-ENDLIST\n$/);
    } else {
      ffmpeg.process.stdin.write("q");
    }
    await ffmpeg.assertWhole(10);
  });
}
