// Glass-to-glass delay: from a picture entering the encoder to its being on a player's screen.
// Each picture holds the time as a row of bars. Run it with: test/interop/run.sh test/interop/glass.bench.ts
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { startBrowser } from "./harness/browser.ts";
import { type Relay, startMesh, untilRoutes } from "./harness/mesh.ts";
import { startDelay } from "./harness/network.ts";
import { hitless, start, until, within } from "./harness/process.ts";
import { channel, frameRate } from "./harness/studio.ts";

const [width, height, bars] = [640, 360, 20];
/** Each player joins this often, at points spread over a group, since the delay depends on when it joins. */
const joins = 4;
const [settleMs, measureMs] = [6000, 4000];

const players = (relay: Relay): Record<string, string> => {
  const stock = (query: string): string => `test/interop/pages/watch.html?name=${channel}&url=http://${relay.listen}/${encodeURIComponent(query)}`;
  return {
    "moq-watch, whole": stock(""),
    "moq-watch, lowest": `${stock("?buffer=100")}&latency=real-time&hint=34`,
    "hitless-player, low": `web/example/?channel=${channel}&relays=http://${relay.listen}&latency=low`,
    "hitless-player": `web/example/?channel=${channel}&relays=http://${relay.listen}`,
    "hls.js": `test/interop/pages/hls.html?url=http://${relay.listen}/hls/${channel}/index.m3u8`,
  };
};

function startCamera(t: TestContext, relay: Relay, group: number): void {
  const encoder = start(t, "ffmpeg", "ffmpeg", [
    ["-v", "error", "-probesize", "32", "-f", "rawvideo", "-pix_fmt", "gray", "-s", `${width}x${height}`, "-r", String(frameRate), "-i", "-"],
    ["-f", "lavfi", "-i", "sine=r=48000", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-tune", "zerolatency"],
    ["-g", String(frameRate * group), "-sc_threshold", "0", "-c:a", "aac", "-output_ts_offset", "1000"],
    ["-avoid_negative_ts", "disabled", "-use_editlist", "0", "-max_interleave_delta", "500000", "-f", "mp4"],
    ["-movflags", "empty_moov+delay_moov+default_base_moof+frag_discont", "-frag_duration", "1", "-"],
  ].flat());
  encoder.stdout.pipe(start(t, "publish", hitless, ["publish", "--relay", `ws://${relay.listen}`, "--group", `${group}s`, channel]).stdin);
  void (async () => {
    for (let due = performance.now(); !t.signal.aborted; due += 1000 / frameRate) {
      await sleep(Math.max(0, due - performance.now()));
      const now = Date.now() % 2 ** bars;
      const row = Uint8Array.from({ length: width }, (_, x) => 255 * ((now >> Math.floor((x * bars) / width)) & 1));
      encoder.stdin.write(Buffer.alloc(width * height, row));
    }
  })();
}

/** The age in ms of the picture on a page, or undefined while it has none. */
function age(page: Page): Promise<number | undefined> {
  return within("the page to answer", page.evaluate((bars) => {
    const picture = (document.querySelector("hitless-player")?.shadowRoot ?? document).querySelector<HTMLVideoElement | HTMLCanvasElement>("video, canvas");
    const context = new OffscreenCanvas(8 * bars, 8).getContext("2d");
    if (!picture || !context) return undefined;
    const now = Date.now();
    context.drawImage(picture, 0, 0, 8 * bars, 8);
    const { data } = context.getImageData(0, 4, 8 * bars, 1);
    let taken = 0;
    for (let bar = 0; bar < bars; bar++) taken |= Number((data[4 * (8 * bar + 4)] ?? 0) > 128) << bar;
    return taken ? (now - taken) % 2 ** bars : undefined;
  }, bars));
}

async function medianAge(page: Page): Promise<number> {
  await until("a picture", async () => (await age(page)) !== undefined);
  await sleep(settleMs);
  const ages: number[] = [];
  for (const end = performance.now() + measureMs; performance.now() < end; ) {
    ages.push((await age(page)) ?? Infinity);
    await sleep(100);
  }
  return ages.sort((a, b) => a - b)[ages.length >> 1] ?? NaN;
}

for (const [group, roundTrip] of [[2, 0], [2, 80], [0.5, 0]] as const) {
  test(`glass to glass with groups of ${group} s and links of ${roundTrip} ms`, async (t) => {
    const open = await startBrowser(t, ["test/interop/pages/watch.ts", "test/interop/pages/hls.ts", "web/example/main.ts"]);
    const mesh = await startMesh(t, [], roundTrip ? (address) => startDelay(t, address, roundTrip) : undefined);
    startCamera(t, mesh.ingressA, group);
    await untilRoutes(mesh.edge, channel, 1);
    const delays = new Map<string, number[]>();
    for (let join = 0; join < joins; join++) {
      const period = 1000 * group;
      await sleep(period - (performance.now() % period) + (period * join) / joins);
      await Promise.all(Object.entries(players(mesh.edge)).map(async ([name, path]) => {
        const page = await open(name, path);
        const delay = await medianAge(page);
        delays.set(name, [...(delays.get(name) ?? []), delay]);
        await page.close();
      }));
    }
    for (const [name, all] of delays) t.diagnostic(`${name}: ${all.map((ms) => (ms / 1000).toFixed(2)).join(", ")} s`);
  });
}
