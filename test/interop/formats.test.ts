// The example page of web/, when the only source left is unlike the one before.
import assert from "node:assert/strict";
import { test } from "node:test";
import { sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { type Relay, startMesh, untilBothWork } from "./harness/mesh.ts";
import { observe } from "./harness/player.ts";
import { until } from "./harness/process.ts";
import { type Source, startSources } from "./harness/sources.ts";
import { channel, groupSeconds } from "./harness/studio.ts";

const x264 = "-c:v libx264 -preset veryfast -tune zerolatency -sc_threshold 0";
const av1 = "-c:v libaom-av1 -usage realtime -cpu-used 8 -lag-in-frames 0 -keyint_min 30";

function source(name: "a" | "b", relay: Relay, offset: number, codecs: string): Source {
  return { name, relay, frameRate: 15, rate: 48_000, offset, encoding: (input) => `-map ${input} -threads 1 -g 30 ${codecs}`.split(" ") };
}

for (const [what, codecs, restarted] of [
  ["a standby in 44.1 kHz stereo", `${x264} -c:a aac -ar 44100 -ac 2`, false],
  ["a standby in AV1 and Opus", `${av1} -c:a libopus`, false],
  ["a standby without sound", `${x264} -an`, false],
  ["an encoder that restarts with earlier times", `${x264} -c:a aac -ac 6`, true],
] as const) {
  test(`the example plays on from ${what}`, async (t) => {
    const open = await startBrowser(t, ["web/example/main.ts"]);
    const mesh = await startMesh(t);
    const offset = Math.floor(Date.now() / 1000 / groupSeconds) * groupSeconds;
    const standby = restarted ? undefined : source("b", mesh.ingressB, offset, codecs);
    const main = startSources(t, source("a", mesh.ingressA, offset, `${x264} -c:a aac -ac 6`), standby);
    if (standby) await untilBothWork(mesh.edge, channel);
    const page = await open("page", `web/example/?channel=${channel}&relays=http://${mesh.edge.listen}`, "websocket");
    const seen = await observe(page);
    await until("the main source to play", async () => (await seen()).pictures.length > 15 && (await sourceOnScreen(page)) === "a");

    main.kill("SIGKILL");
    if (restarted) startSources(t, source("b", mesh.ingressB, 1000, codecs));
    await until("the other source to be shown", async () => (await sourceOnScreen(page)) === "b");
    const before = await seen();
    await until("it to play on", async () => (await seen()).pictures.length > before.pictures.length + 2 * groupSeconds * 15);
    const after = await seen();
    assert.deepEqual(after.events.filter(({ type }) => type === "error"), []);
    assert.equal(after.sound > before.sound + 1000, !codecs.endsWith("-an"), "its sound is played, if it has any");
  });
}
