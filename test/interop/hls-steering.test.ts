// hls.js talks straight to a relay, and outlives it.
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { recordVideo, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { startRelay, untilRoutes } from "./harness/mesh.ts";
import { until } from "./harness/process.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate } from "./harness/studio.ts";

const faults = { killed: ["SIGKILL", ""], drained: ["SIGTERM", ""], paused: ["SIGSTOP", "&impatient"] } as const;

void describe("hls.js moves to a neighbour when its own relay is", { concurrency: 3 }, () => {
  for (const [fault, [signal, settings]] of Object.entries(faults)) {
    void test(fault, async (t) => {
      const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
      const ingress = await startRelay(t, "ingress", []);
      const neighbour = await startRelay(t, "neighbour", [ingress.listen], ["--public-address", "localhost:{port}"]);
      const own = await startRelay(t, "own", [ingress.listen, neighbour.listen], ["--public-address", "127.0.0.1:{port}"]);
      const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(2 * frameRate), "-sc_threshold", "0", "-c:a", "aac"];
      startSources(t, { name: "a", relay: ingress, frameRate, rate: 48_000, offset: 1000, encoding });
      await untilRoutes(own, channel, 1);
      const index = `http://${own.listen}/hls/${channel}/index.m3u8`;
      await until("an index that names the neighbour", async () => (await (await fetch(index)).text()).includes("//localhost:"));
      const page = await open("hls.js", `test/interop/pages/hls.html?url=${index}${settings}`);
      await until("a picture", async () => (await sourceOnScreen(page)) === "a");
      const started = await recordVideo(page);
      await until("hls.js to play", async () => (await started()).seconds > 4);

      const read = await recordVideo(page);
      own.process.kill(signal);
      // A drain lasts 15 s, and this is more than the player can have buffered after it.
      await until("hls.js to play on", async () => (await read()).seconds > (fault === "drained" ? 25 : 12));
      const { interruptions, ranges } = await read();
      t.diagnostic(`interruptions: ${interruptions.join() || "none"}`);
      assert.equal(ranges, 1, "it missed no segment");
    });
  }
});
