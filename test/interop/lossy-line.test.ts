// The stock player over WebTransport, on a long line that loses packets.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test, type TestContext } from "node:test";
import { inPage, startBrowser } from "./harness/browser.ts";
import { freeAddress, startRelay, untilRoutes } from "./harness/mesh.ts";
import { hitless, start, until } from "./harness/process.ts";
import { channel, frameRate, startEncoder } from "./harness/studio.ts";

const oneWayMs = 40;
const loseOneIn = 100;
const threeMbit = ["-b:v", "3M", "-maxrate", "3M", "-bufsize", "1M", "-x264-params", "nal-hrd=cbr"];

/** Returns an address that leads to the relay. Its TCP, which only fetches the certificate's hash, is perfect. */
async function startLine(t: TestContext, relay: number): Promise<string> {
  const tcp = createServer((from) => {
    const to = connect(relay, "127.0.0.1").on("error", () => from.destroy());
    from.on("error", () => to.destroy()).pipe(to).pipe(from);
  });
  const udp = createSocket({ type: "udp4", recvBufferSize: 1 << 22 });
  let [browser, packets] = [0, 0];
  udp.on("message", (packet, { port }) => {
    if (port !== relay) browser = port;
    if (++packets % loseOneIn === 0 || packet.length > 1472) return;
    setTimeout(() => {
      if (!t.signal.aborted) udp.send(packet, port === relay ? browser : relay, "127.0.0.1");
    }, oneWayMs);
  });
  const port = Number((await freeAddress()).split(":")[1]);
  await once(tcp.unref().listen(port, "127.0.0.1"), "listening");
  await once(udp.unref().bind(port, "127.0.0.1"), "listening");
  return `127.0.0.1:${port}`;
}

test("moq-watch decodes every picture of 3 Mbit/s at 80 ms and 1% loss", async (t) => {
  const open = await startBrowser(t, ["test/interop/pages/watch.ts"]);
  const relay = await startRelay(t, "relay", []);
  const encoder = startEncoder(t, "a", "red", 0, [...threeMbit, "-movflags", "empty_moov+default_base_moof", "-frag_duration", "1"]);
  encoder.stdout.pipe(start(t, "publish", hitless, ["publish", "--relay", `ws://${relay.listen}`, channel]).stdin);
  await untilRoutes(relay, channel, 1);
  const line = await startLine(t, Number(relay.listen.split(":")[1]));
  const page = await open("player", `test/interop/pages/watch.html?url=http://${line}/&name=${channel}`, "webtransport");

  const position = (): Promise<number> => inPage(page, () => observed.shown.at(-1)?.video ?? 0);
  await until("two groups to play", () => inPage(page, () => observed.decoded.video.length > 120));
  const from = await position();
  await until("12 s more of pictures", async () => (await position()) > from + 12_000);
  const all = await inPage(page, () => observed);
  const decoded = all.decoded.video.filter((ts) => ts >= from);
  const shown = all.shown.filter((picture) => picture.video >= from).map(({ at }) => at);
  const longest = Math.max(...shown.slice(1).map((at, i) => at - (shown[i] ?? NaN)));
  t.diagnostic(`decoded ${decoded.length} pictures and showed ${shown.length}; longest still ${Math.round(longest)} ms`);
  assert.deepEqual(decoded.filter((ts, i) => ts - (decoded[i - 1] ?? ts) > 1000 / frameRate + 1), [], "no picture is skipped");
});
