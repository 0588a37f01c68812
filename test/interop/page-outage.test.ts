// The live page and a player with a bridge, in Chromium, through an outage of both sources.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import type { Report } from "../../internal/daemon/admin/page/report.d.ts";
import { knownBug } from "../../web/test/known-bug.ts";
import { inPage, launch, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Relay, startMesh, untilBothWork, withBridge } from "./harness/mesh.ts";
import { example, playerPage } from "./harness/player.ts";
import { artifact, hitless, type Process, start, until, within } from "./harness/process.ts";
import { channel, startEncoders } from "./harness/studio.ts";

test("a take and the count of viewers outlast an outage of both sources", async (t) => {
  const open = await startBrowser(t, [example]);
  const mesh = await startMesh(t, withBridge(t, ["video", "audio"]));
  const edges = [mesh.edge, mesh.edge2];
  const startSources = (): Process[] => {
    const { encoder, red, blue } = startEncoders(t);
    const publishers = ([["a", red, mesh.ingressA, "0"], ["b", blue, mesh.ingressB, "10"]] as const).map(([name, feed, { listen }, cost]) => {
      const publisher = start(t, `publish-${name}`, hitless, ["publish", "--relay", `ws://${listen}`, "--source", name, "--cost", cost, channel]);
      feed.pipe(publisher.stdin).on("error", () => undefined);
      return publisher;
    });
    return [...publishers, encoder];
  };
  const status = async ({ admin }: Relay): Promise<Report> => (await (await within("a report", fetch(`http://${admin}/status`))).json()) as Report;
  const viewers = async (): Promise<number> => {
    const reports = await Promise.all(edges.map(status));
    for (const report of reports) assert.equal(report.viewers, report.channels?.[0]?.viewers, "the tile and the row agree");
    return reports.reduce((sum, report) => sum + report.viewers, 0);
  };

  const sources = startSources();
  for (const edge of edges) await untilBothWork(edge, channel);
  execFileSync(hitless, ["take", "--admin", mesh.edge.admin, channel, "b"], { stdio: "pipe" });
  const player = await open("player", playerPage({ relays: edges.map(({ listen }) => `http://${listen}`).join(" "), latency: "low" }));
  const desk = await within("a new page", (await launch(t)).newPage({ viewport: { width: 1280, height: 1200 } }));
  await desk.goto(`http://${mesh.edge.admin}/#${encodeURIComponent(channel)}`);
  const sees = (selector: string, text?: string): Promise<void> => desk.locator(selector, { hasText: text }).first().waitFor();
  const playsFor = async (pictures: number): Promise<void> => {
    const shown = (): Promise<number> => inPage(player, () => document.querySelector("hitless-player")?.stats.pictures ?? 0);
    const from = await shown();
    await until("the player to play", async () => (await shown()) > from + pictures);
    assert.equal(await sourceOnScreen(player), "b");
  };
  await playsFor(120);
  assert.equal(await viewers(), 1);

  for (const process of sources) process.kill("SIGKILL");
  await until("the signal", () => inPage(player, () => document.querySelector("hitless-player")?.state === "unavailable"));
  await sees(".channel:has(.off_air):has(.taken)");
  await sees("#choice", "Source b was taken");
  await sees("#tiles", "Sources working0 of 2");
  await until("both relays to be asked", async () => (await viewers()) === 2);
  await desk.screenshot({ path: artifact(t, "outage.png") });

  startSources();
  await playsFor(120);
  await until("the player to count at one relay or both", async () => [1, 2].includes(await viewers()));
  await t.test("the player is back at one relay", knownBug(/the count to return/, "sometimes", async () => {
    await until("the count to return", async () => (await viewers()) === 1);
  }));
  await desk.screenshot({ path: artifact(t, "after.png") });

  await inPage(player, () => document.querySelector("hitless-player")?.removeAttribute("channel"));
  await player.getByText("The player has no channel.").waitFor();
});
