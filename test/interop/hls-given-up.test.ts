// Faults at which a player gives up, though its channel comes back.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { knownBug } from "../../web/test/known-bug.ts";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { launchRelay, startRelay } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { startSteered } from "./harness/steered.ts";
import { channel, frameRate } from "./harness/studio.ts";

async function onAir(t: TestContext, player: string) {
  const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, [`test/interop/pages/${player}.ts`])];
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  const folder = `http://${relay.listen}/hls/${channel}`;
  return { relay, folder, publish, source: publish("a"), join: (options = "") => open(player, `test/interop/pages/${player}.html?url=${folder}/index.m3u8${options}`) };
}

async function joinInAnOutage(t: TestContext, options: string): Promise<void> {
  const { folder, publish, source, join } = await onAir(t, "shaka");
  const read = async (file: string) => (await fetch(`${folder}/${file}`)).text();
  await until("an index", async () => (await read("index.m3u8")).includes("video.list"));
  source.kill("SIGKILL");
  await until("an outage", async () => (await read("video.list.m3u8")).split("#EXT-X-GAP").length > 6);
  const page = await join(options);
  let reloads = 0;
  page.on("response", (response) => (reloads += Number(response.url().includes("video.list"))));
  await until("it to follow the outage", async () => reloads >= 4 || (await page.pageErrors()).length > 0);
  assert.equal((await page.pageErrors()).length, 0, "Shaka gave up");
  publish("b");
  await until("a picture", async () => (await sourceOnScreen(page)) === "b");
}

void test("Shaka that joins in an outage plays after it", knownBug(/Shaka gave up/, "sometimes", (t) => joinInAnOutage(t, "")));

void test("Shaka with the preset joins in an outage, and plays after it", (t) => joinInAnOutage(t, "&impatient"));

/** Kills a lone relay, and starts it again once hls.js has been refused a playlist so many times, or has given up. */
async function restartUnder(t: TestContext, options: string, times: number): Promise<void> {
  const { relay, folder, publish, source, join } = await onAir(t, "hls");
  const page = await join(options);
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");
  const refused: string[] = [];
  let [fatal, reloads] = [false, 0];
  page.on("console", (message) => (fatal ||= message.text().endsWith(", fatal")));
  page.on("requestfailed", (request) => request.url().includes(".list.") && refused.push(request.url()));
  for (const process of [relay.process, source]) process.kill("SIGKILL");
  await until("a playlist to be refused", () => refused.length >= times || fatal);
  page.on("response", (response) => (reloads += Number(refused.includes(response.url()))));
  await launchRelay(t, "again", relay.listen, ["--dev"]);
  publish("b");
  await until("a full playlist", async () => (await (await fetch(`${folder}/video.list.m3u8`)).text()).split("#EXTINF").length > 6);
  assert.ok(reloads > 0, "hls.js gave up");
}

void test("hls.js with no steering plays on when its relay restarts", knownBug(/hls.js gave up/, "sometimes", (t) => restartUnder(t, "", 1)));

void test("hls.js with the preset goes on asking while its only relay restarts", (t) => restartUnder(t, "&impatient", 6));

void test("hls.js with the preset waits out a pause of its whole site, with few requests", async (t) => {
  const { open, relays, url } = await startSteered(t);
  const page = await open("hls.js", `test/interop/pages/hls.html?url=${url("index.m3u8")}&impatient`);
  const position = () => page.locator("video").evaluate((video: HTMLVideoElement) => video.currentTime);
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");
  let [fatal, asked] = [false, 0];
  page.on("console", (message) => (fatal ||= message.text().endsWith(", fatal")));
  page.on("request", (request) => (asked += Number(request.url().includes("video.list."))));
  for (const relay of Object.values(relays)) relay.process.kill("SIGSTOP");
  await sleep(15_000);
  const [requests, stood] = [asked, await position()];
  for (const relay of Object.values(relays)) relay.process.kill("SIGCONT");
  await until("it to play again", async () => fatal || (await position()) > stood + 4);
  assert.ok(!fatal, "hls.js gave up");
  t.diagnostic(`it asked ${requests} times`);
  assert.ok(requests <= 7, `it asked ${requests} times`); // ten, at 1.5 s each
});
