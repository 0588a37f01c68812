// hls.js talks straight to two relays. Its own crashes, and then the channel has a short outage.
import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "../../web/test/known-bug.ts";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

void test("hls.js whose own relay has crashed plays again after an outage", knownBug(/it gave up: .*LoadError/, "sometimes", async (t) => {
  const neighbour = await startRelay(t, "neighbour", [], ["--public-address", "localhost:{port}"]);
  const own = await startRelay(t, "own", [neighbour.listen], ["--public-address", "127.0.0.1:{port}"]);
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay: neighbour, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  const source = publish("a");
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const index = `http://${own.listen}/hls/${channel}/index.m3u8`;
  await until("an index that names a neighbour", async () => (await (await fetch(index)).text()).includes("//localhost:"));
  const page = await open("hls", `test/interop/pages/hls.html?url=${index}`);
  const seen = { host: "", gaps: 0, fatal: "" };
  page.on("response", (response) => {
    const { hostname, pathname } = new URL(response.url());
    if (response.ok() && pathname.endsWith(".m4s")) seen.host = hostname;
  });
  page.on("console", (message) => {
    if (message.text().includes("fragGap")) seen.gaps++;
    if (message.text().endsWith("fatal")) seen.fatal = message.text();
  });
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");

  own.process.kill("SIGKILL");
  await until("a segment from the neighbour", () => seen.host === "localhost");
  source.kill("SIGKILL");
  await until("a few gaps", () => seen.gaps >= 4 || seen.fatal !== "");
  publish("b");
  await until("the player to go on or give up", async () => seen.fatal !== "" || (await sourceOnScreen(page)) === "b");
  assert.ok(seen.fatal === "", `it gave up: ${seen.fatal}`);
}));
