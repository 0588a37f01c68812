// The stock browser publisher, which speaks moq-lite-04 over WebTransport, seen by the stock player across the mesh.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inPage, startBrowser } from "./harness/browser.ts";
import { declaredTiming, routes, startMesh } from "./harness/mesh.ts";
import { artifact, until } from "./harness/process.ts";

test("moq-publish reaches moq-watch", async (t) => {
  const open = await startBrowser(t, ["test/interop/pages/publish.ts", "test/interop/pages/watch.ts"]);
  const mesh = await startMesh(t, declaredTiming);
  await open("publisher", `test/interop/pages/publish.html?url=http://${mesh.ingressA.listen}/&name=camera`, "webtransport");
  // Its catalog asks for no buffer, which whole groups would need.
  const player = await open("player", `test/interop/pages/watch.html?url=http://${mesh.edge.listen}/?delivery=stream&name=camera`);

  const span = (timestamps: number[]): number => (timestamps.at(-1) ?? 0) - (timestamps[0] ?? 0);
  const decoded = () => inPage(player, () => observed.decoded);
  await until("5 s of picture and sound", async () => Object.values(await decoded()).every((kind) => span(kind) > 5000));
  await player.screenshot({ path: artifact(t, "player.png") });
  const { video, audio } = await decoded();
  t.diagnostic(`decoded ${video.length} pictures in ${Math.round(span(video))} ms, ${audio.length} audio frames in ${Math.round(span(audio))} ms`);
  assert.deepEqual(video, video.toSorted((a, b) => a - b));
  // Its encoder drops pictures on a busy machine, but groups of 2 s must all be there.
  assert.ok(video.every((timestamp, i) => timestamp - (video[i - 1] ?? timestamp) < 1500), "no group is missing");
  assert.equal((await routes(mesh.edge, "camera"))[0]?.timing, "declared");
});
