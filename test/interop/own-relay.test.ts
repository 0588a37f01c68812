// The browser library in Chromium, when its relay fails in the ways that are hardest to notice.
// Synthetic group n covers seconds 2n to 2n+2 of Unix time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startBrowser, transports } from "./harness/browser.ts";
import { type Mesh, startMesh, untilRoutes } from "./harness/mesh.ts";
import { hitless, start, until, within } from "./harness/process.ts";
import type { Line } from "./peers/library.ts";

const channel = "news/one";
const groupMs = 2000;

interface Play {
  budget?: number;
  /** The pages know only the first edge. */
  alone?: boolean;
  /** The relays have public addresses, and the pages have parked at their successors. */
  parked?: boolean;
}

/**
 * Has a page on each transport play from the first edge, applies a fault just after a group, and checks that playback resumes
 * within 3 s and never stops for longer, with nothing skipped, elsewhere if it can. It returns the most that a group came later than a page's earliest.
 */
async function playThrough(t: TestContext, { budget = 4000, alone = false, parked = false }: Play, fault: (mesh: Mesh) => void): Promise<number> {
  const open = await startBrowser(t, ["test/interop/pages/library.ts"]);
  const mesh = await startMesh(t, parked ? ["--public-address", "127.0.0.1:{port}"] : []);
  start(t, "source", hitless, ["publish", "--relay", `ws://${mesh.ingressA.listen}`, "--source", "a", "--synthetic", channel]);
  await untilRoutes(mesh.edge, channel, 1);
  start(t, "other-viewer", hitless, ["watch", "--relay", `ws://${mesh.edge.listen}`, channel]).stdout.resume();
  const relays = (alone ? [mesh.edge] : [mesh.edge, mesh.edge2, mesh.ingressA]).map(({ listen }) => `http://${listen}`).join("+");

  const pages = await Promise.all(transports.map(async (name) => {
    const page = await open(name, `test/interop/pages/library.html?channel=${channel}&budget=${budget}&relays=${relays}`, name);
    const read = async (): Promise<Line[]> => {
      const items = await within("the page to answer", page.locator("li").allTextContents());
      return items.map((item) => JSON.parse(item) as Line);
    };
    await until(`${name} to play from the first edge`, async () => {
      const lines = await read();
      // A page that was slow to start has asked several relays, and kept the quickest.
      if (lines.some(({ relay }) => relay !== mesh.edge.listen)) await page.reload();
      else return lines.length >= 2;
      return false;
    });
    return { name, read };
  }));

  if (parked) await until("every viewer to park", async () => (await spares(mesh)) > pages.length);
  await sleep(groupMs - ((Date.now() - groupMs / 8) % groupMs));
  const struck = Date.now();
  fault(mesh);
  const inFlight = Math.floor(struck / groupMs);
  return Math.max(...await Promise.all(pages.map(async ({ name, read }) => {
    const recovered = ({ sequence, relay }: Line): boolean => sequence > inFlight && ((alone && !parked) || relay !== mesh.edge.listen);
    await until(`${name} to recover`, async () => (await read()).some(recovered));
    const lines = (await read()).slice(1); // A joiner's first group is an old one.
    const ages = lines.map(({ at, sequence }) => at - sequence * groupMs);
    t.diagnostic(`${name}: ages ${ages.join(" ")} ms`);
    assert.deepEqual(lines.map(({ sequence }) => sequence), lines.map((_, i) => (lines[0]?.sequence ?? 0) + i));
    const resumed = (lines.find(({ sequence }) => sequence >= inFlight)?.at ?? Infinity) - struck;
    assert.ok(resumed <= 3000, `${name} resumed after ${resumed} ms`);
    const longest = Math.max(...lines.map(({ at }, i) => at - (lines[i - 1]?.at ?? at)));
    assert.ok(longest <= 3000, `${name} went ${longest} ms without a group`);
    return Math.max(...ages) - Math.min(...ages);
  })));
}

async function spares(mesh: Mesh): Promise<number> {
  const texts = await within("metrics", Promise.all(Object.values(mesh).map(async ({ admin }) => (await fetch(`http://${admin}/metrics`)).text())));
  return texts.reduce((sum, text) => sum + Number(/^hitless_spare_sessions (\d+)/m.exec(text)?.[1]), 0);
}

function pauseBothEdges({ edge, edge2 }: Mesh): void {
  for (const { process } of [edge, edge2]) process.kill("SIGSTOP");
}

test("a page keeps its margin when its relay and the next are both paused", async (t) => {
  const late = await playThrough(t, {}, pauseBothEdges);
  assert.ok(late <= 1000, `a group came ${late} ms later than the earliest`);
});

// The move has some 400 ms, which a browser on a busy machine needs for itself. web/test/driver.test.ts has this case in virtual time.
const needsIdleCores = { skip: !process.env.HITLESS_TEST_IDLE && "it needs idle cores: set HITLESS_TEST_IDLE=1" };

test("a page with a tight budget notices that in time to lose nothing", needsIdleCores, async (t) => {
  await playThrough(t, { budget: 2750 }, pauseBothEdges);
});

test("a page loses nothing when its only relay restarts at once", async (t) => {
  await playThrough(t, { alone: true }, ({ edge }) => void edge.restart());
});

test("a page that knows one relay parks at a successor, and moves there when that relay pauses", async (t) => {
  await playThrough(t, { alone: true, parked: true }, ({ edge }) => edge.process.kill("SIGSTOP"));
});

// On fast cores 8 ms are enough to send a group, some 300 ms late, and a page that is served so has no reason to leave.
test("a page loses nothing on a relay that runs 8 ms in every 500 for four groups, and then stops", async (t) => {
  await playThrough(t, {}, ({ edge }) => {
    void (async () => {
      const end = Date.now() + 4.25 * groupMs;
      while (edge.process.kill("SIGSTOP") && Date.now() < end) {
        await sleep(492);
        edge.process.kill("SIGCONT");
        await sleep(8);
      }
    })();
  });
});
