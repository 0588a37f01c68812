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
  publish(mesh.ingressB, hostile, hostile, 1);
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

  await page.locator(".channel", { hasText: "news/one" }).click();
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
  mesh.transitA.process.kill("SIGKILL");
  await sees("#map .relay.unreachable", "transitA");
  await sees("#peers tr:has(.down)", "transitA");
  await page.screenshot({ path: artifact(t, "page.png") });

  await page.getByLabel("Filter channels").fill("nothing");
  await sees("#channels", "No channel to show");
  mesh.edge.process.kill("SIGKILL");
  await sees("body.stale #problems", "does not answer");
  assert.deepEqual(errors, []);
  assert.deepEqual([...origins], [mesh.edge.admin]);
});
