// What a broadcaster's feed has besides a picture, as hls.js sees it.
import assert from "node:assert/strict";
import type { Readable } from "node:stream";
import { test } from "node:test";
import { inPage, recordVideo, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Cue, sectionOf, withCues } from "./harness/cues.ts";
import { type Relay, startRelay, untilBothFillAPlaylist } from "./harness/mesh.ts";
import { hitless, start, until } from "./harness/process.ts";
import { channel } from "./harness/studio.ts";

const offset = 1000;
const out: Cue = { event: 7, at: offset + 13, lasts: 20 };
const cues = [out, { event: 7, at: offset + 32 }];

async function tags(relay: Relay, track: string): Promise<string[]> {
  const response = await fetch(`http://${relay.listen}/hls/${channel}/${track}.list.m3u8`);
  return (await response.text()).split("\n").filter((line) => line.startsWith("#EXT-X-DATERANGE"));
}

test("hls.js has a break once through a failover, and the sound that it can play", async (t) => {
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const relay = await startRelay(t, "relay", []);
  const other = await startRelay(t, "other", [relay.listen]);

  // Chromium has no AC-3, which the feed lists first.
  const inputs = ["color=red:s=160x90:r=30", "color=blue:s=160x90:r=30", "sine=r=48000"].flatMap((source) => ["-re", "-f", "lavfi", "-i", source]);
  const outputs = ["pipe:1", "pipe:3"].flatMap((pipe, i) => [
    ["-map", `${i}:v`, "-map", "2", "-map", "2", "-map", "2", "-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", "30", "-sc_threshold", "0"],
    ["-c:a", "aac", "-c:a:0", "ac3", "-metadata:s:a", "language=eng", "-disposition:a:1", "visual_impaired"],
    ["-output_ts_offset", String(offset), "-muxdelay", "0", "-pes_payload_size", "0", "-flush_packets", "1", "-f", "mpegts", pipe],
  ].flat());
  const encoder = start(t, "ffmpeg", "ffmpeg", ["-v", "error", ...inputs, ...outputs]);
  const [main] = [encoder.stdout, encoder.stdio[3] as Readable].map((feed, i) => {
    const args = ["publish", "--relay", `ws://${relay.listen}`, "--source", `s${i}`, "--cost", String(10 * i), "--group", "1s", channel];
    const publisher = start(t, `publish-${i}`, hitless, args);
    feed.pipe(withCues(cues)).on("data", (chunk) => publisher.stdin.write(chunk));
    return publisher;
  });
  await untilBothFillAPlaylist(relay, channel, 1000);
  const page = await open("hls.js", `test/interop/pages/hls.html?url=http://${relay.listen}/hls/${channel}/index.m3u8`);
  const ranges = (): Promise<string | undefined> => inPage(page, () => document.documentElement.dataset.ranges);

  await until("the break to begin", async () => (await ranges()) === "SCTE35-OUT 20 ");
  assert.equal(await inPage(page, () => document.documentElement.dataset.sound), "en\nen public.accessibility.describes-video");
  main?.kill("SIGKILL");
  await until("the standby on screen", async () => (await sourceOnScreen(page)) === "b");
  const read = await recordVideo(page);
  await until("hls.js to play on", async () => (await read()).frames > 60);

  // The other relay has never been asked for the channel.
  const listed = await tags(relay, "video");
  assert.equal(listed.length, 1);
  assert.ok(listed[0]?.endsWith(`SCTE35-OUT=0x${sectionOf(out).toString("hex").toUpperCase()}`));
  assert.deepEqual(await tags(other, "audio"), listed);

  await until("the break to end", async () => (await ranges())?.includes("SCTE35-IN") === true);
  assert.equal(await ranges(), "SCTE35-OUT SCTE35-IN 20 19");
});

test("hls.js and Shaka play a feed's MP2 when its other sound is AC-3, and its language only on request", async (t) => {
  const players = ["hls", "shaka"];
  const open = await startBrowser(t, players.map((name) => `test/interop/pages/${name}.ts`));
  const relay = await startRelay(t, "relay", []);
  const encoder = start(t, "ffmpeg", "ffmpeg", [
    ["-v", "error", ...["color=red:s=160x90:r=30", "sine=r=48000"].flatMap((source) => ["-re", "-f", "lavfi", "-i", source])],
    ["-map", "0", "-map", "1", "-map", "1", "-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", "30", "-sc_threshold", "0"],
    ["-c:a:0", "ac3", "-c:a:1", "mp2", "-ac", "2", "-metadata:s:a:0", "language=eng", "-metadata:s:a:1", "language=deu"],
    ["-muxdelay", "0", "-pes_payload_size", "0", "-flush_packets", "1", "-f", "mpegts", "-"],
  ].flat());
  const publisher = start(t, "publish", hitless, ["publish", "--relay", `ws://${relay.listen}`, "--group", "1s", channel]);
  encoder.stdout.on("data", (chunk) => publisher.stdin.write(chunk));
  const folder = `http://${relay.listen}/hls/${channel}`;
  await until("a full playlist", async () => (await (await fetch(`${folder}/audio-deu.list.m3u8`)).text()).split("#EXTINF").length > 6);
  for (const { player, language } of players.flatMap((player) => ["de", ""].map((language) => ({ player, language })))) {
    const name = `${player}-${language}`;
    const page = await open(name, `test/interop/pages/${player}.html?url=${folder}/index.m3u8&language=${language}`);
    await until(`a picture in ${name}`, async () => (await sourceOnScreen(page)) === "a");
    const read = await recordVideo(page);
    await until(`${name} to play on`, async () => (await read()).frames > 150);
    const sound = await page.locator("video").evaluate((video) => Reflect.get(video, "webkitAudioDecodedByteCount") as number);
    // Silence has a third of the feed's bitrate.
    assert.ok(sound > 100_000 / (language ? 1 : 3), `${name} has decoded ${sound} bytes of sound`);
    assert.equal(await inPage(page, () => document.documentElement.dataset.language), language || "zxx", name);
    await page.close();
  }
});
