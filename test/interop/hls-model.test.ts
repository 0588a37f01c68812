// The drills' model of an HLS player runs beside hls.js and Shaka, and must come to the same harm as they do.
// PHASE, in seconds, moves the faults within the group. From 0.7 to 1.8 Shaka may or may not have asked for a segment, and its model too.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { startBrowser } from "./harness/browser.ts";
import { untilRoutes } from "./harness/mesh.ts";
import { artifact, jsonLines, start, until, within } from "./harness/process.ts";
import { startSecuredMesh } from "./harness/secured.ts";
import { type Source, startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

/** What a playhead did over some time, in seconds. */
interface Course {
  leastBuffered: number;
  frozen: number;
  skipped: number;
}

/** A line from the model. Its times are in milliseconds. */
interface Turn { number: number; came: number; at: number; lasts: number }

function courseOfModel(turns: Turn[], from: number, to: number): Course {
  const course = { leastBuffered: Infinity, frozen: 0, skipped: 0 };
  for (const [i, before] of turns.entries()) {
    const dry = before.at + before.lasts;
    const { number, came, at } = turns[i + 1] ?? { number: before.number + 1, came: Infinity, at: Infinity };
    if (came < from || before.came > to) continue;
    course.leastBuffered = Math.min(course.leastBuffered, Math.max(0, dry - Math.min(came, to)) / 1000);
    course.frozen += Math.max(0, Math.min(at, to) - Math.max(dry, from)) / 1000;
    course.skipped += (number - before.number - 1) * 2;
  }
  return course;
}

/** Samples a page's playhead. `starved` is the longest that its host kept it waiting. */
async function follow(page: Page): Promise<(from: number, to: number) => Promise<Course & { starved: number }>> {
  const samples = await within("the page to answer", page.locator("video").evaluateHandle((video: HTMLVideoElement) => {
    const all: { at: number; time: number; end: number }[] = [];
    setInterval(() => video.buffered.length > 0 && all.push({ at: Date.now(), time: video.currentTime, end: video.buffered.end(video.buffered.length - 1) }), 50);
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
      skipped: 2 * Math.round(skipped / 2), // in whole segments
      starved: Math.max(...steps.map(({ wall }) => wall)),
    };
  };
}

const players = { "hls.js": "hls", shaka: "shaka" };
const spare = ({ leastBuffered, frozen }: Course): number => leastBuffered - frozen;
const seconds = (course: Course): string => `${course.leastBuffered.toFixed(1)} s buffered, ${course.frozen.toFixed(1)} s frozen, ${course.skipped.toFixed(1)} s skipped`;

for (const [fault, signal] of [["crashes", "SIGKILL"], ["goes silent", "SIGSTOP"]] as const) {
  test(`the model agrees with both players when a source dies, and then their relay ${fault}`, async (t) => {
    const model = artifact(t, "model");
    execFileSync("go", ["build", "-o", model, "./internal/check/drill/hlsplayer/model"], { cwd: join(import.meta.dirname, "../..") });
    const open = await startBrowser(t, Object.values(players).map((name) => `test/interop/pages/${name}.ts`), { ignoreHTTPSErrors: true });
    const { relays: { own, ingress }, ca, token } = await startSecuredMesh(t, { own: "127.0.0.1", neighbour: "localhost", ingress: "localhost" });
    const encoding = (input: number) => ["-map", String(input), "-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(2 * frameRate), "-sc_threshold", "0", "-c:a", "aac"];
    const source: Source = { name: "a", relay: ingress, frameRate, rate: 48_000, offset: 1000, encoding, scheme: "tls", publishing: ["--ca", ca, "--token", token("--publish", channel)] };
    const main = startSources(t, source, { ...source, name: "b" });
    await untilRoutes(own, channel, 2);
    const index = `https://${own.listen}/hls/${channel}/index.m3u8?jwt=${token("--watch", channel)}`;
    const { request } = await open("blank", "");
    await until("an index that names a neighbour", async () => (await (await request.get(index)).text()).includes("//localhost:"));
    const list = async (): Promise<string> => (await request.get(index.replace("index", "video.list"))).text();
    await until("a full playlist", async () => (await list()).split("#EXTINF").length > 6);
    const midGroup = async (phase: number): Promise<void> => {
      const before = await list();
      await until("the next segment", async () => (await list()) !== before);
      await sleep(1000 * phase);
    };

    const pairs = [];
    for (const [player, file] of Object.entries(players)) {
      for (const tuned of signal === "SIGSTOP" ? [false, true] : [false]) {
        const name = `${player}${tuned ? ", tuned" : ""}`;
        const page = await open(name, `test/interop/pages/${file}.html?url=${index}${tuned ? "&impatient" : ""}&later`);
        // Both ask at the same point in a group, since that decides their delay.
        await midGroup(0.5);
        await page.evaluate(() => dispatchEvent(new Event("go")));
        const turns = jsonLines<Turn>(start(t, `model of ${name}`, model, ["-ca", ca, "-player", player, `-tuned=${String(tuned)}`, index]));
        pairs.push({ name, turns, read: await follow(page) });
      }
    }
    const times: [number, number][] = [];
    for (const [inflict, wait] of [[() => main.kill("SIGKILL"), 6], [() => own.process.kill(signal), signal === "SIGSTOP" ? 19 : 9]] as const) {
      await midGroup(Number(process.env.PHASE ?? 0.3));
      const from = Date.now();
      inflict();
      await sleep(1000 * wait);
      times.push([from, Date.now()]);
    }

    for (const { name, turns, read } of pairs) {
      await t.test(name, async (t) => {
        for (const [from, to] of times) {
          const [real, modelled] = [await read(from, to), courseOfModel(turns, from, to)];
          const both = `the player had ${seconds(real)}; the model ${seconds(modelled)}`;
          t.diagnostic(both);
          // Shaka and its model each draw their own wait before a retry, and look for segments at their own point in a second.
          const slack = name.startsWith("shaka") ? 2.1 : 0.8;
          const apart = Math.max(Math.abs(spare(real) - spare(modelled)), Math.abs(real.skipped - modelled.skipped));
          if (apart > slack && apart <= slack + real.starved) t.skip(`the host kept the page waiting for ${real.starved.toFixed(1)} s`);
          else assert.ok(apart <= slack, both);
        }
      });
    }
  });
}
