// The example page of web/, when the only source left is unlike the one before.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { inPage, isPlaying, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Relay, startMesh } from "./harness/mesh.ts";
import { hitless, type Process, start, until } from "./harness/process.ts";
import { channel, groupSeconds } from "./harness/studio.ts";

const x264 = "-c:v libx264 -preset veryfast -tune zerolatency -sc_threshold 0";
const av1 = "-c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -keyint_min 30";

/** Starts source a, which is red, or the costlier b, which is blue. */
function startSource(t: TestContext, name: "a" | "b", relay: Relay, offset: number, codecs: string): Process {
  const encoder = start(t, `ffmpeg-${name}`, "ffmpeg", [
    `-v error -re -f lavfi -i color=${name === "a" ? "red" : "blue"}:s=160x90:r=15[out0];sine=r=48000[out1] -threads 1 -g 30 ${codecs}`,
    `-output_ts_offset ${offset} -avoid_negative_ts disabled -use_editlist 0`,
    "-f mp4 -movflags empty_moov+delay_moov+default_base_moof+frag_discont -frag_duration 1 -",
  ].join(" ").split(" "));
  const args = ["publish", "--relay", `ws://${relay.listen}`, "--source", name, "--cost", name === "a" ? "0" : "10", channel];
  const publisher = start(t, `publish-${name}`, hitless, args);
  encoder.stdout.pipe(publisher.stdin);
  return publisher;
}

const progress = (page: Page) => inPage(page, () => {
  const video = document.querySelector<HTMLVideoElement & { webkitAudioDecodedByteCount: number }>("video");
  return { seconds: video?.currentTime ?? 0, sound: video?.webkitAudioDecodedByteCount ?? 0, error: video?.error?.message };
});

for (const [what, codecs, restarted] of [
  ["a standby in 44.1 kHz stereo", `${x264} -c:a aac -ar 44100 -ac 2`, false],
  ["a standby in AV1 and Opus", `${av1} -c:a libopus`, false],
  ["a standby without sound", `${x264} -an`, false],
  ["an encoder that restarts with earlier times", `${x264} -c:a aac -ac 6`, true],
] as const) {
  test(`the example plays on from ${what}`, async (t) => {
    const open = await startBrowser(t, ["web/example/main.ts"]);
    const mesh = await startMesh(t);
    const offset = Math.floor(Date.now() / 1000 / groupSeconds) * groupSeconds;
    const main = startSource(t, "a", mesh.ingressA, offset, `${x264} -c:a aac -ac 6`);
    if (!restarted) startSource(t, "b", mesh.ingressB, offset, codecs);
    const page = await open("page", `web/example/?channel=${channel}&relays=http://${mesh.edge.listen}`, "websocket");
    await until("the main source to play", async () => (await isPlaying(page)) && (await sourceOnScreen(page)) === "a");

    main.kill("SIGKILL");
    if (restarted) startSource(t, "b", mesh.ingressB, 1000, codecs);
    await until("the other source to be shown", async () => (await sourceOnScreen(page)) === "b");
    const before = await progress(page);
    await until("it to play on", async () => (await progress(page)).seconds > before.seconds + 2 * groupSeconds);
    const after = await progress(page);
    assert.equal(after.error, undefined);
    assert.equal(after.sound > before.sound, !codecs.endsWith("-an"), "its sound is decoded, if it has any");
  });
}
