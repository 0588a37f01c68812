// The unmodified npm client @moq/net is both sources and the viewer.
import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { routes, startMesh, startRelay, untilRoutes } from "./harness/mesh.ts";
import { jsonLines, type Process, start, until } from "./harness/process.ts";
import { channel, framesPerGroup, groupMs, type Seen } from "./peers/numbered.ts";

function peer(t: TestContext, name: string, script: string, ...args: string[]): Process {
  return start(t, name, process.execPath, [join(import.meta.dirname, "peers", script), ...args]);
}

async function playThrough(t: TestContext, victim: "source" | "ingress" | "transit", position: number, maxLatency = 0): Promise<void> {
  const mesh = await startMesh(t);
  const source = peer(t, "a", "source.ts", `ws://${mesh.ingressA.listen}/?source=a`);
  peer(t, "b", "source.ts", `ws://${mesh.ingressB.listen}/?source=b&cost=10`);
  await untilRoutes(mesh.edge, channel, 2);
  assert.deepEqual(
    (await routes(mesh.edge, channel)).map((route) => route.hops),
    [["edge", "transitA", "ingressA"], ["edge", "transitB", "ingressB"]],
  );

  const seen = jsonLines<Seen>(peer(t, "viewer", "viewer.ts", `ws://${mesh.edge.listen}/`, String(maxLatency)));
  const groups = () => seen.filter((line) => "group" in line);
  const sourceOf = (group?: { frames: string[] }) => group?.frames[0]?.split("/")[0] ?? "";
  await until("groups from the active source", () => groups().length >= 2 && sourceOf(groups().at(-1)) === "a");

  const hit = Math.ceil(Date.now() / groupMs);
  await sleep((hit + position) * groupMs - Date.now());
  ({ source, ingress: mesh.ingressA.process, transit: mesh.transitA.process })[victim].kill("SIGKILL");
  await until("groups after the fault", () => groups().some(({ group }) => group >= hit + 3));

  const first = groups()[0]?.group ?? 0;
  groups().forEach((got, i) => {
    assert.equal(got.group, first + i, "no group is skipped or repeated");
    const whole = Array.from({ length: framesPerGroup }, (_, frame) => `${sourceOf(got)}/${got.group}/${frame}`);
    assert.deepEqual(got.frames, whole, "a group is whole, and from one source");
    assert.ok(got.at - got.group * groupMs <= 4000, `group ${got.group} is within the budget`);
  });
  if (victim !== "transit") assert.equal(sourceOf(groups().at(-1)), "b");
  assert.deepEqual(seen.filter((line) => !("group" in line)), [{ announced: true }], "a failover shows no signal");

  const lateness = groups().filter(({ group }) => group >= hit).map(({ group, at }) => at - (group + 1 - 1 / framesPerGroup) * groupMs);
  t.diagnostic(`sources ${groups().map(sourceOf).join("")}, worst lateness ${Math.round(Math.max(...lateness))} ms`);
}

describe("@moq/net loses no group", { concurrency: 3 }, () => {
  for (const position of [0.02, 0.5, 0.95]) {
    for (const victim of ["source", "ingress", "transit"] as const) {
      test(`when the ${victim} is killed ${position * 100}% into a group`, (t) => playThrough(t, victim, position));
    }
  }
  test("when it asks for less latency than a group lasts", (t) => playThrough(t, "source", 0.95, 100));
});

test("@moq/net takes no cut group for a whole one when it is held as the channel ends", async (t) => {
  const relay = await startRelay(t, "edge", []);
  const last = Math.ceil(Date.now() / groupMs) + 6;
  peer(t, "a", "source.ts", `ws://${relay.listen}/?source=a`, String(last));
  await untilRoutes(relay, channel, 1);
  const viewer = peer(t, "viewer", "viewer.ts", `ws://${relay.listen}/`);
  const seen = jsonLines<Seen>(viewer);
  await sleep((last + 0.5) * groupMs - Date.now());
  viewer.kill("SIGSTOP");
  await sleep(4500); // past the last group's budget, and the relay's pause before a FIN
  viewer.kill("SIGCONT");
  await until("the end", () => seen.some((line) => "over" in line));
  await sleep(500);

  assert.deepEqual(seen.filter((line) => "over" in line), [{ over: "finished" }]);
  for (const { group, frames } of seen.filter((line) => "group" in line)) {
    const failed = frames.some((frame) => !frame.startsWith("a/"));
    assert.ok(failed || frames.length === framesPerGroup, `group ${group} ended cleanly with ${frames.length} frames`);
  }
});
