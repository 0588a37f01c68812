// hls.js and ffmpeg, both with their defaults, play on through what happens to real feeds. Neither is reloaded.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, get, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { availableParallelism } from "node:os";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { inPage, isPlaying, recordVideo, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Relay, startRelay, untilBothFillAPlaylist, untilRoutes } from "./harness/mesh.ts";
import { hitless, start, until } from "./harness/process.ts";
import { type Source, startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

interface Feed {
  /** The first timestamp, in seconds. */
  offset: number;
  /** The sample rate, or 0 for no sound. */
  rate?: number;
  sizes?: string[];
  /** More options for ffmpeg. */
  options?: string[];
}

/** A source whose groups last 1 s. */
function source(relay: Relay, name: "a" | "b", { offset, rate = 48_000, sizes = ["160x90"], options = [] }: Feed): Source {
  const encoding = (input: number): string[] => [
    sizes.flatMap((size, i) => ["-map", `${input}:v`, `-s:v:${i}`, size]),
    ["-map", `${input}:a?`, "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-tune", "zerolatency", "-c:a", "aac", "-ac", "2"],
    ["-g", String(frameRate), "-sc_threshold", "0", "-max_interleave_delta", "500000", ...options],
  ].flat();
  return { name, relay, frameRate, rate, offset, encoding, publishing: ["--group", "1s"] };
}

interface Players {
  page: Page;
  /** What ffmpeg has decoded: pictures of each source, and frames of sound. */
  decoded: { a: number; b: number; sound: number };
}

async function startPlayers(t: TestContext, relay: Relay): Promise<Players> {
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const index = `http://${relay.listen}/hls/${channel}/index.m3u8`;
  const page = await open("hls.js", `test/interop/pages/hls.html?url=${index}`);
  const decoded = { a: 0, b: 0, sound: 0 };
  // Blue is the darker colour, and becomes black, whose checksum is 0.
  const output = ["-vf", "format=gray,scale=2:2,lut=y='gt(val,55)'", "-f", "framecrc", "-flush_packets", "1", "-max_interleave_delta", "1", "-"];
  createInterface(start(t, "ffmpeg", "ffmpeg", ["-v", "warning", "-i", index, ...output]).stdout).on("line", (line) => {
    if (line.startsWith("1,")) decoded.sound++;
    if (line.startsWith("0,")) decoded[Number(line.split(",")[5]) === 0 ? "b" : "a"]++;
  });
  await until("both players to start", async () => decoded.a > 0 && (await isPlaying(page)) && (await sourceOnScreen(page)) === "a");
  return { page, decoded };
}

/** Waits until both players have had so many more seconds of picture and sound from a source. */
async function playOn({ page, decoded }: Players, source: "a" | "b", seconds: number): Promise<void> {
  await until(`hls.js to show ${source}`, async () => (await sourceOnScreen(page)) === source);
  const [read, before] = [await recordVideo(page), { ...decoded }];
  await until("hls.js to play on", async () => (await read()).frames > seconds * frameRate);
  await until(`ffmpeg to play ${source}`, () => decoded[source] > before[source] + seconds * frameRate && decoded.sound > before.sound + seconds * 40);
  assert.equal(await inPage(page, () => document.querySelector("video")?.error), null);
}

async function onAir(t: TestContext, feed: Omit<Feed, "offset">, standby?: Omit<Feed, "offset">, offset = 1000) {
  const relay = await startRelay(t, "relay", []);
  const began = performance.now();
  const main = startSources(t, source(relay, "a", { ...feed, offset }), standby && source(relay, "b", { ...standby, offset }));
  await (standby ? untilBothFillAPlaylist(relay, channel, 1000) : untilRoutes(relay, channel, 1));
  return { relay, main, players: await startPlayers(t, relay), clock: () => offset + Math.round((performance.now() - began) / 1000) };
}

/** Repeats a page's requests while its relay is away, as a load balancer would. hls.js gives up a playlist if its connection is refused. */
async function retryRequests(t: TestContext, page: Page): Promise<void> {
  await page.route(/\/hls\//, async (route) => {
    while (!t.signal.aborted && !page.isClosed()) {
      try {
        await route.fulfill({ response: await route.fetch() });
        return;
      } catch {
        await sleep(50);
      }
    }
  });
}

/** Is such a balancer for a page that needs its browser's cache, which Playwright's routes turn off. It records the relay's answers. */
async function startBalancer(t: TestContext, relay: Relay): Promise<{ port: number; statuses: number[] }> {
  const statuses: number[] = [];
  const pass = (request: IncomingMessage, response: ServerResponse): void => {
    get(`http://${relay.listen}${request.url ?? ""}`, { headers: request.headers }, (answer) => {
      statuses.push(answer.statusCode ?? 0);
      if (response.destroyed) answer.destroy(); // the player has given this request up
      else pipeline(answer, response.writeHead(answer.statusCode ?? 0, answer.headers), () => undefined);
    }).on("error", () => t.signal.aborted || response.headersSent || setTimeout(pass, 50, request, response));
  };
  const server = createServer(pass).listen({ host: "127.0.0.1", port: 0, signal: t.signal });
  await once(server, "listening");
  return { port: (server.address() as AddressInfo).port, statuses };
}

// These wait far more than they work, but each keeps several cores busy while its browser starts.
void describe("HLS players go on", { concurrency: Math.max(Math.floor(availableParallelism() / 6), 3) }, () => {
  void test("after an outage that outlasts the playlist", async (t) => {
    const { relay, main, players, clock } = await onAir(t, {});
    main.kill("SIGKILL");
    await sleep(14_000);
    startSources(t, source(relay, "b", { offset: clock() }));
    await playOn(players, "b", 4);
  });

  for (const [name, offset] of [["from 0", 0], ["an hour ahead", 4600], ["a day ahead", 90_000]] as const) {
    void test(`after a restart that counts ${name}, with a larger picture`, async (t) => {
      const { relay, main, players } = await onAir(t, {});
      main.kill("SIGKILL");
      startSources(t, source(relay, "b", { offset, sizes: ["320x180"] }));
      await playOn(players, "b", 4);
    });
  }

  const changes = { "counts from 0": () => ({ offset: 0 }), "has another sample rate": (now: number) => ({ offset: now, rate: 44_100 }) };
  for (const [name, feed] of Object.entries(changes)) {
    for (const offset of [1000, 86_400]) {
      void test(`in hls.js, on a relay that never saw the source before one that ${name}, after ${offset} s on air`, async (t) => {
        const { relay, main, players, clock } = await onAir(t, {}, undefined, offset);
        await retryRequests(t, players.page);
        main.kill("SIGKILL");
        startSources(t, source(relay, "b", feed(clock())));
        await playOn(players, "b", 2);
        await relay.restart();
        // This is more than the player can have buffered.
        const read = await recordVideo(players.page);
        await until("hls.js to play on", async () => (await read()).frames > 10 * frameRate);
      });
    }
  }

  void test("in hls.js, on a relay that has only seen a standby without sound", async (t) => {
    const { relay, main, players } = await onAir(t, {}, { rate: 0 });
    await retryRequests(t, players.page);
    main.kill("SIGKILL");
    await playOn(players, "b", 2);
    await relay.restart();
    const read = await recordVideo(players.page);
    await until("hls.js to play on", async () => (await read()).frames > 10 * frameRate);
  });

  void test("in hls.js, with the picture of a channel whose only sound is AC-3", async (t) => {
    const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, ["test/interop/pages/hls.ts"])];
    const encoding = "-v error -re -f lavfi -i color=red:s=160x90:r=10[out0];sine[out1] -c:v libx264 -tune zerolatency -g 10 -c:a ac3 -f mpegts -";
    start(t, "ffmpeg", "ffmpeg", encoding.split(" ")).stdout.pipe(start(t, "publish", hitless, ["publish", "--relay", `ws://${relay.listen}`, "--group", "1s", channel]).stdin);
    const index = `http://${relay.listen}/hls/${channel}/index.m3u8`;
    const page = await open("hls.js", `test/interop/pages/hls.html?url=${index}`);
    await until("hls.js to start", () => isPlaying(page));
    assert.match(await (await fetch(index)).text(), /ac-3/);
  });

  void test("in hls.js, behind a balancer whose relay restarts in an outage", async (t) => {
    const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, ["test/interop/pages/hls.ts"])];
    const main = startSources(t, source(relay, "a", { offset: 1000 }));
    const { port, statuses } = await startBalancer(t, relay);
    const page = await open("hls.js", `test/interop/pages/hls.html?url=http://127.0.0.1:${port}/hls/${channel}/index.m3u8`);
    let gaps = 0;
    page.on("console", (message) => (gaps += Number(message.text().includes("fragGap"))));
    await until("hls.js to start", () => isPlaying(page));
    main.kill("SIGKILL");
    await until("a few gaps", () => gaps >= 4);
    await relay.restart();
    await until("more answers than hls.js has retries", () => statuses.filter((status) => status !== 200).length >= 6);
    startSources(t, source(relay, "b", { offset: 1100 }));
    await until("hls.js to show b", async () => (await sourceOnScreen(page)) === "b");
  });

  void test("with a standby whose numbers are far behind", async (t) => {
    const { relay, main, players } = await onAir(t, {});
    startSources(t, source(relay, "b", { offset: 500 }));
    await untilRoutes(relay, channel, 2);
    await playOn(players, "a", 4);
    main.kill("SIGKILL");
    await playOn(players, "b", 6);
  });

  void test("in hls.js, as the first player of groups of 4 s", async (t) => {
    const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, ["test/interop/pages/hls.ts"])];
    startSources(t, { ...source(relay, "a", { offset: 1000, options: ["-g", String(4 * frameRate)] }), publishing: ["--group", "4s"] });
    const page = await open("hls.js", `test/interop/pages/hls.html?url=http://${relay.listen}/hls/${channel}/index.m3u8`);
    await until("hls.js to start", () => isPlaying(page));
  });

  void test("in hls.js, if it joins just after an outage", async (t) => {
    const { relay, main, players: { page }, clock } = await onAir(t, {});
    main.kill("SIGKILL");
    await sleep(8000);
    startSources(t, source(relay, "b", { offset: clock() }));
    const list = `http://${relay.listen}/hls/${channel}/video.list.m3u8`;
    await until("a segment after the gaps", async () => !/GAP\n.*\n.*\n$/.test(await (await fetch(list)).text()));
    await page.reload();
    await until("hls.js to start", () => isPlaying(page));
  });

  void test("through 14 s without sound", async (t) => {
    const { players } = await onAir(t, { options: ["-af", "aselect='not(between(t,10.5,24.5))'"] });
    await playOn(players, "a", 24);
    assert.equal((await (await recordVideo(players.page))()).ranges, 1, "its buffer has no hole");
  });

  void test("past groups that lack a keyframe", async (t) => {
    const { players } = await onAir(t, { options: ["-g", "999", "-force_key_frames", "expr:not(mod(n,30))*not(between(n,241,329))"] });
    await playOn(players, "a", 10);
  });

  const standbys = {
    "without sound": [{}, { rate: 0 }],
    "with another sample rate": [{}, { rate: 44_100 }],
    "with a larger picture of another profile": [{}, { sizes: ["320x180"], options: ["-pix_fmt", "yuv420p", "-profile:v", "baseline"] }],
    "without the rendition that they chose": [{ sizes: ["160x90", "320x180"] }, {}],
  } satisfies Record<string, [Omit<Feed, "offset">, Omit<Feed, "offset">]>;
  for (const [name, [feed, standby]] of Object.entries(standbys)) {
    void test(`with a standby ${name}`, async (t) => {
      const { main, players } = await onAir(t, feed, standby);
      main.kill("SIGKILL");
      await playOn(players, "b", 10);
    });
  }

  // No player changes codec, and a line-up would refuse this standby.
  void test("in silence, with a standby whose sound is Opus, and from there with a new index", async (t) => {
    const { main, players, players: { page } } = await onAir(t, {}, { options: ["-c:a", "libopus"] });
    let stopped: string | undefined;
    page.on("console", (message) => (stopped ??= /^hls.js: (\w+), fatal/.exec(message.text())?.[1]));
    main.kill("SIGKILL");
    await playOn(players, "b", 4);
    await page.reload();
    await until("hls.js to show b", async () => (await sourceOnScreen(page)) === "b");
    const read = await recordVideo(page);
    await until("hls.js to play on", async () => (await read()).frames > 10 * frameRate);
    assert.equal(stopped, undefined);
  });
});
