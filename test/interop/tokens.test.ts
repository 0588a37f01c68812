// The browser library at a relay that refuses its token before it has subscribed, as after a laptop's sleep.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { startBrowser } from "./harness/browser.ts";
import { freeAddress } from "./harness/mesh.ts";
import { hitless, jsonLines, start, until } from "./harness/process.ts";
import type { Line } from "./peers/library.ts";

test("the library says unauthorized of a token that has expired or is malformed, and plays with a good one", async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "hitless-tokens-"));
  const [relay, admin] = [await freeAddress(), await freeAddress()];
  const run = (program: string, ...args: string[]): string => execFileSync(program, args, { cwd: dir, encoding: "utf8", stdio: "pipe" }).trim();
  run(hitless, "init", `a=${relay}`);
  // A browser pins only a certificate that lasts under two weeks.
  run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-days", "2",
    "-subj", "/CN=relay", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "public.key", "-out", "public.crt");
  const [cert, key] = [join(dir, "public.crt"), join(dir, "public.key")];
  const pin = createHash("sha256").update(new X509Certificate(readFileSync(cert)).raw).digest("hex");
  start(t, "relay", hitless, ["relay", "--config", join(dir, "mesh.yaml"), "--name", "a", "--listen", relay, "--admin", admin, "--public-cert", cert, "--public-key", key]);
  t.after(() => rmSync(dir, { recursive: true, force: true }));
  start(t, "source", hitless, ["publish", "--relay", `tls://${relay}`, "--ca", cert, "--token", run(hitless, "token", "--publish", "tv"), "--synthetic", "tv"]);
  const [good, expired] = [run(hitless, "token", "--watch", "tv"), run(hitless, "token", "--watch", "tv", "--expires", "1s")];
  const spent = Date.now() + 2000;
  const open = await startBrowser(t, ["test/interop/pages/library.ts"]);
  await until("the source, and the expiry", async () => Date.now() > spent && (await fetch(`http://${admin}/routes`).then((r) => r.text(), () => "")).includes('"tv"'));

  process.env.NODE_EXTRA_CA_CERTS = cert;
  const firstEvent = {
    async webtransport(jwt: string): Promise<Line | undefined> {
      const query = new URLSearchParams({ channel: "tv", budget: "4000", pin, relays: `https://${relay}/?jwt=${jwt}` });
      const page = await open("page", `test/interop/pages/library.html?${query.toString()}`, "webtransport");
      return JSON.parse(await page.locator("li").first().innerText()) as Line;
    },
    async websocket(jwt: string): Promise<Line | undefined> {
      const lines = jsonLines<Line>(start(t, "viewer", process.execPath, [join(import.meta.dirname, "peers/library.ts"), "tv", "video", `wss://${relay}/?jwt=${jwt}`]));
      await until("an event", () => lines.length > 0);
      return lines[0];
    },
  };
  for (const [transport, first] of Object.entries(firstEvent)) {
    await t.test(transport, async () => {
      const refusal = await first(expired);
      assert.equal(refusal?.type, "unauthorized", refusal?.detail);
      assert.match(refusal.detail ?? "", /expired/);
      assert.equal((await first("nonsense"))?.type, "unauthorized");
      assert.equal((await first(good))?.type, "group");
    });
  }

  await t.test("a token whose key the relay gets late", async () => {
    mkdirSync(join(dir, "later"));
    run(hitless, "init", "--config", "later/mesh.yaml", `a=${relay}`);
    const early = run(hitless, "token", "--config", "later/mesh.yaml", "--watch", "tv");
    const refusals = async (): Promise<string | undefined> => /sessions_rejected_total\{reason="unauthorized"\} (\d+)/.exec(await (await fetch(`http://${admin}/metrics`)).text())?.[1];
    const before = Number(await refusals());
    const lines = jsonLines<Line>(start(t, "early", process.execPath, [join(import.meta.dirname, "peers/library.ts"), "tv", "video", `wss://${relay}/?jwt=${early}`]));
    await until("a refusal", async () => Number(await refusals()) > before);
    const keys = (mesh: string): unknown[] => (JSON.parse(readFileSync(join(dir, mesh, "token-keys.json"), "utf8")) as { keys: unknown[] }).keys;
    writeFileSync(join(dir, "relays/a/token-keys.json"), JSON.stringify({ keys: [...keys("."), ...keys("later")] }));
    await until("a group or the end", () => lines.some(({ type }) => type !== "unavailable"));
    assert.equal(lines.find(({ type }) => type !== "unavailable")?.type, "group");
  });
});
