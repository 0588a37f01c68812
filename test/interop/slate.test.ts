// Players through a source that goes black, the loss of both sources, the slate, and the return of both.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { monitorEventLoopDelay } from "node:perf_hooks";
import type { Readable } from "node:stream";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { Page } from "playwright-core";
import { inPage, isPlaying, recordVideo, startBrowser } from "./harness/browser.ts";
import { startRelay, untilBothFillAPlaylist, untilBothWork } from "./harness/mesh.ts";
import { example, observe, playerPage, steps } from "./harness/player.ts";
import { artifact, hitless, type Process, start, until, within } from "./harness/process.ts";
import { channel, frameRate, groupSeconds } from "./harness/studio.ts";

/** Follows the colour in the corner of a page's picture, and the longest that its host has kept it waiting, in seconds. */
async function follow(page: Page): Promise<() => Promise<{ colours: string[]; starved: number }>> {
  const record = await within("the page to answer", page.evaluateHandle(() => {
    const seen = { colours: [] as string[], starved: 0 };
    const context = new OffscreenCanvas(8, 8).getContext("2d", { willReadFrequently: true });
    let last = performance.now();
    setInterval(() => {
      [seen.starved, last] = [Math.max(seen.starved, (performance.now() - last) / 1000 - 0.1), performance.now()];
      const picture = (document.querySelector("hitless-player")?.shadowRoot ?? document).querySelector<HTMLVideoElement | HTMLCanvasElement>("video, canvas");
      if (!picture || !context) return;
      context.drawImage(picture, 0, 0);
      const colour = ["red", "green", "blue"].find((_, i) => (context.getImageData(4, 4, 1, 1).data[i] ?? 0) > 100) ?? "black";
      if (seen.colours.at(-1) !== colour) seen.colours.push(colour);
    }, 100);
    return seen;
  }));
  return () => within("the page to answer", record.jsonValue());
}

void test("no player freezes through a black source, the loss of both, and their return", async (t) => {
  const open = await startBrowser(t, [example, "test/interop/pages/hls.ts", "test/interop/pages/shaka.ts"]);
  const ingress = await startRelay(t, "ingress", []);
  const edge = await startRelay(t, "edge", [ingress.listen]);

  // As people save one: another size and frame rate, B-frames, one keyframe, and an index at its end.
  const file = artifact(t, "slate.mp4");
  execFileSync("ffmpeg", ["-v", "error", "-y", "-f", "lavfi", "-i", "color=green:s=256x144:r=25[out0];sine=f=300:r=48000[out1]", "-t", "5", "-pix_fmt", "yuv420p", file]);
  start(t, "slate", hitless, ["publish", "--relay", `ws://${ingress.listen}`, "--slate", file, channel]);

  const output = (filters: string, pipe: number): string[] => [
    ["-vf", filters, "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-tune", "zerolatency", "-g", String(frameRate * groupSeconds), "-sc_threshold", "0"],
    ["-c:a", "aac", "-pes_payload_size", "0", "-flush_packets", "1", "-f", "mpegts", `pipe:${pipe}`],
  ].flat();
  const encoder = start(t, "ffmpeg", "ffmpeg", [
    ["-v", "error", "-re", "-f", "lavfi", "-i", `testsrc2=s=320x180:r=${frameRate}[out0];sine=r=48000[out1]`],
    output("drawbox=h=40:color=red:t=fill,drawbox@black=color=black:t=fill:enable=0", 1), output("drawbox=h=40:color=blue:t=fill", 3),
  ].flat());
  const setBlack = (on: boolean): unknown => encoder.stdin.write(`cdrawbox@black -1 enable ${Number(on)}\n`);
  const publish = (name: "a" | "b"): Process => {
    const publisher = start(t, `publish-${name}-${Date.now()}`, hitless, ["publish", "--relay", `ws://${ingress.listen}`, "--source", name, "--cost", name === "a" ? "0" : "10", channel]);
    (name === "a" ? encoder.stdout : (encoder.stdio[3] as Readable)).on("data", (chunk) => publisher.stdin.write(chunk));
    return publisher;
  };
  const [main, standby] = [publish("a"), publish("b")];
  await untilBothFillAPlaylist(edge, channel, groupSeconds * 1000);

  const index = `http://${edge.listen}/hls/${channel}/index.m3u8`;
  const library = await open("library", playerPage({ relays: `ws://${edge.listen}` }));
  const players = await Promise.all(["hls", "shaka"].map(async (name) => {
    const page = await open(name, `test/interop/pages/${name}.html?url=${index}`);
    await until(`${name} to play`, () => isPlaying(page));
    return { name, seen: await follow(page), read: await recordVideo(page) };
  }));
  await until("the library's player to play", () => inPage(library, () => (document.querySelector("hitless-player")?.stats.pictures ?? 0) > 30));
  const [seen, observed] = [await follow(library), await observe(library)];
  const shows = (colour: string): Promise<void> => until(`a ${colour} picture`, async () => (await seen()).colours.at(-1) === colour);

  const stalls = monitorEventLoopDelay();
  stalls.enable();
  await shows("red");
  setBlack(true);
  await shows("blue");
  standby.kill("SIGKILL");
  await shows("black");
  main.kill("SIGKILL");
  setBlack(false);
  await shows("green");
  assert.match(await (await fetch(index)).text(), /RESOLUTION=320x180/);
  await until("the outage to be known", async () => (await (await fetch(`http://${edge.admin}/status`)).text()).includes('"off_air"'));
  publish("a");
  publish("b");
  await untilBothWork(edge, channel);

  const all = [{ name: "the library's player", seen }, ...players];
  for (const player of all) await until(`${player.name} to be live again`, async () => /green.* (red|blue)$/.test((await player.seen()).colours.join(" ")));
  await sleep(groupSeconds * 1000);
  const { events, pictures } = await observed();
  assert.ok(events.some(({ type, detail }) => type === "sourcechange" && (detail as { source: string }).source === "slate"));
  assert.ok(steps(pictures.map(({ time }) => time)).every((step) => step > 0), "the picture never goes back");
  const freezes = [
    events.map(({ type }) => type).filter((type) => ["waiting", "unavailable", "error"].includes(type)),
    ...await Promise.all(players.map(async ({ read }) => (await read()).interruptions)),
  ];
  for (const [i, player] of all.entries()) {
    const { colours, starved } = await player.seen();
    // Either source may be back first.
    const got = { story: colours.join(" ").replace(/green (blue red|blue|red)$/, "green live"), freezes: freezes[i] };
    const want = { story: "red black blue black green live", freezes: [] };
    // A freeze says nothing of the relays if the host held up the page, or this process, through which the feeds pass. Such a run is void.
    const waited = Math.max(starved, stalls.max / 1e9);
    t.diagnostic(`${player.name}: ${JSON.stringify(got)}; kept waiting for ${waited.toFixed(2)} s`);
    if (!isDeepStrictEqual(got, want) && waited > 0.2) t.skip(`the host kept ${player.name} waiting for ${waited.toFixed(1)} s`);
    else assert.deepEqual(got, want, player.name);
  }
});
