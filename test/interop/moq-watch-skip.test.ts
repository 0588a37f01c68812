// The stock player, when a lone source loses groups.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { knownBug } from "../../web/test/known-bug.ts";
import { inPage, startBrowser } from "./harness/browser.ts";
import { startRelay, untilRoutes } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

void test("moq-watch keeps its sound in step after a skipped group", knownBug(/its sound is -?\d+ ms off/, "sometimes", async (t) => {
  const [relay, open] = [await startRelay(t, "relay", []), await startBrowser(t, ["test/interop/pages/watch.ts"])];
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(2 * frameRate), "-sc_threshold", "0", "-c:a", "aac"];
  const source = startSources(t, { name: "a", relay, frameRate, rate: 48_000, offset: 0, encoding });
  await untilRoutes(relay, channel, 1);
  const page = await open("player", `test/interop/pages/watch.html?url=http://${relay.listen}/&name=${channel}`, "websocket");
  const playOn = async (): Promise<void> => {
    const shown = (): Promise<number> => inPage(page, () => observed.shown.length);
    const enough = (await shown()) + 6 * frameRate;
    await until("6 s of pictures", async () => (await shown()) > enough);
  };
  await playOn();
  source.kill("SIGSTOP");
  await sleep(4500);
  source.kill("SIGCONT");
  await playOn();
  const offsets = await inPage(page, () => observed.shown.slice(-60).map(({ video, audio }) => video - (audio ?? 0)));
  const median = Math.round(offsets.sort((a, b) => a - b)[30] ?? 0);
  assert.ok(Math.abs(median) < 500, `its sound is ${median} ms off`);
}));
