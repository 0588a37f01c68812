// The live page's desk, in Chromium. A real relay serves the page, and the test supplies the chosen channel.
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Channel } from "../../internal/daemon/admin/page/report.d.ts";
import { launch } from "./harness/browser.ts";
import { freeAddress } from "./harness/mesh.ts";
import { artifact, hitless, start, until, within } from "./harness/process.ts";

function unwatched(name: string, ...sources: string[]): Channel {
  return { name, viewers: 0, risks: null, routes: sources.map((source, cost) => ({ source, cost, hops: ["a"], state: "idle", health: source === "hung" ? "stalled" : "working" })) };
}

test("the desk shows only what is so now", async (t) => {
  const admin = await freeAddress();
  start(t, "a", hitless, ["relay", "--dev", "--name", "a", "--listen", await freeAddress(), "--admin", admin]);
  await until("the relay", () => fetch(`http://${admin}/readyz`).then((response) => response.ok, () => false));
  const report = (await (await fetch(`http://${admin}/status`)).json()) as object;
  const page = await within("a new page", (await launch(t)).newPage({ viewport: { width: 1280, height: 1200 } }));
  let chosen = unwatched("");
  await page.route(/\/status\?/, (route) => route.fulfill({ json: { ...report, chosen } }));
  const sees = (selector: string, text: string): Promise<void> => page.locator(selector, { hasText: text }).first().waitFor();
  const open = async (channel: Channel): Promise<void> => {
    chosen = channel;
    await page.goto(`http://${admin}/#${encodeURIComponent(channel.name)}`);
    await sees("#operated", channel.name);
  };

  await t.test("the source that a viewer would get is marked, though nobody watches here", async () => {
    await open(unwatched("idle", "hung", "main", "backup"));
    assert.deepEqual(await page.locator("figure:has(.first_choice) figcaption > b").allTextContents(), ["main"]);
    await page.screenshot({ path: artifact(t, "desk.png") });
  });

  const slate = { source: "slate", cost: 0, hops: ["a"], state: "idle", slate: true };
  const main = { source: "main", cost: 0, hops: ["a"], state: "idle", health: "working" };
  const desks: [string, Partial<Channel>, string[]][] = [
    ["a slate that is not needed is ready", { routes: [main, slate] }, ["working", "first choice", "ready"]],
    ["a slate that is taken comes first", { routes: [main, { ...slate, preferred: true }] }, ["working", "ready", "first choice", "preferred"]],
    ["so does one in an outage", { routes: [{ ...main, health: "stalled" }, slate] }, ["stalled", "ready", "first choice"]],
    ["a blank source that is on the air says both", { routes: [{ ...main, state: "active", health: "blank" }] }, ["active", "blank"]],
  ];
  for (const [name, channel, want] of desks) {
    await t.test(name, async () => {
      await open({ ...unwatched(name), ...channel });
      assert.deepEqual(await page.locator("figcaption .badge").allTextContents(), want);
    });
  }

  await t.test("a channel that has ended says so, though its slate runs", async () => {
    await open({ ...unwatched("over"), ended: true, routes: [slate] });
    await sees(".channel .ended", "ended");
    await sees("#choice", "The channel has ended.");
    assert.equal(await page.locator(".first_choice").count(), 0);
  });

  await t.test("each button names its source", async () => {
    await open(unwatched("pair", "main", "backup"));
    assert.deepEqual(await page.locator("figcaption button").allTextContents(), ["Take backup", "Take main"]);
  });

  await t.test("dead sources give their monitors up to a live one", async () => {
    await open(unwatched("busy", ...Array.from({ length: 8 }, (_, i) => `old${i}`)));
    chosen = unwatched("busy", "old0", "fresh");
    await sees("figure", "fresh");
    assert.deepEqual((await page.locator("figcaption > b").allTextContents()).slice(0, 3), ["old0", "fresh", "old2"]);
  });

  await t.test("the answer to a take goes when another take follows", async () => {
    await open(unwatched("news", "main", "backup"));
    await page.route(/\/take/, (route) => {
      if (route.request().method() === "POST") chosen = { ...chosen, take: { source: "backup" }, choice: "backup was taken" };
      return route.fulfill({ json: { version: 1, confirmed: 2 } });
    });
    await page.getByLabel("Take backup").click();
    await sees("#choice", "backup was taken");
    await sees("#answer", "Confirmed by 2");
    chosen = { ...chosen, take: { source: "main" }, choice: "main was taken" };
    await sees("#choice", "main was taken");
    await page.locator("#answer:empty").waitFor({ state: "attached" });
  });

  await t.test("a channel whose name a URL would change is not previewed as another", async () => {
    const asked: string[] = [];
    page.on("request", (request) => asked.push(request.url()));
    await open(unwatched("x/../y", "main"));
    await sees("figure", "can't be previewed");
    assert.deepEqual(asked.filter((url) => url.includes("/hls/y/")), []);
  });
});
