// hls.js talks straight to two relays. Its own crashes, and the channel has an outage.
import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { recordVideo, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay } from "./harness/mesh.ts";
import { type Process, until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

async function startPlaying(t: TestContext) {
  const neighbour = await startRelay(t, "neighbour", [], ["--public-address", "localhost:{port}"]);
  const own = await startRelay(t, "own", [neighbour.listen], ["--public-address", "127.0.0.1:{port}"]);
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay: neighbour, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  const source = publish("a");
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const index = `http://${own.listen}/hls/${channel}/index.m3u8`;
  await until("an index that names a neighbour", async () => (await (await fetch(index)).text()).includes("//localhost:"));
  const page = await open("hls", `test/interop/pages/hls.html?url=${index}`);
  const seen = { host: "", last: false, fatal: "", quietLists: 0 };
  page.on("response", (response) => {
    const { hostname, pathname, searchParams } = new URL(response.url());
    if (response.ok() && pathname.endsWith(".m4s")) seen.host = hostname;
    if (pathname.includes("/video.") && searchParams.get("wait") === "quietly") seen.quietLists++;
    seen.last ||= searchParams.get("wait") === "always";
  });
  page.on("console", (message) => {
    if (message.text().endsWith("fatal")) seen.fatal = message.text();
  });
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");
  const resumes = async (): Promise<Process> => {
    const next = publish("b");
    await until("the player to go on or give up", async () => seen.fatal !== "" || (await sourceOnScreen(page)) === "b");
    assert.ok(seen.fatal === "", `it gave up: ${seen.fatal}`);
    return next;
  };
  return { own, neighbour, source, seen, resumes, page };
}

void describe("hls.js whose own relay has crashed plays again after an outage", { concurrency: 2 }, () => {
  void test("that begins later", async (t) => {
    const { own, neighbour, source, seen, resumes } = await startPlaying(t);
    own.process.kill("SIGKILL");
    await until("a segment from the neighbour", () => seen.host === "localhost");
    source.kill("SIGKILL");
    await until("a playlist of gaps", async () => (await (await fetch(`http://${neighbour.listen}/hls/${channel}/video.list.m3u8`)).text()).split("#EXT-X-GAP").length > 6);
    await resumes();
  });

  void test("that began before the neighbour had the channel", async (t) => {
    const { own, source, seen, resumes } = await startPlaying(t);
    source.kill("SIGKILL");
    own.process.kill("SIGKILL");
    await until("an answer on the last pathway", () => seen.last || seen.fatal !== "");
    await resumes();
  });
});

void test("hls.js repeats nothing in a later outage, though its playhead has passed the last segment", async (t) => {
  const { own, source, seen, resumes, page } = await startPlaying(t);
  const reloads = (count: number, from = seen.quietLists) => until("reloads of a playlist that lists no outage", () => seen.quietLists >= from + count);
  own.process.kill("SIGKILL");
  await until("a segment from the neighbour", () => seen.host === "localhost");
  source.kill("SIGKILL");
  await reloads(1);
  const next = await resumes();
  await reloads(4);
  next.kill("SIGKILL");
  await reloads(12);
  await page.locator("video").evaluate((video: HTMLVideoElement) => (video.currentTime = video.buffered.end(video.buffered.length - 1) + 0.1));
  const played = await recordVideo(page);
  await reloads(6);
  assert.ok((await played()).seconds >= 0 && (await played()).frames === 0, `it went back: ${JSON.stringify(await played())}`);
  assert.deepEqual([seen.fatal, seen.last], ["", false]);
});
