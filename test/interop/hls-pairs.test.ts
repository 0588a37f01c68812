// Every pair of a player, a codec of sound, a kind of playlist, a way to the relay and a fault. Each programme then ends.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { players, type Shown, startPlayer } from "./harness/audience.ts";
import { startBrowser } from "./harness/browser.ts";
import { type Codec, codecs, frameRate, secondsTold, slateRecipe, startFeed } from "./harness/feed.ts";
import { freeAddress, startRelay } from "./harness/mesh.ts";
import { startNginx } from "./harness/nginx.ts";
import { artifact, hitless, start, until } from "./harness/process.ts";

// The rows are an orthogonal array over the field of four elements, so any two columns have all their pairs.
// PAIRS=1 to 63 turns its last three columns, which gives other combinations.
const turn = Number(process.env.PAIRS ?? 0);
const [twice, thrice] = [[0, 2, 3, 1], [0, 3, 1, 2]];
const rows = players.flatMap((player, a) => (Object.keys(codecs) as Codec[]).map((codec, b) => {
  const list = ["whole", "low", "low", "whole"][a ^ b ^ (turn & 3)] ?? "";
  const way = ["steered", "cached", "plain", "steered"][a ^ (twice[b] ?? 0) ^ ((turn >> 2) & 3)] ?? "";
  const fault = ["none", "outage", "slate", "failover"][a ^ (thrice[b] ?? 0) ^ (turn >> 4)] ?? "";
  const browser = player === "hls" || player === "shaka";
  return { player, codec, list, way, fault, browser, channel: `${codec}-${fault}`, name: [player, codec, list, way, fault].join("-") };
})).filter(({ player }) => player !== "gstreamer" || !spawnSync("gst-inspect-1.0", ["--exists", "hlsdemux2"]).status && !spawnSync("gst-launch-1.0").error);
type Row = (typeof rows)[number];

/** The seconds that some pictures show, each once, with those of the slate left out. */
const secondsOf = (pictures: Shown["pictures"]): number[] => pictures.filter((shown) => shown !== "slate").filter((second, i, all) => second !== all[i - 1]);
const ahead = (from: number, to: number): number => (((to - from) % secondsTold) + 1.5 * secondsTold) % secondsTold - secondsTold / 2;

/** Waits until a player has shown so many more seconds, and checks that it had their pictures, sound and subtitles. */
async function playsOn({ name, player, codec, browser }: Row, read: () => Promise<Shown>, count: number): Promise<void> {
  const from = await read();
  let now = from;
  const seconds = (): number[] => secondsOf(now.pictures.slice(from.pictures.length));
  await until(`${name} to play ${count} s`, async () => (await sleep(500), (now = await read()), seconds().length > count));
  const [lasted, subtitles] = [seconds().length - 2, now.subtitles.slice(from.subtitles.length)];
  const story = `${name}: ${seconds().join(" ")}`;
  assert.ok(seconds().every((second, i, all) => i === 0 || ahead(all[i - 1] ?? 0, second) > 0), `${story} goes back`);
  assert.ok(now.decoded - from.decoded > 0.8 * lasted * frameRate, `${story} had only ${now.decoded - from.decoded} pictures`);
  if (!browser || codec !== "ac3") assert.ok(now.heard - from.heard > 0.6 * lasted, `${story} had only ${now.heard - from.heard} s of sound`);
  if (player === "ffmpeg") return; // which reads no subtitles
  assert.ok(new Set(subtitles.map(([named]) => named)).size > 0.5 * lasted, `${story} had only the subtitles ${subtitles.join(" ")}`);
  assert.ok(subtitles.every(([named, shown = named]) => shown === "slate" || Math.abs(ahead(named, shown)) <= 1), `${story} had the subtitles ${subtitles.join(" ")}`);
}

// concurrency: it has the machine to itself in run.sh.
test("players get the picture, the sound and the subtitles, before and after a fault, and then the end", { skip: spawnSync("nginx", ["-v"]).error?.message ?? false }, async (t) => {
  const open = await startBrowser(t, ["test/interop/pages/hls.ts", "test/interop/pages/shaka.ts"], { viewport: { width: 200, height: 120 } });
  const ingress = await startRelay(t, "ingress", [], ["--public-address", "localhost:{port}"]);
  const [steering, plain] = await Promise.all([startRelay(t, "steering", [ingress.listen], ["--public-address", "127.0.0.1:{port}"]), startRelay(t, "plain", [ingress.listen])]);
  const [cache, dir] = [await freeAddress(), mkdtempSync(join(tmpdir(), "hitless-pairs-"))];
  startNginx(t, dir, cache, [plain.listen, ingress.listen], (recipe) => recipe.replaceAll(/proxy_ssl_.*/g, "").replaceAll("https://", "http://"));
  execFileSync("ffmpeg", ["-v", "error", ...slateRecipe, join(dir, "slate.mp4")]);

  const channels = [...new Map(rows.map((row) => [row.channel, row])).values()];
  const publish = (channel: string, source: string, log = source) => (
    start(t, `${channel}-${log}`, hitless, ["publish", "--relay", `ws://${ingress.listen}`, "--source", source, "--cost", source === "main" ? "0" : "10", channel])
  );
  const sources = channels.map(({ channel, codec, fault }) => (
    { channel, codec, fault, main: publish(channel, "main"), standby: fault === "failover" ? publish(channel, "backup") : undefined }
  ));
  for (const codec of Object.keys(codecs) as Codec[]) {
    startFeed(t, codec, (packets) => {
      for (const source of sources.filter((s) => s.codec === codec)) for (const publisher of [source.main, source.standby]) publisher?.stdin.write(packets);
    });
  }
  const text = (url: string): Promise<string> => fetch(url).then((answer) => answer.text(), () => "");
  await Promise.all(channels.map(({ channel }) => until(`${channel} to begin`, async () => (await text(`http://${ingress.listen}/hls/${channel}/index.m3u8`)).includes("SUBTITLES"))));
  const slate = start(t, "slate", hitless, ["publish", "--relay", `ws://${ingress.listen}`, "--slate", join(dir, "slate.mp4"), ...sources.filter((s) => s.fault === "slate").map((s) => s.channel)]);

  const audience = await Promise.all(rows.map(async (row) => {
    const url = `http://${{ steered: steering.listen, cached: `${cache}/token`, plain: plain.listen }[row.way] ?? ""}/hls/${row.channel}/${row.list}.m3u8`;
    await until(`the index of ${row.name}`, async () => (await text(url)).includes(row.way === "steered" ? "STEERING" : "STREAM-INF"));
    return { row, read: await startPlayer(t, row.name, row.player, url, open) };
  }));
  /** Takes all the players through a stage, and names each that fails it. */
  const stage = async (check: (row: Row, read: () => Promise<Shown>) => Promise<void>): Promise<void> => {
    const results = await Promise.allSettled(audience.map(({ row, read }) => check(row, read)));
    for (const { row, read } of audience) writeFileSync(artifact(t, `${row.name}.json`), JSON.stringify(await read()));
    assert.deepEqual(results.flatMap((result) => (result.status === "rejected" ? [String(result.reason)] : [])), []);
  };
  await stage(async (row, read) => {
    await until(`${row.name} to start`, async () => (await sleep(500), secondsOf((await read()).pictures).length > 2));
    await playsOn(row, read, 7);
  });

  const struck = sources.filter(({ fault }) => fault !== "none");
  for (const { main } of struck) main.kill("SIGKILL");
  await sleep(8000);
  for (const source of struck) source.main = publish(source.channel, "main", "main-again");
  // That player is never more than a group behind the feed.
  const reached = secondsOf((await audience.find(({ row }) => row.fault === "none" && row.player === "ffmpeg")?.read())?.pictures ?? []).at(-1) ?? NaN;
  await stage(async (row, read) => {
    await until(`${row.name} to pass the fault`, async () => (await sleep(500), ahead(reached, secondsOf((await read()).pictures).at(-1) ?? NaN) > 8));
    assert.equal((await read()).pictures.includes("slate"), row.fault === "slate", `whether ${row.name} showed the slate`);
    await playsOn(row, read, 7);
  });

  for (const { row } of audience.filter(({ row }) => row.browser && row.fault === "outage")) {
    const metrics = await text(`http://${(row.way === "steered" ? steering : plain).admin}/metrics`);
    assert.match(metrics, new RegExp(`player_freezes_total\\{channel="${row.channel}"\\} [1-9]`), `${row.name} has reported no freeze`);
  }

  for (const publisher of [slate, ...sources.flatMap(({ main, standby }) => [main, standby])]) publisher?.kill("SIGTERM");
  await stage((row, read) => until(`${row.name} to end`, async () => (await sleep(500), (await read()).ended)));
});
