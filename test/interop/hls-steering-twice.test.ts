// hls.js talks straight to two relays, and has to leave each of them.
import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay, untilRoutes } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

async function startPlaying(t: TestContext) {
  const ingress = await startRelay(t, "ingress", []);
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay: ingress, frameRate, rate: 48_000, offset: 1000, encoding, publishing: ["--group", "1s"] });
  const source = publish("a");
  const own = await startRelay(t, "own", [ingress.listen], ["--public-address", "127.0.0.1:{port}"]);
  const neighbour = await startRelay(t, "neighbour", [ingress.listen, own.listen], ["--public-address", "localhost:{port}"]);
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const index = `http://${own.listen}/hls/${channel}/index.m3u8`;
  await until("an index that names a neighbour", async () => (await (await fetch(index)).text()).includes("//localhost:"));
  const page = await open("hls", `test/interop/pages/hls.html?url=${index}`);
  const last = { host: "", listHost: "", refused: false, fatal: "" };
  page.on("response", (response) => {
    const { hostname, pathname } = new URL(response.url());
    if (response.ok() && pathname.endsWith(".m4s")) last.host = hostname;
    if (response.ok() && pathname.endsWith(".m3u8")) last.listHost = hostname;
    if (response.status() === 503) Object.assign(last, { refused: true, listHost: "" });
  });
  page.on("console", (message) => {
    if (message.text().endsWith("fatal")) last.fatal = message.text();
  });
  await until("a picture", async () => (await sourceOnScreen(page)) === "a");
  return { source, publish, own, neighbour, page, last };
}

void describe("hls.js goes back to its own relay", { concurrency: 2 }, () => {
  void test("that has restarted, when its neighbour's turn comes", async (t) => {
    const { own, neighbour, last } = await startPlaying(t);
    own.process.kill("SIGKILL");
    await until("a segment from the neighbour", () => last.host === "localhost");
    await own.restart();
    await until("the relay to be ready", () => fetch(`http://${own.admin}/readyz`).then((r) => r.ok, () => false));
    await untilRoutes(own, channel, 1);
    neighbour.process.kill("SIGKILL");
    await until("the player to go back or give up", () => last.host === "127.0.0.1" || last.fatal !== "");
    assert.ok(last.fatal === "", `it gave up: ${last.fatal}`);
  });

  void test("in an outage, and plays when that is over", async (t) => {
    const { source, publish, own, page, last } = await startPlaying(t);
    source.kill("SIGKILL");
    await until("the neighbour to refuse", () => last.refused);
    await until("the player to go back or give up", () => last.listHost === "127.0.0.1" || last.fatal !== "");
    assert.ok(last.fatal === "", `it gave up: ${last.fatal}`);
    publish("b");
    await until("the new picture", async () => (await sourceOnScreen(page)) === "b");
    own.process.kill("SIGKILL");
    await until("the player to find a pathway left, or give up", () => last.host === "localhost" || last.fatal !== "");
    assert.equal(last.fatal, "");
  });
});
