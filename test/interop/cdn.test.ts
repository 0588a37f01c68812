// The recipe in packaging/nginx-hls.conf, in front of a relay that wants tokens.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import http, { createServer } from "node:http";
import https from "node:https";
import net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { startBrowser } from "./harness/browser.ts";
import { decode } from "./harness/decode.ts";
import { freeAddress } from "./harness/mesh.ts";
import { startNginx } from "./harness/nginx.ts";
import { followVideo } from "./harness/playback.ts";
import { artifact, hitless, start, until } from "./harness/process.ts";
import { channel, startEncoder } from "./harness/studio.ts";

const skip = spawnSync("nginx", ["-v"]).error ? "nginx is not on PATH" : false;

/** Starts a secured relay with a channel, and nginx in front of it. */
async function startCache(t: TestContext, ...relayFlags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "hitless-cdn-"));
  const [relay, admin, dead, cdn] = [await freeAddress(), await freeAddress(), await freeAddress(), await freeAddress()];
  const run = (...args: string[]): string => execFileSync(hitless, args, { cwd: dir, encoding: "utf8", stdio: "pipe" }).trim();
  const token = (prefix = "news"): string => run("token", "--watch", prefix);
  run("init", `a=${relay}`);
  start(t, "relay", hitless, ["relay", "--config", join(dir, "mesh.yaml"), "--name", "a", "--listen", relay, "--admin", admin, ...relayFlags]);
  const publish = (source: string, cost: number): void => {
    const flags = ["--relay", `tls://${relay}`, "--ca", join(dir, "ca.crt"), "--token", run("token", "--publish", channel), "--source", source, "--cost", String(cost)];
    startEncoder(t, source, cost > 0 ? "blue" : "red", 1000).stdout.pipe(start(t, `publish-${source}`, hitless, ["publish", ...flags, channel]).stdin);
  };
  publish("a", 0);

  // The first relay is dead, so the backup serves.
  startNginx(t, dir, cdn, [dead, relay]);
  return { dir, relay, admin, cdn, run, token, publish };
}

test("nginx answers each kind of request as the relay does, whatever it has just cached", { skip }, async (t) => {
  const { dir, relay, cdn, run, token, publish } = await startCache(t, "--cookie-origins", "https://page.example");
  publish("b", 100);
  const [viewer, operator] = [token(), run("token", "--operate", "news")];
  const ask = (url: string, headers: Record<string, string>): Promise<string> => new Promise((resolve) => {
    (url.startsWith("https") ? https : http).get(url, { headers, ca: readFileSync(join(dir, "ca.crt")) }, (answer) => {
      void buffer(answer).then((body) => resolve([answer.statusCode, answer.headers["access-control-allow-origin"], answer.statusCode === 200 && body.toString("latin1")].join("\n")));
    }).on("error", () => resolve(""));
  });
  const direct = (jwt: string, file: string, headers = {}): Promise<string> => ask(`https://${relay}/hls/${channel}/${file}`, { ...headers, Authorization: `Bearer ${jwt}` });
  const cached = (jwt: string, file: string, headers = {}): Promise<string> => ask(`http://${cdn}/${jwt}/hls/${channel}/${file}`, headers);
  await until("both sources to play", async () => (await cached(viewer, "index.m3u8")).startsWith("200") && (await direct(operator, "index.m3u8?source=b")).startsWith("200"));
  const segment = (await direct(operator, "video.list.m3u8?source=b")).trim().split("\n").at(-1) ?? "";
  const withoutRates = (answer: string): string => answer.replaceAll(/BANDWIDTH=\d+/g, "");
  for (const [jwt, file, headers] of [
    [operator, segment, {}], [operator, "index.m3u8?source=b", {}], [viewer, "index.m3u8?source=b", {}], [viewer, "video.init.mp4", {}],
    [viewer, "index.m3u8", { "User-Agent": "Lavf/59" }], [viewer, "index.m3u8", { Origin: "https://page.example" }],
  ] as const) {
    await cached(viewer, file.split("?")[0] ?? "");
    assert.equal(withoutRates(await cached(jwt, file, headers)), withoutRates(await direct(jwt, file, headers)), `${file} ${JSON.stringify(headers)}`);
    assert.equal(withoutRates(await cached(viewer, "index.m3u8")), withoutRates(await direct(viewer, "index.m3u8")));
  }
  // Each blocking reload gets the part that it waits for, and not the answer to another.
  const low = "video.list.m3u8?delay=low";
  let paced = await cached(viewer, low);
  for (let reloads = 0; reloads < 6; reloads++) {
    const [hint = "", number, ordinal] = /(?<=PRELOAD-HINT:TYPE=PART,URI=")video\.(\d+)-(\d)[^"]*/.exec(paced) ?? [];
    assert.match(await cached(viewer, hint), /^(200|307)/, paced);
    await until(`${hint} to be listed`, async () => (paced = await cached(viewer, `${low}&_HLS_msn=${number}&_HLS_part=${Number(ordinal) - 1}`)).includes(`URI="${hint}"`) && !paced.includes(`HINT:TYPE=PART,URI="${hint}"`));
  }
  assert.doesNotMatch(await cached(viewer, "video.list.m3u8"), /PART/);
  assert.equal(await cached("none", `${low}&_HLS_msn=1`), "401\n*\nfalse");
  assert.equal(await cached("none", "index.m3u8"), "401\n*\nfalse");
});

test("nginx checks each viewer's token, and fetches each segment once", { skip }, async (t) => {
  const { dir, cdn, token } = await startCache(t);
  const url = (jwt: string, file = "index.m3u8"): string => `http://${cdn}/${jwt}/hls/${channel}/${file}`;
  const status = (jwt: string, file?: string): Promise<number> => fetch(url(jwt, file)).then(async (r) => (await r.arrayBuffer(), r.status), () => 0);
  const revoked = token();
  await until("the channel to play", async () => (await status(revoked)) === 200);
  const mesh = readFileSync(join(dir, "mesh.yaml"), "utf8");
  writeFileSync(join(dir, "mesh.yaml"), mesh.replace(/^defaults:.*$/m, `defaults:\n  revoked-tokens: [${revoked}]`));

  const ffmpeg = decode(t, url(token()));
  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const playOn = await followVideo(t, "hls.js", await open("hls.js", `test/interop/pages/hls.html?url=${url(token())}`));
  const [asker, crowd] = [token(), Array.from({ length: 20 }, () => token())];
  const newest = async (): Promise<string> => {
    const playlist = await (await fetch(url(asker, "video.list.m3u8"))).text();
    assert.doesNotMatch(playlist, /jwt|eyJ/);
    return playlist.trim().split("\n").at(-1) ?? "";
  };
  // A crowd asks for a segment as it is listed. Its redirect is kept for only a second.
  const before = await newest();
  let segment = before;
  await until("a new segment", async () => (segment = await newest()) !== before);
  assert.deepEqual(await Promise.all(crowd.map((jwt) => status(jwt, segment))), crowd.map(() => 200));
  for (const file of [segment, "video.list.m3u8", "index.m3u8"]) {
    for (const jwt of ["none", token("sport")]) assert.equal(await status(jwt, file), 401, file);
  }

  await fetch(`http://${cdn}/${revoked}`); // a link that was cut short

  await playOn(8);
  await until("the revoked token to be refused", async () => (await status(revoked)) === 401);
  // Requests that overlap must not pass on the old answer while one of them asks the relay.
  for (let round = 0; round < 5; round++) {
    assert.deepEqual(await Promise.all(crowd.map(() => status(revoked))), crowd.map(() => 401));
  }
  ffmpeg.process.stdin.write("q");
  await ffmpeg.assertWhole(8);
  const log = readFileSync(join(dir, "hls.log"), "utf8");
  writeFileSync(artifact(t, "access.log"), log);
  assert.doesNotMatch(log, /eyJ/);
  const segments = log.split("\n").filter((line) => line.endsWith(".m4s") && line.includes(" 200 "));
  const fetched = segments.filter((line) => !line.includes(" HIT ")).map((line) => line.split(" ").at(-1));
  t.diagnostic(`${segments.length} segments were served, and ${fetched.length} fetched`);
  assert.deepEqual(fetched.sort(), [...new Set(segments.map((line) => line.split(" ").at(-1)))].sort());
  // The source is not the line-up's first, so each segment is behind a redirect, which the crowd shares too.
  const redirects = log.split("\n").filter((line) => line.includes(" 307 ") && line.endsWith(`/${segment.split("?")[0] ?? ""}`));
  assert.ok(redirects.filter((line) => line.includes(" HIT ")).length >= crowd.length / 2, redirects.join("\n"));
});

test("hls.js goes on past a short token, and each freeze that a player reports counts once", { skip }, async (t) => {
  const { admin, cdn, run, token } = await startCache(t);
  const url = (jwt: string, file = "index.m3u8"): string => `http://${cdn}/${jwt}/hls/${channel}/${file}`;
  const status = (...request: Parameters<typeof fetch>): Promise<number> => fetch(...request).then(async (r) => (await r.arrayBuffer(), r.status), () => 0);
  const freezes = async (): Promise<number> => Number(/player_freezes_total\{.*\} (\d+)/.exec(await (await fetch(`http://${admin}/metrics`)).text())?.[1]);
  const viewer = token();
  await until("the channel to play", async () => (await status(url(viewer, "video.list.m3u8?delay=low"))) === 200);
  for (const file of ["index.m3u8", "video.list.m3u8", "video.list.m3u8?delay=low", "video.init.mp4", "access"]) {
    await status(url(viewer, file), { headers: { "CMCD-Status": "bs,rtp=100" } });
    await status(url(viewer, `${file}${file.includes("?") ? "&" : "?"}CMCD=bl%3D0%2Cbs%2Cot%3Dv`));
    await status(url(viewer, `${file}${file.includes("?") ? "&" : "?"}CMCD=bl%3D0`));
  }
  await until("the reports", async () => (await freezes()) >= 10);
  assert.equal(await freezes(), 10);

  const open = await startBrowser(t, ["test/interop/pages/hls.ts"]);
  const short = run("token", "--watch", "news", "--expires", "8s", "--hls-session", "1h");
  const playOn = await followVideo(t, "hls.js", await open("hls.js", `test/interop/pages/hls.html?cmcd&url=${url(short)}`));
  await until("the token to expire", async () => (await status(url(short))) === 401);
  await playOn(8);
});

test("a cache that ignores the query gives nothing of a private channel to a viewer without a token", { skip }, async (t) => {
  const { dir, relay, token } = await startCache(t);
  const [careless, own] = [await freeAddress(), mkdtempSync(join(tmpdir(), "hitless-cdn-"))];
  startNginx(t, own, careless, [relay, relay], () => `proxy_cache_path ${own}/cache keys_zone=all:1m;
    server { listen ${careless}; location / { proxy_cache all; proxy_cache_key $uri; proxy_ssl_trusted_certificate ${dir}/ca.crt; proxy_pass https://${relay}; } }`);
  const get = (file: string): Promise<Response> => fetch(new URL(file, `http://${careless}/hls/${channel}/`), { redirect: "manual" });
  const jwt = token();
  await until("the channel to play", () => get(`index.m3u8?jwt=${jwt}`).then((r) => r.ok, () => false));
  const playlist = await (await get(`video.list.m3u8?jwt=${jwt}`)).text();
  const segment = playlist.trim().split("\n").at(-1) ?? "";
  const copy = (await get(segment)).headers.get("location") ?? segment;
  for (const file of [`video.list.m3u8?jwt=${jwt}`, /MAP:URI="([^"]+)"/.exec(playlist)?.[1] ?? "", segment, copy]) {
    const answer = await get(file);
    await answer.arrayBuffer();
    assert.ok(answer.status < 400, file);
    assert.equal((await get(file.split("?")[0] ?? "")).status, 401, file);
  }
});

test("nginx asks the backup when its relay is cut off or paused, and insists if that does no better", { skip }, async (t) => {
  const [first, backup, cdn] = [await freeAddress(), await freeAddress(), await freeAddress()];
  // These stand for relays. A channel's name says how each answers a cache that tries: 0 is never.
  for (const [i, address] of [first, backup].entries()) {
    const relay = createServer(({ url = "", headers }, response) => {
      const attempt = String(headers["hitless-failover"]);
      if (url.endsWith("/access")) response.writeHead(headers.authorization === "Bearer good" ? 204 : 403).end();
      else response.statusCode = attempt === "try" ? Number(url.split("/")[2]?.split("-")[i]) : 200;
      if (!response.writableEnded && response.statusCode > 0) response.end(`${i} ${attempt}`);
    });
    await once(relay.listen(Number(address.split(":")[1]), "127.0.0.1"), "listening");
    t.after(() => relay.close().closeAllConnections());
  }
  startNginx(t, mkdtempSync(join(tmpdir(), "hitless-cdn-")), cdn, [first, backup], (recipe) => recipe.replaceAll(/proxy_ssl_.*/g, "").replaceAll("https://", "http://"));
  const get = (token: string, file: string): Promise<string> => fetch(`http://${cdn}/${token}/hls/${file}`).then((r) => (r.ok ? r.text() : String(r.status)), () => "");
  await until("nginx to start", async () => (await get("good", "200-200/index.m3u8")) !== "");

  // After each refusal the first relay still has the other channels.
  const cases = { "403-200": "1 try", "403-403": "0 insist", "504-200": "0 insist", "200-200": "0 try" };
  for (const file of ["video.list.m3u8", "video.7.m4s"]) {
    for (const [channel, want] of Object.entries(cases)) {
      assert.equal(await get("good", `${channel}/${file}`), want, `${channel}/${file}`);
      assert.equal(await get("bad", `${channel}/${file}`), "403");
    }
  }
  const began = performance.now();
  assert.equal(await get("good", "0-200/video.list.m3u8"), "1 try");
  assert.ok(performance.now() - began < 9000, "it waited for as long as a relay may hold a request");
});

test("nginx waits for a relay that is paused if the other is dead", { skip }, async (t) => {
  const [first, dead] = [await freeAddress(), await freeAddress()];
  let pausedUntil = 0;
  const relay = createServer(({ url = "", headers }, response) => {
    const status = !url.endsWith("/access") ? 200 : headers.authorization === "Bearer bad" ? 401 : 204;
    setTimeout(() => response.writeHead(status).end(), Math.max(pausedUntil - performance.now(), 0));
  });
  await once(relay.listen(Number(first.split(":")[1]), "127.0.0.1"), "listening");
  t.after(() => relay.close().closeAllConnections());
  const cdn = await freeAddress();
  startNginx(t, mkdtempSync(join(tmpdir(), "hitless-cdn-")), cdn, [first, dead], (recipe) => recipe.replaceAll(/proxy_ssl_.*/g, "").replaceAll("https://", "http://"));
  const status = (token: string, file: string): Promise<number> => fetch(`http://${cdn}/${token}/hls/tv/${file}`).then((r) => r.status, () => 0);
  await until("nginx to start", async () => (await status("known", "index.m3u8")) === 200);

  pausedUntil = performance.now() + 3000;
  for (const [when, track] of [["during", "video"], ["after", "audio"]]) {
    const asked = [status("known", `${track}.list.m3u8`), status("known", `${track}.7.m4s`), status(`new-${when}`, `${track}.8.m4s`), status("bad", "index.m3u8")];
    assert.deepEqual(await Promise.all(asked), [200, 200, 200, 401], `${when} the pause`);
  }
});

test("nginx gives nobody an old playlist while the relay holds a request, and asks once for a crowd", { skip }, async (t) => {
  const [address, cdn] = [await freeAddress(), await freeAddress()];
  let [programme, hold, asked] = ["ended", 0, 0];
  const relay = createServer(({ url = "" }, response) => {
    if (url.endsWith("/access")) return void response.writeHead(204, { "Hitless-Session": "session" }).end();
    asked++;
    setTimeout(() => response.end(programme), hold);
  });
  await once(relay.listen(Number(address.split(":")[1]), "127.0.0.1"), "listening");
  t.after(() => relay.close().closeAllConnections());
  startNginx(t, mkdtempSync(join(tmpdir(), "hitless-cdn-")), cdn, [address, address], (recipe) => recipe.replaceAll(/proxy_ssl_.*/g, "").replaceAll("https://", "http://"));
  const get = (): Promise<string> => fetch(`http://${cdn}/good/hls/tv/video.list.m3u8`).then((r) => r.text(), () => "");
  await until("nginx to start", async () => (await get()) === "ended");

  await sleep(2100);
  [programme, hold, asked] = ["live", 300, 0];
  const crowd = Array.from({ length: 40 }, get);
  assert.deepEqual(await Promise.all(crowd), crowd.map(() => "live"));
  assert.ok(asked < crowd.length / 4, `the relay was asked ${asked} times`);

  const index = async (method: string): Promise<number> => (await fetch(`http://${cdn}/good/hls/tv/index.m3u8`, { method, redirect: "manual" })).status;
  assert.deepEqual([await index("GET"), await index("OPTIONS")], [307, 200], "a preflight is the relay's to answer");
});

test("nginx takes a chain with two intermediates", { skip }, async (t) => {
  const [address, cdn, dir] = [await freeAddress(), await freeAddress(), mkdtempSync(join(tmpdir(), "hitless-cdn-"))];
  const names = ["ca", "first", "second", "localhost"];
  for (const [i, name] of names.entries()) {
    const issuer = i > 0 ? ` -CA ${names[i - 1] ?? ""}.crt -CAkey ${names[i - 1] ?? ""}.key` : "";
    execFileSync("openssl", `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${name} -keyout ${name}.key -out ${name}.crt${issuer}`.split(" "), { cwd: dir, stdio: "pipe" });
  }
  const read = (file: string): string => readFileSync(join(dir, file), "utf8");
  const relay = https.createServer({ key: read("localhost.key"), cert: ["localhost.crt", "second.crt", "first.crt"].map(read).join("") }, (_, response) => response.end());
  await once(relay.listen(Number(address.split(":")[1]), "127.0.0.1"), "listening");
  t.after(() => relay.close().closeAllConnections());
  startNginx(t, dir, cdn, [address, address]);
  const status = (): Promise<number> => fetch(`http://${cdn}/good/hls/tv/video.list.m3u8`).then((r) => r.status, () => 0);
  await until("nginx to start", async () => (await status()) > 0);
  assert.equal(await status(), 200);
});

test("checks of tokens that fall due together take a bounded number of connections", { skip }, async (t) => {
  const { dir, relay } = await startCache(t);
  const [far, cdn, own] = [await freeAddress(), await freeAddress(), mkdtempSync(join(tmpdir(), "hitless-cdn-"))];
  const split = (address: string) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) });
  let [open, most] = [0, 0];
  // The relay, at a round trip of 20 ms.
  const path = net.createServer((near) => {
    most = Math.max(most, ++open);
    near.on("close", () => open--);
    const back = net.connect(split(relay));
    near.pipe(back).on("data", (data: Buffer) => setTimeout(() => near.write(data), 20));
    for (const end of [near, back]) end.on("error", () => undefined).on("close", () => (near.destroy(), back.destroy()));
  }).listen(split(far));
  t.after(() => path.close());
  copyFileSync(join(dir, "ca.crt"), join(own, "ca.crt"));
  startNginx(t, own, cdn, [far, far]);
  const status = (jwt: string): Promise<number> => fetch(`http://${cdn}/${jwt}/hls/${channel}/video.list.m3u8`).then(async (r) => (await r.arrayBuffer(), r.status), () => 0);
  await until("the relay to answer", async () => (await status("first")) === 401);
  // A check that finds no place even after its turn fails, as on a busy machine, and its player asks again.
  await Promise.all(Array.from({ length: 700 }, (_, i) => until("each check's answer", async () => (await status(`unknown${i}`)) === 401)));
  assert.ok(most <= 400, `${most} connections at once`);
});
