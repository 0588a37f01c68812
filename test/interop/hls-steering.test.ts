// hls.js and Shaka talk straight to a relay of a secured mesh, and outlive it, on whole segments and on parts.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Page } from "playwright-core";
import { isPlaying, recordVideo, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { untilRoutes } from "./harness/mesh.ts";
import { until, within } from "./harness/process.ts";
import { startSecuredMesh } from "./harness/secured.ts";
import { describeCourse, follow } from "./harness/steered.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

const faults = { killed: ["SIGKILL", ""], drained: ["SIGTERM", ""], paused: ["SIGSTOP", "&impatient"] } as const;
const players = ["hls", "shaka"];

/** Follows the least that a page has had buffered, and the longest that its host has kept it waiting, in seconds. */
async function recordMargin(page: Page): Promise<() => Promise<{ margin: number; starved: number }>> {
  const record = await within("the page to answer", page.locator("video").evaluateHandle((video: HTMLVideoElement) => {
    const worst = { margin: Infinity, starved: 0 };
    let last = performance.now();
    setInterval(() => {
      worst.margin = Math.min(worst.margin, video.buffered.end(video.buffered.length - 1) - video.currentTime);
      worst.starved = Math.max(worst.starved, (performance.now() - last) / 1000);
      last = performance.now();
    }, 20);
    return worst;
  }));
  return () => within("the page to answer", record.jsonValue());
}

void describe("HLS players move to a neighbour when their own relay is", { concurrency: 3 }, () => {
  for (const [fault, [signal, settings]] of Object.entries(faults)) {
    void test(fault, async (t) => {
      const open = await startBrowser(t, players.map((name) => `test/interop/pages/${name}.ts`), { ignoreHTTPSErrors: true });
      // Shaka gives up all the pathways of one host name together.
      const { relays: { own, ingress }, ca, token } = await startSecuredMesh(t, { own: "127.0.0.1", neighbour: "localhost", ingress: "localhost" });
      const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(2 * frameRate), "-sc_threshold", "0", "-c:a", "aac"];
      const publishing = ["--ca", ca, "--token", token("--publish", channel)];
      startSources(t, { name: "a", relay: ingress, frameRate, rate: 48_000, offset: 1000, encoding, scheme: "tls", publishing });
      await untilRoutes(own, channel, 1);
      const index = `https://${own.listen}/hls/${channel}/index.m3u8?jwt=${token("--watch", channel)}`;
      const { request } = await open("blank", "");
      await until("an index that names a neighbour", async () => (await (await request.get(index)).text()).includes("//localhost:"));
      const list = index.replace("index", "video.list");
      await until("a full playlist", async () => (await (await request.get(list)).text()).split("#EXTINF").length > 6);
      const playing = await Promise.all(players.map(async (name) => {
        const page = await open(name, `test/interop/pages/${name}.html?url=${index}${settings}`);
        await until(`a picture in ${name}`, async () => (await sourceOnScreen(page)) === "a");
        const started = await recordVideo(page);
        await until(`${name} to play`, async () => (await started()).frames > 4 * frameRate);
        return { name, read: await recordVideo(page), readMargin: await recordMargin(page) };
      }));

      const paced = await Promise.all(players.map(async (name) => {
        const page = await open(`${name} on parts`, `test/interop/pages/${name}.html?url=${index.replace("index", "low")}${settings}`);
        await until(`${name} to play parts`, () => isPlaying(page));
        return { name, page, read: await follow(page) };
      }));

      const from = Date.now();
      own.process.kill(signal);
      await Promise.all(playing.map(async ({ name, read, readMargin }) => {
        // A drain lasts 15 s, and this is more than the player can have buffered after it.
        const enough = (await read()).seconds + (fault === "drained" ? 25 : 12);
        await until(`${name} to play on`, async () => (await read()).seconds > enough);
        const [{ interruptions, ranges }, { margin, starved }] = [await read(), await readMargin()];
        t.diagnostic(`${name}: at least ${margin.toFixed(1)} s buffered; interruptions: ${interruptions.join() || "none"}`);
        assert.equal(ranges, 1, `${name} missed no segment`);
        // A freeze says nothing of the relays if the host held the page up. Such a run is void.
        if (interruptions.length > 0 && starved > 0.1) t.skip(`the host kept ${name} waiting for ${starved.toFixed(1)} s`);
        else assert.deepEqual(interruptions, [], `${name} never froze`);
      }));
      // Parts leave about a second in hand, which a busy host can take. A player that handles the move badly loses 4 s or more.
      for (const { name, page, read } of paced) {
        const [course, { ranges }] = [await read(from, Date.now()), await (await recordVideo(page))()];
        const outcome = `${name} on parts: ${describeCourse(course)}`;
        t.diagnostic(outcome);
        assert.equal(ranges, 1, outcome);
        assert.ok(course.frozen < 3 + course.starved && course.skipped === 0 || course.starved > 0.5, outcome);
        if (course.frozen >= 3 || course.skipped > 0) t.skip(`the host kept ${name} waiting for ${course.starved.toFixed(1)} s`);
      }
    });
  }
});
