// <hitless-player> in Chromium. web/test/player.test.ts holds its timing to close limits, in virtual time.
import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join, relative } from "node:path";
import { test } from "node:test";
import { inPage, sourceOnScreen, startBrowser } from "./harness/browser.ts";
import { declaredTiming, freeAddress, startRelay, untilBothWork, untilRoutes, withBridge } from "./harness/mesh.ts";
import { assertPlays, example, followPlayer, observe, playerPage, steps } from "./harness/player.ts";
import { artifact, hitless, start, until } from "./harness/process.ts";
import { startSecuredMesh } from "./harness/secured.ts";
import { startSources } from "./harness/sources.ts";
import { channel, frameRate, sourceFaults, startEncoder, startStudio } from "./harness/studio.ts";

test("the player plays an ingest's ladder and languages in step, and is worked by keyboard", async (t) => {
  const open = await startBrowser(t, [example]);
  const [relay, srt] = [await startRelay(t, "relay", []), await freeAddress()];
  start(t, "ingest", hitless, ["ingest", "--relay", `ws://${relay.listen}`, "--srt", srt]);
  // Each language beeps at each keyframe, at its own pitch. The pictures have B-frames.
  const beeps = (pitch: number, rate: number): string => `aevalsrc='sin(${pitch}*2*PI*t)*lt(mod(t,2),0.5)/2':s=${rate}`;
  start(t, "ffmpeg", "ffmpeg", `-v error -re -f lavfi -i testsrc2=s=320x180:r=25[out0];${beeps(500, 48_000)}[out1];${beeps(2000, 44_100)}[out2]
    -map 0:v -map 0:v -map 0:a -s:v:1 160x90 -c:v libx264 -threads 1 -preset superfast -bf 2 -g 50 -sc_threshold 0 -c:a aac
    -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu -f mpegts srt://${srt}?streamid=publish:${channel}&connect_timeout=30000`.split(/\s+/));
  const page = await open("page", playerPage({ relays: `http://${relay.listen}` }));
  const seen = await observe(page);
  const hears = async (pitch: number): Promise<void> => {
    const from = Date.now();
    await until(`a beep of ${pitch} Hz`, async () => (await seen()).tones.some((tone) => tone.at > from && Math.abs(tone.pitch - pitch) < 100));
  };
  const sees = (height: number): Promise<void> => until(`${height} lines`, async () => (await seen()).pictures.at(-1)?.height === height);
  await sees(180);
  await hears(500);
  // A busy machine puts single beeps out, and the player then makes that up.
  await until("a beep within 60 ms of its picture", async () => {
    const { tones, pictures, keyframes } = await seen();
    const beeps = tones.filter(({ pitch }, i) => pitch > 0 && tones[i - 1]?.pitch === 0);
    return pictures.some(({ at, time }) => keyframes.includes(time) && beeps.some((beep) => Math.abs(beep.at - at) < 60));
  });

  await page.getByRole("group", { name: "Live player" }).focus();
  const tab = async (): Promise<string | null | undefined> => {
    await page.keyboard.press("Tab");
    return inPage(page, () => document.querySelector("hitless-player")?.shadowRoot?.activeElement?.ariaLabel);
  };
  assert.deepEqual([await tab(), await tab(), await tab(), await tab()], ["Pause", "Mute", "Volume", "Language"]);
  assert.deepEqual(await page.getByLabel("Language").locator("option").allTextContents(), ["English", "German"]);
  await page.keyboard.press("ArrowDown");
  await hears(2000);
  assert.equal(await tab(), "Quality");
  await page.keyboard.press("End");
  await sees(90);
  assert.equal(await tab(), "Full screen");
  await page.screenshot({ path: artifact(t, "controls.png") });
  for (const [key, name] of [["m", "Unmute"], ["m", "Mute"], ["k", "Play"], ["k", "Pause"], ["f", "Leave full screen"]] as const) {
    await page.keyboard.press(key);
    await page.getByRole("button", { name, exact: true }).waitFor();
  }
  await hears(2000);
});

test("the player tells of a change of source, an outage and the end, and plays again by itself", async (t) => {
  const open = await startBrowser(t, [example]);
  const relay = await startRelay(t, "relay", []);
  const publish = (name: string) => {
    const publisher = start(t, `publish-${name}`, hitless, ["publish", "--relay", `ws://${relay.listen}`, "--source", name, channel]);
    startEncoder(t, name, "red", 0).stdout.pipe(publisher.stdin);
    return publisher;
  };
  const page = await open("page", playerPage({ relays: `http://${relay.listen}` }));
  const seen = await observe(page);
  const tells = async (type: string, message: RegExp): Promise<void> => {
    const from = Date.now();
    await until(type, async () => (await seen()).events.some((event) => event.type === type && event.at >= from));
    assert.match(await page.getByRole("status").innerText(), message);
  };
  const first = publish("a");
  await tells("playing", /^$/);
  first.kill("SIGTERM");
  await tells("ended", /has ended/);
  const second = publish("b");
  await tells("playing", /^$/);
  second.kill("SIGKILL");
  await tells("unavailable", /is unavailable/);
  const changes = (await seen()).events.filter(({ type }) => type === "sourcechange").map(({ detail }) => detail);
  assert.deepEqual(changes, [{ source: "a", previous: undefined }, { source: "b", previous: "a" }]);
  publish("b");
  await until("the player to report its freeze", async () => /player_freezes_total\{.*\} [1-9]/.test(await (await fetch(`http://${relay.admin}/metrics`)).text()));
});

test("the player says in plain words why a channel is unavailable", async (t) => {
  const open = await startBrowser(t, [example]);
  const relay = await startRelay(t, "relay", []);
  await Promise.all(([[relay.listen, /no source/], [await freeAddress(), /can't be reached/]] as const).map(async ([address, words], i) => {
    const seen = await observe(await open(`page${i}`, playerPage({ relays: `http://${address}` })));
    const told = async () => (await seen()).events.find(({ type }) => type === "unavailable");
    await until("the signal", async () => (await told()) !== undefined);
    assert.match(JSON.stringify((await told())?.detail), words);
  }));
});

test("at low latency the bridge shows the standby while the source is stalled", async (t) => {
  const open = await startBrowser(t, [example]);
  const studio = await startStudio(t, 50, withBridge(t, ["video", "audio"]));
  const relays = [studio.mesh.edge, studio.mesh.edge2];
  for (const relay of relays) await untilBothWork(relay, channel);
  const page = await open("page", playerPage({ relays: relays.map(({ listen }) => `http://${listen}`).join(" "), latency: "low" }));
  const seen = await observe(page);
  const bridged = (): Promise<number> => inPage(page, () => document.querySelector("hitless-player")?.stats.bridged ?? NaN);
  await until("the source to play, under a second old", async () => {
    const { pictures, delay = Infinity } = await seen();
    return pictures.length > 120 && delay < 1000 && (await sourceOnScreen(page)) === "a";
  });
  await studio.midGroup();
  const before = await bridged();
  sourceFaults.stalled(studio);
  await until("the change of source", () => inPage(page, () => document.querySelector("hitless-player")?.source === "b"));
  const { pictures, events } = await seen();
  t.diagnostic(`${(await bridged()) - before} pictures were the bridge's; the longest still was ${Math.max(...steps(pictures.slice(60).map(({ at }) => at)))} ms`);
  assert.ok((await bridged()) > before);
  assert.ok(steps(pictures.map(({ time }) => time)).every((step) => step > 0), "no picture is shown twice");
  assert.deepEqual([await sourceOnScreen(page), events.filter(({ type }) => type === "error")], ["b", []]);
});

test("the player plays moq-publish's camera", async (t) => {
  const open = await startBrowser(t, [example, "test/interop/pages/publish.ts"]);
  const relay = await startRelay(t, "relay", [], declaredTiming);
  await open("publisher", `test/interop/pages/publish.html?url=http://${relay.listen}/&name=${channel}`, "webtransport");
  await assertPlays(t, open, { relays: `http://${relay.listen}` });
});

test("the player plays the Rust publisher's channel", { skip: spawnSync("moq", ["--version"]).error && "moq is not on PATH" }, async (t) => {
  const open = await startBrowser(t, [example]);
  const relay = await startRelay(t, "relay", [], declaredTiming);
  const encoder = startEncoder(t, "a", "red", 0, ["-movflags", "empty_moov+default_base_moof+frag_keyframe", "-frag_duration", "100000"]);
  encoder.stdout.pipe(start(t, "import", "moq", ["--connect", `http://${relay.listen}/`, "--broadcast", channel, "import", "fmp4"]).stdin);
  await assertPlays(t, open, { relays: `http://${relay.listen}` });
});

test("the packed player takes a token, waits for a click to make sound, and says what is wrong", async (t) => {
  const root = join(import.meta.dirname, "../..");
  const packed = execFileSync("npm", ["pack", "--silent", "--workspace", "web", "--pack-destination", artifact(t, "")], { cwd: root, encoding: "utf8" });
  execFileSync("tar", ["-xf", packed.trim()], { cwd: artifact(t, "") });
  const open = await startBrowser(t, [], { ignoreHTTPSErrors: true }, false);
  const { relays: { lon }, ca, token } = await startSecuredMesh(t, { lon: "127.0.0.1" });
  for (const codec of ["aac", "ac3"]) {
    const publisher = start(t, `publish-${codec}`, hitless, ["publish", "--relay", `tls://${lon.listen}`, "--ca", ca, "--token", token("--publish", "tv"), `tv/${codec}`]);
    const encoding = `-v error -re -f lavfi -i color=red:s=160x90:r=10[out0];sine[out1] -c:v libx264 -tune zerolatency -g 20 -c:a ${codec} -f mpegts -`;
    start(t, `ffmpeg-${codec}`, "ffmpeg", encoding.split(" ")).stdout.pipe(publisher.stdin);
  }
  // Whatever the test asks of a page counts as a click, so the page must speak first.
  writeFileSync(artifact(t, "index.html"), `<!doctype html>
    <hitless-player relays="wss://${lon.listen}/?jwt=${token("--watch", "tv")}" id="player"></hitless-player>
    <script>
      player.channel = "tv/aac";
      setInterval(() => player.stats?.pictures > 15 && console.log("sound so far:", player.stats.sound), 200);
    </script>
    <script type="module" src="package/dist/hitless-player.js"></script>`);
  const page = await open("page", relative(root, artifact(t, "index.html")));
  assert.equal((await page.waitForEvent("console", (line) => line.text().startsWith("sound"))).text(), "sound so far: 0");
  await page.getByRole("button", { name: "Turn the sound on" }).click();
  const seen = await observe(page);
  await until("sound", async () => (await seen()).sound > 500);

  for (const [name, value, message] of [
    ["channel", "tv/ac3", "This browser can't play the channel's sound (ac-3)."],
    ["channel", "films/one", "The token does not allow this channel"],
    ["relays", "edge1:4443,edge2:4443", "relays must be URLs"],
    ["relays", "", "relays names no relay"],
    ["latency", "none", 'latency must be "low"'],
  ] as const) {
    await page.locator("hitless-player").evaluate((player, [name, value]) => player.setAttribute(name, value), [name, value] as const);
    await page.getByRole("status").filter({ hasText: message }).waitFor();
  }
  const codes = (await seen()).events.filter(({ type }) => type === "error").map(({ detail }) => (detail as { code: string }).code);
  assert.deepEqual(codes, ["unsupported", "unauthorized", "invalid", "invalid", "invalid"]);
});

test("the player goes on with a new token, past the old one's expiry", async (t) => {
  const open = await startBrowser(t, [example], { ignoreHTTPSErrors: true });
  const { relays: { lon }, ca, token } = await startSecuredMesh(t, { lon: "127.0.0.1" });
  const encoding = () => ["-c:v", "libx264", "-threads", "1", "-tune", "zerolatency", "-g", String(frameRate), "-c:a", "aac"];
  startSources(t, { name: "a", relay: lon, frameRate, rate: 48_000, offset: 1000, encoding, scheme: "tls", publishing: ["--group", "1s", "--ca", ca, "--token", token("--publish", channel)] });
  await untilRoutes(lon, channel, 1);
  const relays = (...more: string[]): string => `wss://${lon.listen}/?jwt=${token("--watch", channel, ...more)}`;
  const [first, second] = [relays("--expires", "12s"), relays()];
  const page = await open("player", playerPage({ relays: first }));
  const playsOn = await followPlayer(t, "player", page);
  await page.locator("hitless-player").evaluate((player, value) => player.setAttribute("relays", value), second);
  const { events } = await playsOn(12);
  assert.deepEqual(events.filter(({ type }) => type === "loading"), []);
});
