// Faults at which a player gives up, though its channel comes back.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { knownBug } from "../../web/test/known-bug.ts";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { launchRelay, startRelay } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

async function onAir(t: TestContext, player: string) {
  const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, [`test/interop/pages/${player}.ts`])];
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  const folder = `http://${relay.listen}/hls/${channel}`;
  return { relay, folder, publish, source: publish("a"), join: () => open(player, `test/interop/pages/${player}.html?url=${folder}/index.m3u8`) };
}

void test("Shaka that joins in an outage plays after it", knownBug(/Shaka gave up/, "sometimes", async (t) => {
  const { folder, publish, source, join } = await onAir(t, "shaka");
  const read = async (file: string) => (await fetch(`${folder}/${file}`)).text();
  await until("an index", async () => (await read("index.m3u8")).includes("video.list"));
  source.kill("SIGKILL");
  await until("an outage", async () => (await read("video.list.m3u8")).split("#EXT-X-GAP").length > 6);
  const page = await join();
  let reloads = 0;
  page.on("response", (response) => (reloads += Number(response.url().includes("video.list"))));
  await until("it to follow the outage", async () => reloads >= 4 || (await page.pageErrors()).length > 0);
  assert.equal((await page.pageErrors()).length, 0, "Shaka gave up");
  publish("b");
  await until("a picture", async () => (await sourceOnScreen(page)) === "b");
}));

void test("hls.js with no steering plays on when its relay restarts", knownBug(/hls.js gave up/, "sometimes", async (t) => {
  const { relay, folder, publish, source, join } = await onAir(t, "hls");
  const page = await join();
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");
  let [refused, fatal, reloads] = ["", false, 0];
  page.on("console", (message) => (fatal ||= message.text().endsWith(", fatal")));
  page.on("requestfailed", (request) => (refused ||= request.url().includes(".list.") ? request.url() : ""));
  for (const process of [relay.process, source]) process.kill("SIGKILL");
  await until("a playlist to be refused", () => refused !== "" || fatal);
  page.on("response", (response) => (reloads += Number(response.url() === refused)));
  await launchRelay(t, "again", relay.listen, ["--dev"]);
  publish("b");
  await until("a full playlist", async () => (await (await fetch(`${folder}/video.list.m3u8`)).text()).split("#EXTINF").length > 6);
  assert.ok(reloads > 0, "hls.js gave up");
}));
