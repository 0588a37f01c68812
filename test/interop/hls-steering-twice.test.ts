// hls.js talks straight to two relays, which restart one after the other.
import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "../../web/test/known-bug.ts";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay, untilRoutes } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

void test("hls.js goes back to a relay that has restarted when its neighbour's turn comes", knownBug(/it gave up: hls\.js: \w+LoadError, fatal/, "always", async (t) => {
  const ingress = await startRelay(t, "ingress", []);
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  startSources(t, { name: "a", relay: ingress, frameRate, rate: 48_000, offset: 1000, encoding, publishing: ["--group", "1s"] });
  const own = await startRelay(t, "own", [ingress.listen], ["--public-address", "127.0.0.1:{port}"]);
  const neighbour = await startRelay(t, "neighbour", [ingress.listen, own.listen], ["--public-address", "localhost:{port}"]);
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const index = `http://${own.listen}/hls/${channel}/index.m3u8`;
  await until("an index that names a neighbour", async () => (await (await fetch(index)).text()).includes("//localhost:"));
  const page = await open("hls", `test/interop/pages/hls.html?url=${index}`);
  const last = { host: "", fatal: "" };
  page.on("response", (response) => {
    if (response.ok() && response.url().endsWith(".m4s")) last.host = new URL(response.url()).hostname;
  });
  page.on("console", (message) => {
    if (message.text().endsWith("fatal")) last.fatal = message.text();
  });
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");

  own.process.kill("SIGKILL");
  await until("a segment from the neighbour", () => last.host === "localhost");
  await own.restart();
  await until("the relay to be ready", () => fetch(`http://${own.admin}/readyz`).then((r) => r.ok, () => false));
  await untilRoutes(own, channel, 1);
  neighbour.process.kill("SIGKILL");
  await until("the player to go back or give up", () => last.host === "127.0.0.1" || last.fatal !== "");
  assert.ok(last.fatal === "", `it gave up: ${last.fatal}`);
}));
