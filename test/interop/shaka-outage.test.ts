// Shaka, when a playlist ends in gaps.
import { test } from "node:test";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

void test("Shaka plays again after an outage", async (t) => {
  const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, ["test/interop/pages/shaka.ts"])];
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const publish = (name: "a" | "b") => startSources(t, { name, relay, frameRate, rate: 48_000, offset: 0, encoding, publishing: ["--group", "1s"] });
  const source = publish("a");
  const path = `test/interop/pages/shaka.html?url=http://${relay.listen}/hls/${channel}/index.m3u8`;
  const [plain, patient] = await Promise.all([open("plain", path), open("patient", `${path}&retrying`)]);
  let [errors, fetched] = [0, 0];
  plain.on("console", (message) => (errors += Number(message.text().includes('"code":1011'))));
  for (const page of [plain, patient]) await until("a picture", async () => (await sourceOnScreen(page)) === "a");

  source.kill("SIGKILL");
  let reloads = 0;
  plain.on("response", (response) => (reloads += Number(response.url().includes("video.list"))));
  await until("each track to stop at a gap, and the outage to outlast two playlists", () => errors >= 2 && reloads >= 15);
  publish("b");
  await until("the player that retries to go on", async () => (await sourceOnScreen(patient)) === "b");
  patient.on("request", (request) => (fetched += Number(request.url().includes(".m4s"))));
  await until("it to play on", () => fetched >= 8);
  await until("the player with its defaults to go on", async () => (await sourceOnScreen(plain)) === "b");
});
