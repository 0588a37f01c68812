// What a low-latency player shows through faults. journal/measurements.md has the method.
// Run it with: ONLY=PATTERN test/interop/run.sh test/interop/stills.bench.ts
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync } from "node:fs";
import { join } from "node:path";
import type { Readable } from "node:stream";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inPage, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Mesh, startMesh, untilBothWork, withBridge } from "./harness/mesh.ts";
import { startDelay, startLine } from "./harness/network.ts";
import { example, observe, playerPage, steps } from "./harness/player.ts";
import { hitless, type Process, start, until, within } from "./harness/process.ts";
import { channel, frameRate } from "./harness/studio.ts";

const out = join(import.meta.dirname, "out");
const [period, watchMs] = [2000, 6000];
/** Each edge has such a port, and refuses newcomers at 62% of it. */
const [egress, admitted] = [1e9, 0.62];

/** The picture and its bridge: sizes, and kbit/s. */
const ladders = { 1: [["640x360", 1000], ["320x180", 150]], 6: [["1920x1080", 6000], ["640x360", 600]] } as const;
type Mbit = keyof typeof ladders;

/** Encodes a clip beforehand, since two live encoders of 1080p would take the player's cores. */
function clip(mbit: Mbit, colour: string): string {
  const file = join(out, `${colour}-${mbit}.mp4`);
  const renditions = ladders[mbit].map(([size, kbit], i) => `-map 0 -s:${i} ${size} -b:${i} ${kbit}k -maxrate:${i} ${kbit}k -bufsize:${i} ${kbit / 2}k`);
  const args = `-v error -f lavfi -i testsrc2=s=${ladders[mbit][0][0]}:r=${frameRate}:d=4,noise=alls=12:allf=t,drawbox=h=ih/8:color=${colour}:t=fill
    ${renditions.join(" ")} -pix_fmt yuv420p -c:v libx264 -threads 1 -preset veryfast -tune zerolatency -g 60 -sc_threshold 0`;
  if (!existsSync(file)) execFileSync("ffmpeg", [...args.split(/\s+/), file]);
  return file;
}

/** Returns the main source's publisher, and when its first group began. */
async function startSources(t: TestContext, mesh: Mesh, mbit: Mbit, skew: number): Promise<{ main: Process; began: number }> {
  const output = (input: number, pipe: number): string[] => `-map ${input} -map 2 -c:v copy -c:a aac -output_ts_offset ${2 * Math.floor(Date.now() / period)}
    -avoid_negative_ts disabled -use_editlist 0 -f mp4 -movflags empty_moov+default_base_moof+frag_discont -frag_duration 1 pipe:${pipe}`.split(/\s+/);
  const inputs = ["red", "blue"].flatMap((colour) => ["-re", "-stream_loop", "-1", "-i", clip(mbit, colour)]);
  const encoder = start(t, "ffmpeg", "ffmpeg", ["-v", "error", ...inputs, "-re", "-f", "lavfi", "-i", "sine=r=48000", ...output(0, 1), ...output(1, 3)]);
  const publish = (name: string, relay: string, cost: string, feed: Readable, lag: number): Process => {
    const publisher = start(t, `publish-${name}`, hitless, ["publish", "--relay", `ws://${relay}`, "--source", name, "--cost", cost, channel]);
    feed.on("data", (chunk) => setTimeout(() => publisher.stdin.write(chunk), Math.max(lag, 0)));
    return publisher;
  };
  const main = publish("a", mesh.ingressA.listen, "0", encoder.stdout, -skew);
  publish("b", mesh.ingressB.listen, "10", encoder.stdio[3] as Readable, skew);
  await within("the encoder to start", once(encoder.stdout, "data"));
  return { main, began: Date.now() + Math.max(-skew, 0) };
}

async function trial(t: TestContext, player: string, mbit: Mbit, signal: NodeJS.Signals, phase: number, skew: number): Promise<void> {
  const open = await startBrowser(t, [example, "test/interop/pages/watch.ts"]);
  const settings = ["--egress", `${egress / 1e6}Mbit/s`, ...(player === "bridge" ? withBridge(t, ["video1", "audio"]) : [])];
  const mesh = await startMesh(t, settings, (address) => startDelay(t, address, 80));
  const { main, began } = await startSources(t, mesh, mbit, skew);
  const edges = [mesh.edge, mesh.edge2];
  for (const edge of edges) await untilBothWork(edge, channel);
  const viewers = Math.round((edges.length * egress * admitted) / 2 / (mbit * 1e6 + 130e3));
  const audience = start(t, "audience", join(out, "audience"), [String(viewers), channel, ...edges.map(({ listen }) => `ws://${listen}`)]);
  await within("the audience", once(audience.stdout, "data"));

  const relays = (await startLine(t, { bitsASecond: 30e6, roundTripMs: 30 }, edges.map(({ listen }) => listen))).map((address) => `http://${address}/`);
  const stock = `test/interop/pages/watch.html?name=${channel}&url=${relays[0] ?? ""}?buffer=300&latency=real-time&hint=34`;
  const page = await open("page", player === "moq-watch" ? stock : playerPage({ relays: relays.join(" "), latency: "low" }), "webtransport");
  const seen = await observe(page);
  const top = Number(ladders[mbit][0][0].split("x")[1]);
  await until("the main source's top rendition", async () => {
    const last = (await seen()).pictures.slice(-4 * frameRate);
    return last.filter(({ height }) => height === top).length > 3 * frameRate && (await sourceOnScreen(page)) === "a";
  });
  const headroom = await Promise.all(edges.map(async ({ admin }) => /^hitless_headroom_ratio (.{1,4})/m.exec(await (await fetch(`http://${admin}/metrics`)).text())?.[1]));
  t.diagnostic(`${viewers} other viewers leave the edges ${headroom.join(" and ")} of their room`);

  const ownRelay = async (): Promise<Process> => {
    const line = await inPage(page, () => [...document.querySelectorAll("li")].find(({ textContent }) => textContent.startsWith("video"))?.textContent ?? "");
    return (line.includes(new URL(relays[1] ?? "").host) ? mesh.edge2 : mesh.edge).process;
  };
  for (const victim of ["nothing", "transit", "source", "relay"] as const) {
    const process = { nothing: undefined, transit: mesh.transitA.process, source: main, relay: await ownRelay() }[victim];
    if (process) await sleep(period - ((Date.now() - began - phase) % period));
    const from = Date.now();
    process?.kill(signal);
    await sleep(watchMs);
    const [to, all] = [Date.now(), await seen()];
    const pictures = all.pictures.filter(({ at }) => at >= from && at <= to);
    const longest = (times: { at: number }[]): number => Math.round(Math.max(...steps([from, ...times.map(({ at }) => at).filter((at) => at >= from && at <= to), to])));
    const advances = steps(pictures.map(({ time }) => time)).map((step) => Math.round((step * frameRate) / 1000));
    t.diagnostic(JSON.stringify({
      player, mbit, signal, phase, skew, victim,
      still: longest(pictures),
      lost: advances.reduce((sum, advance) => sum + Math.max(advance - 1, 0), 0),
      repeated: advances.filter((advance) => advance <= 0).length,
      smaller: pictures.filter(({ height }) => height < top).length,
      soundGap: longest(all.tones),
      age: Math.round(all.delay ?? NaN),
    }));
    if (victim !== "transit") continue;
    await mesh.transitA.restart();
    await until("the main source to be back", async () => (await sourceOnScreen(page)) === "a");
  }
}

mkdirSync(out, { recursive: true });
execFileSync("go", ["build", "-o", out, "../../bench/audience"], { cwd: import.meta.dirname });
for (const [player, skews] of [["bridge", [100, 0, -100]], ["no bridge", [0]], ["moq-watch", [0]]] as const) {
  for (const skew of skews) {
    // The stock player takes no rendition that is larger than its canvas.
    for (const mbit of player === "moq-watch" ? ([1] as const) : ([1, 6] as const)) {
      for (const [signal, phase] of [["SIGKILL", 300], ["SIGKILL", 1700], ["SIGSTOP", 300], ["SIGSTOP", 1700]] as const) {
        const name = `${player}, skew ${skew}, ${mbit} Mbit, ${signal} at ${phase}`;
        if (new RegExp(process.env.ONLY ?? "").test(name)) test(name, (t) => trial(t, player, mbit, signal, phase, skew));
      }
    }
  }
}
