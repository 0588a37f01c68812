// The live page's previews and takes, in Chromium, on a secured mesh.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { launch } from "./harness/browser.ts";
import { freeAddress } from "./harness/mesh.ts";
import { artifact, hitless, type Process, start, until, within } from "./harness/process.ts";
import { channel, frameRate, startEncoders } from "./harness/studio.ts";

test("an operator sees both sources on the live page, and takes one", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "hitless-desk-"));
  const run = (...args: string[]): string => execFileSync(hitless, args, { cwd: dir, encoding: "utf8", stdio: "pipe" }).trim();
  const [lon, fra, admin] = [await freeAddress(), await freeAddress(), await freeAddress()];
  run("init", `lon=${lon}`, `fra=${fra}`);
  start(t, "lon", hitless, ["relay", "--config", join(dir, "mesh.yaml"), "--name", "lon", "--listen", lon, "--admin", admin]);
  start(t, "fra", hitless, ["relay", "--config", join(dir, "mesh.yaml"), "--name", "fra", "--listen", fra, "--admin", await freeAddress()]);
  t.after(() => rmSync(dir, { recursive: true, force: true }));
  await until("the mesh", () => fetch(`http://${admin}/readyz`).then((response) => response.ok, () => false));

  const token = run("token", "--publish", "news", "--watch", "news");
  const client = (log: string, relay: string, ...args: string[]): Process =>
    start(t, log, hitless, [...args, "--relay", `tls://${relay}`, "--ca", join(dir, "ca.crt"), "--token", token, channel]);
  const [main, backup] = [client("main", lon, "publish", "--source", "main"), client("backup", fra, "publish", "--source", "backup", "--cost", "10")];
  const { red, blue } = startEncoders(t);
  red.pipe(main.stdin);
  blue.pipe(backup.stdin);

  const page = await within("a new page", (await launch(t)).newPage({ viewport: { width: 1280, height: 1200 } }));
  const errors: string[] = [];
  page.on("pageerror", (error) => errors.push(error.message));
  await page.goto(`http://${admin}/#${encodeURIComponent(channel)}`);
  const sees = (selector: string, text: string): Promise<void> => page.locator(selector, { hasText: text }).first().waitFor();
  const colourOf = (source: string): Promise<string> => page.locator("figure", { hasText: source }).locator("canvas").evaluate((canvas: HTMLCanvasElement) => {
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context?.drawImage(canvas, 5, 5, 1, 1, 0, 0, 1, 1);
    const [r = 0, , b = 0] = context?.getImageData(0, 0, 1, 1).data ?? [];
    return r > 200 ? "red" : b > 200 ? "blue" : "";
  });

  await sees("figure:has(.working)", "main");
  await sees("figure:has(.working)", "backup");
  const groups: string[] = [];
  createInterface(client("viewer", lon, "watch", "--lines", "--track", "video").stdout).on("line", (line) => groups.push(/source=(\w+)/.exec(line)?.[1] ?? line));
  await until("the viewer to have main", () => groups.at(-1) === "main");
  const seen = (): string => groups.slice(groups.indexOf("main")).filter((source, i, all) => source !== all[i - 1]).join(" ");

  await sees("figure", "needs an operator's token");
  await page.getByLabel("Operator's token").fill(token);
  await page.getByLabel("Take backup").click();
  await sees("#answer", "hitless token --operate");

  await page.getByLabel("Operator's token").fill(`${run("token", "--operate", "news", "--subject", "alice")}\n`);
  await until("both pictures", async () => (await colourOf("main")) === "red" && (await colourOf("backup")) === "blue");
  await until("both to move", () => page.evaluate((least) => [...document.querySelectorAll("hitless-player")].every(({ stats }) => stats.pictures > least), frameRate));
  await sees("figure:has(.active)", "main");
  await sees(".channel", "1 watching");
  assert.equal(seen(), "main");
  assert.ok(await page.getByText("Automatic").isEnabled(), "a manual failover, which is no take, could not be ended");

  await page.getByLabel("Take backup").click();
  await sees("#answer", "Confirmed by");
  await sees("#choice", "Source backup was taken by alice");
  await sees("figure:has(.active):has(.preferred)", "backup");
  await until("the viewer to have backup", () => groups.at(-1) === "backup");
  await page.screenshot({ path: artifact(t, "desk.png") });

  blue.unpipe().resume();
  backup.kill("SIGKILL");
  await sees("figure:has(.down)", "backup");
  await until("the dead source's picture to go", async () => (await colourOf("backup")) === "");
  await page.getByText("Automatic").click();
  await sees("#choice", "The mesh chooses");
  assert.equal(seen(), "main backup main");
  assert.deepEqual(errors, []);
});
