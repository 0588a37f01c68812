// The browser library's promises, judged from outside. Synthetic group n covers seconds 2n to 2n+2 of Unix time.
import assert from "node:assert/strict";
import { once } from "node:events";
import { join } from "node:path";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Relay, startMesh, untilRoutes } from "./harness/mesh.ts";
import { hitless, jsonLines, start, until, within } from "./harness/process.ts";
import type { Line } from "./peers/library.ts";

const channel = "news/one";
const groupMs = 2000;

/** A viewer that is slow to start asks every relay and keeps the quickest. One that took the ingress is started again. */
async function watchAtAnEdge(t: TestContext, relays: string[], ingress: Relay) {
  for (;;) {
    const viewer = start(t, "viewer", process.execPath, [join(import.meta.dirname, "peers/library.ts"), channel, "video", ...relays]);
    const lines = jsonLines<Line>(viewer);
    await until("two events", () => lines.length >= 2);
    if (lines.every(({ relay }) => relay !== ingress.listen)) return { viewer, lines };
    viewer.kill("SIGKILL");
  }
}

async function scene(t: TestContext) {
  const mesh = await startMesh(t);
  const publish = () => start(t, "source", hitless, ["publish", "--relay", `ws://${mesh.ingressA.listen}`, "--source", "a", "--synthetic", channel]);
  const source = publish();
  await untilRoutes(mesh.edge, channel, 1);
  const relays = [mesh.edge, mesh.edge2, mesh.ingressA].map(({ listen }) => `ws://${listen}`);
  const { viewer, lines } = await watchAtAnEdge(t, relays, mesh.ingressA);
  const groups = () => lines.filter(({ type }) => type === "group");

  /** Waits for more groups, and checks P1 and P3 on all so far. */
  const more = async (count: number) => {
    const want = groups().length + count;
    await until(`${count} more groups`, () => groups().length >= want);
    groups().forEach(({ sequence, frames, at }, i, all) => {
      assert.ok(sequence > (all[i - 1]?.sequence ?? 0), "numbers rise");
      assert.equal(frames, 60);
      assert.ok(at - sequence * groupMs <= 4000, `group ${sequence} is ${at - sequence * groupMs} ms old`);
    });
  };
  await more(0);
  return { mesh, source, publish, viewer, lines, more };
}

function assertUnbroken(t: TestContext, lines: Line[], ...failed: Relay[]): void {
  assert.deepEqual(lines.map(({ sequence }) => sequence), lines.map((_, i) => (lines[0]?.sequence ?? 0) + i));
  const onFailed = lines.map(({ relay }) => failed.some(({ listen }) => listen === relay));
  assert.ok(onFailed.includes(true) && onFailed.at(-1) === false, "it was on a relay that failed, and has moved");
  t.diagnostic(`ages ${lines.map(({ at, sequence }) => at - sequence * groupMs).join(" ")} ms`);
}

describe("the library", { concurrency: 4 }, () => {
  test("says unavailable within 10 s, and then returns by itself", async (t) => {
    const { source, publish, lines, more } = await scene(t);
    source.kill("SIGKILL");
    await until("a signal", () => lines.at(-1)?.type !== "group");
    const [last, signal] = lines.slice(-2);
    assert.equal(signal?.type, "unavailable");
    assert.ok(signal.at - (last?.at ?? 0) < 10_000);
    publish();
    await more(1);
  });

  test("drops what waited in its socket while it was frozen", async (t) => {
    const { viewer, lines, more } = await scene(t);
    viewer.kill("SIGSTOP");
    await sleep(9000);
    viewer.kill("SIGCONT");
    await more(2);
    assert.ok(lines.every(({ type }) => type === "group"), "a channel that could be served is not unavailable");
  });

  test("says ended after the last group", async (t) => {
    const { source, viewer, lines } = await scene(t);
    await sleep(500);
    const last = Math.floor(Date.now() / groupMs);
    source.kill("SIGTERM");
    await within("the viewer to exit", once(viewer, "close"));
    assert.deepEqual(lines.slice(-2).map(({ type }) => type), ["group", "ended"]);
    assert.ok((lines.at(-2)?.sequence ?? 0) >= last);
  });

  test("loses no group when its relay and the next are cut off from the mesh", async (t) => {
    const { mesh, lines, more } = await scene(t);
    await sleep(groupMs / 2);
    for (const transit of [mesh.transitA, mesh.transitB]) transit.process.kill("SIGSTOP");
    await more(2);
    assertUnbroken(t, lines, mesh.edge, mesh.edge2);
  });

  test("takes a second copy of a group that was going ahead when its source died", async (t) => {
    const { mesh, source, lines, more } = await scene(t);
    start(t, "standby", hitless, ["publish", "--relay", `ws://${mesh.ingressB.listen}`, "--source", "b", "--cost", "9", "--synthetic", channel]);
    await more(3);
    await sleep(groupMs - ((Date.now() - 0.7 * groupMs) % groupMs));
    source.kill("SIGKILL");
    await more(3);
    assert.deepEqual(lines.map(({ sequence }) => sequence), lines.map((_, i) => (lines[0]?.sequence ?? 0) + i));
    assert.equal(new Set(lines.slice(-4).map(({ relay }) => relay)).size, 1, "it stayed at its relay");
    t.diagnostic(`ages ${lines.map(({ at, sequence }) => at - sequence * groupMs).join(" ")} ms`);
  });

  for (const [fault, signal] of [["killed", "SIGKILL"], ["paused", "SIGSTOP"]] as const) {
    for (const position of [0.05, 0.95]) {
      test(`loses no group when its relay is ${fault} ${position * 100}% into a group`, async (t) => {
        const { mesh, lines, more } = await scene(t);
        await sleep(groupMs - ((Date.now() - position * groupMs) % groupMs));
        const victim = lines.at(-1)?.relay === mesh.edge.listen ? mesh.edge : mesh.edge2;
        victim.process.kill(signal);
        await more(2);
        assertUnbroken(t, lines, victim);
      });
    }
  }
});
