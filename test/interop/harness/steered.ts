// A secured mesh with a pair of sources, whose HLS players are steered from their own relay to a neighbour.
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { startBrowser } from "./browser.ts";
import { untilRoutes } from "./mesh.ts";
import { until, within } from "./process.ts";
import { startSecuredMesh } from "./secured.ts";
import { type Source, startSources } from "./sources.ts";
import { channel, frameRate } from "./studio.ts";

export const players = { "hls.js": "hls", shaka: "shaka" };

/** Starts that and a browser, and waits for a full playlist. `group` is in seconds. */
export async function startSteered(t: TestContext, group = 2) {
  const open = await startBrowser(t, Object.values(players).map((name) => `test/interop/pages/${name}.ts`), { ignoreHTTPSErrors: true });
  // Shaka gives up all the pathways of one host name together.
  const { relays, ca, token } = await startSecuredMesh(t, { own: "127.0.0.1", neighbour: "localhost", ingress: "localhost", second: "localhost" });
  const encoding = (input: number) => ["-map", String(input), "-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(group * frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const source: Source = { name: "a", relay: relays.ingress, frameRate, rate: 48_000, offset: 1000, encoding, scheme: "tls", publishing: ["--group", `${group}s`, "--ca", ca, "--token", token("--publish", channel)] };
  const main = startSources(t, source, { ...source, name: "b", relay: relays.second });
  await untilRoutes(relays.own, channel, 2);
  const jwt = token("--watch", channel);
  const url = (file: string): string => `https://${relays.own.listen}/hls/${channel}/${file}?jwt=${jwt}`;
  const { request } = await open("blank", "");
  const get = async (file: string): Promise<string> => (await request.get(url(file))).text();
  await until("an index that names a neighbour", async () => (await get("index.m3u8")).includes("//localhost:"));
  await until("a full playlist", async () => (await get("video.list.m3u8")).split("#EXTINF").length > 6);
  /** Waits until some seconds after the next group has come. */
  const midGroup = async (phase: number): Promise<void> => {
    const before = await get("video.list.m3u8");
    await until("the next segment", async () => (await get("video.list.m3u8")) !== before);
    await sleep(1000 * phase);
  };
  return { open, relays, ca, jwt, main, url, midGroup };
}

/** What a playhead did over some time, in seconds. */
export interface Course {
  leastBuffered: number;
  frozen: number;
  skipped: number;
}

/** What a page's did. `starved` is the longest that its host kept it waiting, and `delay` is at the end. */
export interface PageCourse extends Course {
  starved: number;
  /** The time of the first sample with anything buffered. */
  started: number;
  delay: number;
  interruptions: string[];
}

/** Samples a page's playhead, and returns a function that sums up the samples between two times. */
export async function follow(page: Page): Promise<(from: number, to: number) => Promise<PageCourse>> {
  const samples = await within("the page to answer", page.locator("video").evaluateHandle((video: HTMLVideoElement) => {
    const all: { at: number; time: number; end: number; delay: number; events: string[] }[] = [];
    const events: string[] = [];
    for (const type of ["waiting", "seeking", "error"]) video.addEventListener(type, () => events.push(type));
    setInterval(() => video.buffered.length > 0 && all.push({
      at: Date.now(), time: video.currentTime, end: video.buffered.end(video.buffered.length - 1), delay: Number(video.dataset.delay), events: events.splice(0),
    }), 50);
    return all;
  }));
  return async (from, to) => {
    const seen = (await within("the page to answer", samples.jsonValue())).filter(({ at }) => at >= from && at <= to);
    const steps = seen.slice(1).map(({ at, time }, i) => ({ wall: (at - (seen[i]?.at ?? 0)) / 1000, media: time - (seen[i]?.time ?? 0) }));
    const sum = (of: (step: { wall: number; media: number }) => number): number => steps.reduce((total, step) => total + of(step), 0);
    const skipped = sum(({ wall, media }) => (media - wall > 0.5 ? media - wall : 0));
    return {
      leastBuffered: Math.min(...seen.map(({ time, end }) => end - time)),
      frozen: Math.max(0, sum(({ wall, media }) => wall - media) + skipped),
      skipped,
      starved: Math.max(...steps.map(({ wall }) => wall)),
      started: seen[0]?.at ?? NaN,
      delay: seen.at(-1)?.delay ?? NaN,
      interruptions: seen.flatMap(({ events }) => events),
    };
  };
}

export const describeCourse = (course: Course): string => (
  `${course.leastBuffered.toFixed(1)} s buffered, ${course.frozen.toFixed(1)} s frozen, ${course.skipped.toFixed(1)} s skipped`
);
