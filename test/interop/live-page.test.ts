// The admin port's live page, in Chromium, on a real mesh.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { launch } from "./harness/browser.ts";
import { type Relay, startMesh, untilRoutes } from "./harness/mesh.ts";
import { artifact, hitless, type Process, start, within } from "./harness/process.ts";

test("the live page follows a failover, and keeps names as text", async (t) => {
  const mesh = await startMesh(t);
  const hostile = "<img src=x onerror=alert(1)>";
  const publish = (relay: Relay, channel: string, source: string, cost: number): Process =>
    start(t, `source${cost}`, hitless, ["publish", "--synthetic", "--relay", `ws://${relay.listen}`, "--source", source, "--cost", String(cost), channel]);
  const main = publish(mesh.ingressA, "news/one", "main", 0);
  publish(mesh.ingressB, "news/one", "backup", 10);
  const lone = publish(mesh.ingressB, hostile, hostile, 1);
  await untilRoutes(mesh.edge, "news/one", 2);
  const viewer = start(t, "viewer", hitless, ["watch", "--lines", "--relay", `ws://${mesh.edge.listen}`, "news/one"]);
  // There is no switch to show unless main has supplied a group.
  assert.match(String(await within("a first group", once(viewer.stdout, "data"))), /source=main/);

  const browser = await launch(t);
  const page = await within("a new page", browser.newPage({ viewport: { width: 1280, height: 900 } }));
  const [errors, origins] = [[] as string[], new Set<string>()];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("request", (request) => origins.add(new URL(request.url()).host));
  await page.goto(`http://${mesh.edge.admin}/`);
  const sees = (selector: string, text?: string): Promise<void> => page.locator(selector, { hasText: text }).first().waitFor({ state: "attached" });
  const count = (selector: string): Promise<number> => within("the page to answer", page.locator(selector).count());

  await sees(".channel:has(.no_standby)", hostile);
  await sees("#map .source", hostile);
  assert.equal(await count("img"), 0);

  await page.locator(".channel", { hasText: "news/one" }).press("Enter");
  await sees(".channel[aria-current]:focus", "news/one");
  await sees("#map .source.active", "main");
  await sees(".channel .route:has(.active)", "ingressA → transitA → edge");
  await sees(".channel .route:has(.standby)", "ingressB → transitB → edge");
  assert.equal(await count("#map .relay"), 6);
  assert.equal(await count("#map .link"), 8);
  assert.equal(await count("#map .route"), 2);

  main.kill("SIGKILL");
  await sees("#switches tr", "main → backup");
  await sees("#map .source.active", "backup");
  await sees(".channel:has(.no_standby)", "news/one");
  await sees("#tiles .warn", "Sources working2 of 3");
  await sees(".channel .route:has(.spare_path)", "to the same source");
  assert.equal(await count("#map .source"), 1, "a lone source with a spare path is not drawn as a pair");
  assert.equal(await count("#map text ~ .route"), 0, "no route is drawn over a label");
  mesh.transitA.process.kill("SIGKILL");
  await sees("#map .relay.unreachable", "transitA");
  await sees("#peers tr:has(.down)", "transitA");
  await sees("#tiles .warn", "5 of 6");
  await page.screenshot({ path: artifact(t, "page.png") });

  // A channel whose only source has died is still at risk.
  lone.kill("SIGKILL");
  await sees(".channel:has(.off_air)", hostile);
  await sees("#tiles .warn", "Sources working1 of 3");
  // A relay that has drained is not missed by the mesh, but it is on the map.
  mesh.ingressA.process.kill("SIGTERM");
  await sees("#map .relay.unreachable", "ingressA");
  await sees("#tiles .warn", "Relays up4 of 6");
  await sees("#tiles", "Viewers1");
  await page.getByLabel("Filter channels").fill("NEWS");
  await page.locator(".channel", { hasText: hostile }).waitFor({ state: "detached" });
  await sees(".channel", "news/one");
  await page.goto(`http://${mesh.edge.admin}/#absent%`);
  await sees("#shown", "no channel is named absent%");

  await page.getByLabel("Filter channels").fill("nothing");
  await sees("#channels", "No channel to show");
  mesh.edge.process.kill("SIGKILL");
  await sees("body.stale #problems", "does not answer. What you see is ");
  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [mesh.edge.admin]);
});

test("the live page lists every channel at risk, finds one that a link names, and fits a phone", async (t) => {
  const mesh = await startMesh(t);
  const long = "long".repeat(30);
  const route = { source: `${long}-b`, cost: 1, hops: ["edge", "transitA", "ingressA"], state: "failed", health: "stalled" };
  const channels = Array.from({ length: 300 }, (_, i) => ({ name: `${long}/${i}`, viewers: 0, risks: i < 120 ? ["no_standby", "mismatched"] : null, routes: [route] }));
  const change = { at: new Date().toISOString(), channel: long, track: long, from: route, to: route, cause: "path_broken", failed: "relay transitB", hit_ns: 1, viewers: 1 };

  const browser = await launch(t);
  const page = await within("a new page", browser.newPage({ viewport: { width: 360, height: 740 } }));
  // The relay's own report, with more channels than a test could publish.
  await page.route(/status\?/, async (request) => {
    const asked = new URL(request.request().url()).searchParams;
    const report = (await (await request.fetch()).json()) as { totals: object };
    const chosen = channels.find((channel) => channel.name === asked.get("channel"));
    const listed = channels.slice(0, Number(asked.get("limit")));
    await request.fulfill({ json: { ...report, channels: listed, chosen, matching: 300, totals: { ...report.totals, at_risk: 120 }, switches: [change] } });
  });
  await page.goto(`http://${mesh.edge.admin}/#${long}/299`);
  await page.locator(".channel:has(.no_standby)").nth(119).waitFor({ state: "attached" });
  await page.locator(".channel[aria-current]", { hasText: `${long}/299` }).waitFor();
  await page.locator("#switches tr", { hasText: "relay transitB failed" }).waitFor();
  await page.getByText("Show more").click();
  await page.locator(".channel").nth(219).waitFor({ state: "attached" });

  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);
  assert.ok(Number((await page.locator("#map .relay text").first().boundingBox())?.height) >= 13, "the map's text is full size");
  assert.ok(Number((await page.locator(".channel").first().boundingBox())?.height) < 130, "a long name doesn't swell its row");
  const [whole, end] = await Promise.all([".name", ".name .end"].map((part) => page.locator(`.channel[aria-current] ${part}`).first().boundingBox()));
  assert.ok(whole && end && end.width > 0 && end.x + end.width <= whole.x + whole.width + 1, "the end of a long name shows");
  await page.locator(".channel[aria-current] .name .end", { hasText: "/299" }).waitFor();
  await page.locator("#map .source", { hasText: /….*long-b/ }).first().waitFor({ state: "attached" });
  await page.locator(".channel .route > .stalled").first().waitFor();
  assert.equal(await page.locator("#map .route.failed").count(), 0, "a stalled source is not its links' fault");
  await page.screenshot({ path: artifact(t, "phone.png"), fullPage: true });

  for (const middle of ["north", "south"]) channels.unshift({ name: `${long}/${middle}/${long}`, viewers: 0, risks: null, routes: [route] });
  for (const middle of ["north", "south"]) {
    const name = page.locator(`.channel .name[title*=${middle}]`);
    const [outer, inner] = [await name.boundingBox(), await name.locator(".differs", { hasText: middle }).boundingBox()];
    assert.ok(outer && inner && inner.x + inner.width <= outer.x + outer.width, "the part in which two names differ shows");
  }

  await page.route(/status\?/, (request) => request.abort());
  await page.locator("#peers").scrollIntoViewIfNeeded();
  const notice = await page.locator("#problems", { hasText: /^This relay does not answer\. What you see is \d+ s old\.$/ }).boundingBox();
  assert.ok(notice && notice.y >= 0 && notice.y < 740, "the notice of old data is on the screen");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
