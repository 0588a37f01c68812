// The player's decisions, in virtual time. Pictures come every 40 ms, and blocks of sound every 20.
import assert from "node:assert/strict";
import { test } from "node:test";
import { accessRefused } from "../src/event.ts";
import { Ladder } from "../src/player/core/ladder.ts";
import type { Rendition } from "../src/player/media/catalog.ts";
import { Resampler } from "../src/player/core/resampler.ts";
import { assertBetween, assertInStep, assertUnbroken, delay, finish, largest, longestGap, longestSkip, modes, runsOf, since, withLadder } from "./audience.ts";
import { knownBug } from "./known-bug.ts";
import { Theatre } from "./theatre.ts";

/** A joiner of whole groups eases back from 3.5 s, by 0.5%, to the library's 2.9 s and its own margin. */
const wholeDelay = (theatre: Theatre): number => Math.min(3500 + (theatre.now - 102_000) / 200, 3900);

for (const phase of [100, 1000, 1900]) {
  test(`a joiner ${phase} ms into a group sees a picture at once, and then plays without a break`, async () => {
    const theatre = new Theatre();
    const joined = (theatre.now += phase);
    await theatre.open().run(30_000);
    assertBetween(theatre.shown[0]?.at, joined, joined + 150, "the first picture's time");
    assertUnbroken(theatre, joined + 1600);
    assertBetween(delay(theatre, theatre.shown), 3600, 3670, "the delay");
    assert.deepEqual(theatre.states, ["loading", "playing"]);
    finish(theatre);
  });
}

for (const [skew, hit] of [[0, 900], [500, 400], [-500, 900], [0, 1750], [500, 1250], [-500, 1250]] as const) {
  test(`whole groups hide a failover that takes ${hit} ms, to a standby that lags by ${skew}`, async () => {
    const theatre = Object.assign(new Theatre(), { lag: { a: Math.max(-skew, 0), b: Math.max(skew, 0) } }).open();
    await theatre.run(150_000);
    await theatre.runTo(1900 + Math.max(-skew, 0));
    const from = theatre.now - 1000;
    await theatre.failOver(hit + Math.max(skew, 0));
    await theatre.run(60_000);
    assertUnbroken(theatre, from);
    for (const group of Map.groupBy(theatre.shown, ({ sequence }) => sequence).values()) assert.equal(runsOf(group.map(({ source }) => source)).length, 1);
    assert.equal(theatre.status?.source, "b");
    finish(theatre);
  });
}

test("a group that is later than the buffer is still shown whole, and within the budget", async () => {
  const theatre = new Theatre().open();
  await theatre.run(6000); // later on, the delay leaves too little of the budget
  await theatre.runTo(1900);
  await theatre.failOver(1950);
  await theatre.run(10_000);
  assert.equal(longestSkip(theatre.shown), 40);
  assertBetween(largest(theatre.shown.map(({ at, time }) => at - time)), 3500, 4000, "the oldest picture");
  assert.deepEqual(theatre.states, ["loading", "playing", "waiting", "playing"]);
  assertInStep(theatre);
  await theatre.run(180_000);
  assertBetween(delay(theatre, theatre.shown), 3850, 3950, "the delay");
  finish(theatre);
});

test("no picture is older than the budget when a late source's timestamps step forward", async () => {
  const theatre = Object.assign(new Theatre(), { lag: { a: 800 } }).open();
  await theatre.run(140_000);
  await theatre.runTo(792);
  theatre.offset.a = 900;
  await theatre.run(6000);
  assertBetween(theatre.player.delay, 2900, 4000, "the delay");
  finish(theatre);
});

test("an outage is told within 10 s, though the player changes rendition meanwhile", async () => {
  const theatre = withLadder().open();
  await theatre.run(9992);
  theatre.silent.add("near");
  await theatre.run(9900);
  assert.equal(theatre.status?.state, "unavailable");
  finish(theatre);
});

test("a page that wakes from a freeze is not told that a healthy channel is unavailable", async () => {
  const theatre = new Theatre().open();
  await theatre.run(10_000);
  theatre.now += 60_000;
  theatre.silent.add("near"); // while it connects again
  await theatre.run(1000);
  theatre.silent.clear();
  await theatre.run(8000);
  assert.deepEqual([theatre.states.includes("unavailable"), theatre.status?.state], [false, "playing"]);
  finish(theatre);
});

for (const [mode, early] of modes) {
  const usual = (theatre: Theatre): number => (early ? 300 : wholeDelay(theatre));

  // Crystals differ by 50 parts in a million at worst, so this is what six hours would bring.
  for (const camera of [0.002, -0.002]) {
    test(`${mode} follow a camera whose clock is out by ${camera}, on a sound card that is out the other way`, async () => {
      const theatre = Object.assign(new Theatre(), { drift: { camera, card: -camera } }).open(early);
      await theatre.run(540_000);
      assertUnbroken(theatre, theatre.now - 535_000);
      assertBetween(delay(theatre, theatre.shown), usual(theatre) - 80, usual(theatre) + 80, "the delay");
      finish(theatre);
    });
  }

  test(`${mode} come back by themselves after an outage, and after the end`, async () => {
    const theatre = new Theatre().open(early);
    for (const signal of ["unavailable", "ended"] as const) {
      await theatre.run(10_000);
      await theatre.runTo(1992);
      const last = theatre.now - 32;
      theatre.silent.add("a");
      theatre.signal(signal);
      await theatre.run(20_000);
      assert.deepEqual([theatre.status?.state, theatre.shown.at(-1)?.time], [signal, last], "all that came is played first");
      theatre.silent.clear();
      theatre.publishCatalog();
      await theatre.run(8000);
      assertBetween(delay(theatre, theatre.shown), early ? 250 : 3450, early ? 400 : 4000, "the delay");
      assertInStep(theatre);
    }
    assert.equal(theatre.states.filter((state) => state !== "loading").join(" "), "playing unavailable playing ended playing");
    finish(theatre);
  });

  for (const [offset, renumbered] of [[3_600_000, false], [-90_000, false], [-1500, true]] as const) {
    test(`${mode} play on in step from a source whose timestamps differ by ${offset} ms`, async () => {
      const theatre = Object.assign(new Theatre(), { offset: { a: 0, b: offset } }).open(early);
      await theatre.run(11_992);
      await theatre.failOver(renumbered ? 6000 : 100);
      if (renumbered) theatre.signal("renumbered");
      await theatre.run(5000);
      assertBetween(delay(theatre, theatre.shown), early ? 250 : 3450, early ? 850 : 3650, "the delay");
      assertUnbroken(theatre, theatre.now - (renumbered ? 3000 : 10_000));
      finish(theatre);
    });
  }

  test(`${mode} play on after timestamps that leap within a group`, async () => {
    const theatre = new Theatre().open(early);
    await theatre.run(11_000);
    theatre.offset.a = 3_600_000;
    await theatre.run(6000);
    assertBetween(delay(theatre, theatre.shown), usual(theatre) - 50, usual(theatre) + 100, "the delay");
    assertInStep(theatre);
    assert.equal(theatre.status?.problem, undefined);
    finish(theatre);
  });

  test(`${mode} change language within a second, with no break`, async () => {
    const theatre = new Theatre();
    Object.assign(theatre.audio, { described: { codec: "opus", bitrate: 64e3, language: "deu", role: "description" }, german: { codec: "opus", bitrate: 64e3, language: "ger" } });
    await theatre.open(early).run(10_000);
    const from = theatre.now;
    for (const [language, track] of [["de-AT", "german"], ["described", "described"], ["fr", "audio"]]) {
      await theatre.runTo(1200);
      theatre.player.choose({ language });
      await theatre.run(1000);
      assert.equal(theatre.heard.findLast(({ at }) => at <= theatre.now)?.track, track);
    }
    assertUnbroken(theatre, from);
    finish(theatre);
  });

  test(`${mode} keep their sound in a hidden tab, and the picture is live when it is shown again`, async () => {
    const theatre = new Theatre().open(early);
    await theatre.run(5000);
    theatre.visible = false;
    await theatre.run(60_700);
    const back = theatre.now;
    theatre.visible = true;
    await theatre.run(200);
    assertInStep(theatre);
    assertBetween(longestGap(since(theatre.heard, back - 61_000)), 19, 21, "the longest time between blocks of sound");
    assert.ok(since(theatre.shown, back + 1).every(({ at, time }) => at - time < 4000), "no old picture is shown");
    finish(theatre);
  });

  test(`${mode} climb the ladder, step down when the line narrows, and climb again`, async () => {
    const theatre = withLadder().open(early);
    const joined = theatre.now;
    await theatre.run(8000);
    assert.equal(theatre.status?.rendition, "video");
    await theatre.run(12_000);
    assertBetween(delay(theatre, theatre.shown), usual(theatre) - 30, usual(theatre) + 40, "the delay");
    await theatre.run(108_000);
    assertUnbroken(theatre, joined + 1600);
    theatre.line = 4e6;
    await theatre.run(15_000);
    assertBetween(longestGap(since(theatre.shown, joined + 1600)), 40, early ? 700 : 64, "the longest still");
    const settled = theatre.now;
    await theatre.run(200_000);
    assert.equal(runsOf(since(theatre.shown, settled).map(({ track }) => track)), "video1");
    assertUnbroken(theatre, settled);
    theatre.line = 20e6;
    await theatre.run(75_000);
    assert.equal(theatre.status.rendition, "video");
    assertUnbroken(theatre, settled);
    finish(theatre);
  });

  for (const line of [5.7e6, 1e6]) {
    test(`${mode} find a rendition that a line of ${line / 1e6} Mbit/s carries`, async () => {
      const theatre = withLadder().open(early);
      await theatre.run(20_000);
      theatre.line = line;
      await theatre.run(20_000);
      assert.equal(theatre.status?.rendition, line > 2e6 ? "video1" : "video2");
      assertInStep(theatre);
      finish(theatre);
    });
  }

  for (const dead of [["video2"], ["video2", "video1"], ["video2", "video"]]) {
    for (const after of [0, 20_000]) {
      test(`${mode} find a rendition that plays if ${dead.join(" and ")} die after ${after} ms`, async () => {
        const theatre = withLadder().open(early);
        await theatre.run(after);
        for (const track of dead) theatre.silent.add(track);
        await theatre.run(12_000);
        assert.equal(theatre.status?.state, "playing");
        await theatre.run(60_000);
        assertUnbroken(theatre, theatre.now - 50_000);
        finish(theatre);
      });
    }
  }

  test(`${mode} leave a rendition that dies beside its sound in time`, async () => {
    for (let phase = 100; phase < 2000; phase += 300) {
      // Sound that is sent ahead comes a group at a time.
      const theatre = Object.assign(withLadder(), { soundBurst: early ? 0 : 2000 }).open(early);
      await theatre.run(20_000 + phase);
      theatre.silent.add("video");
      await theatre.run(8000);
      const shown = since(theatre.shown, theatre.now - 9000);
      assertBetween(longestGap(shown), 40, early ? 1100 : 200, "the longest still");
      assertBetween(longestSkip(shown), 40, early ? 1100 : 40, "the longest skip");
      finish(theatre);
    }
  });

  test(`${mode} leave a rendition that dies in time, with no sound`, knownBug(/the longest still is/, "always", async () => {
    const theatre = Object.assign(withLadder(), { audio: {} }).open(early);
    await theatre.run(20_700);
    theatre.silent.add("video");
    await theatre.run(8000);
    assertBetween(longestGap(since(theatre.shown, theatre.now - 9000)), 40, early ? 1100 : 200, "the longest still");
  }));

  test(`${mode} keep their rendition through a failover`, async () => {
    for (let phase = 100; phase < 2000; phase += 300) {
      const theatre = Object.assign(withLadder(), { line: 24e6, lag: { a: 0, b: early ? 100 : 500 } }).open(early);
      await theatre.run(10_000 + phase);
      await theatre.failOver(700);
      await theatre.run(10_000);
      assert.equal(runsOf(since(theatre.shown, theatre.now - 12_000).map(({ track }) => track)), "video");
      finish(theatre);
    }
  });
}

test("no climb stops the picture, whatever the line", async () => {
  for (let line = 2e6; line < 12e6; line *= 1.05) {
    const theatre = Object.assign(withLadder(), { line }).open();
    await theatre.run(40_000);
    assertUnbroken(theatre, theatre.now - 37_000);
    finish(theatre);
  }
});

test("a rendition that the viewer has chosen is played whatever the line, from a group's start", async () => {
  const theatre = withLadder().open();
  await theatre.run(10_500);
  theatre.player.choose({ rendition: "video1" });
  await theatre.run(60_000);
  assert.deepEqual([theatre.status?.rendition, theatre.shown.find(({ track }) => track === "video1")?.index], ["video1", 0]);
  assertUnbroken(theatre, theatre.now - 65_000);
  finish(theatre);
});

test("a codec that the browser lacks is named, and the rest plays", async () => {
  const theatre = Object.assign(new Theatre(), { audio: { audio: { codec: "ac-3", bitrate: 1 } } }).open();
  await theatre.run(5000);
  assert.deepEqual([theatre.status?.state, theatre.status?.problem], ["playing", { code: "unsupported", message: "This browser can't play the channel's sound (ac-3)." }]);
  for (const [codec, state] of [["hvc1", "error"], ["avc1", "playing"]] as const) {
    theatre.video = { video: { codec, bitrate: 1e6 } };
    theatre.publishCatalog();
    await theatre.run(5000);
    assert.deepEqual([theatre.status?.state, theatre.status?.problem?.message.includes("picture (hvc1)")], [state, state === "error"]);
  }
  finish(theatre);
});

const german = { codec: "opus", bitrate: 64e3, language: "deu" };
const tracksHeard = (theatre: Theatre, from: number): string[] => [...new Set(since(theatre.heard, from).map(({ track }) => track))];

test("main sound that the browser lacks gives way to its own language, and to another only on request", async () => {
  const theatre: Theatre = Object.assign(new Theatre(), { audio: { audio: { codec: "ac-3", bitrate: 1, language: "eng" }, german } }).open();
  const after = async (change: () => void): Promise<unknown[]> => {
    change();
    await theatre.run(5000);
    return [theatre.status?.state, tracksHeard(theatre, theatre.now - 1000), theatre.status?.problem?.message];
  };
  assert.deepEqual(await after(() => undefined), ["playing", [], "This browser can't play the channel's main sound (ac-3). Choose another language."]);
  assert.deepEqual(await after(() => theatre.player.choose({ language: "de" })), ["playing", ["german"], undefined]);
  assert.deepEqual((await after(() => theatre.player.choose({ language: "" }))).slice(0, 2), ["playing", []]);
  theatre.audio.english = { ...german, language: "en" };
  assert.deepEqual(await after(() => theatre.publishCatalog()), ["playing", ["english"], undefined]);
  finish(theatre);
});

test("another language does not stand in while a standby lacks the main sound", async () => {
  const theatre = new Theatre();
  const both = Object.assign(theatre.audio, { german });
  await theatre.open().run(5000);
  for (const audio of [{ german }, both]) {
    theatre.audio = audio;
    theatre.publishCatalog();
    await theatre.run(8000);
  }
  assert.deepEqual([tracksHeard(theatre, 0), tracksHeard(theatre, theatre.now - 1000), theatre.states], [["audio"], ["audio"], ["loading", "playing"]]);
  finish(theatre);
});

for (const language of ["eng", undefined]) {
  test(`a player that starts while no source has the main sound waits for it (${language})`, async () => {
    const theatre: Theatre = Object.assign(new Theatre(), { audio: { german }, main: { track: "main", language } });
    await theatre.open().run(5000);
    theatre.audio = { german, main: { ...german, language } };
    theatre.publishCatalog();
    await theatre.run(8000);
    assert.deepEqual([tracksHeard(theatre, 0), theatre.states], [["main"], ["loading", "playing"]]);
    finish(theatre);
  });
}

test("a player keeps its language when the first track's name is given to another", async () => {
  const theatre = new Theatre().open();
  await theatre.run(5000);
  theatre.audio = { audio: german, english: { ...german, language: "eng" } };
  theatre.publishCatalog();
  await theatre.run(5000);
  assert.deepEqual(tracksHeard(theatre, theatre.now - 1000), ["english"]);
  finish(theatre);
});

for (const language of ["de", "german"]) {
  test(`the main sound does not stand in while a standby lacks the chosen language (${language})`, async () => {
    const theatre = new Theatre();
    const [english, both] = [theatre.audio, { ...theatre.audio, german }];
    Object.assign(theatre, { audio: both }).open().player.choose({ language });
    for (const audio of [both, english, both]) {
      theatre.audio = audio;
      theatre.publishCatalog();
      await theatre.run(8000);
      assert.equal(theatre.status?.chosen, audio === both ? "german" : undefined);
    }
    assert.deepEqual([tracksHeard(theatre, 0), tracksHeard(theatre, theatre.now - 1000)], [["german"], ["german"]]);
    finish(theatre);
  });
}

for (const [mode, early] of modes) {
  test(`${mode} of a language play to its end, though the catalog that lacks it comes first`, async () => {
    const theatre: Theatre = Object.assign(new Theatre(), { audio: { ...new Theatre().audio, german } }).open(early);
    theatre.player.choose({ language: "de" });
    await theatre.run(9900);
    theatre.publishCatalog("german");
    await theatre.run(92);
    theatre.silent.add("german");
    await theatre.run(5000);
    assert.deepEqual([theatre.heard.at(-1)?.time, [...theatre.subscriptions].map(({ track }) => track)], [109_980, ["catalog.json", "video"]]);
    finish(theatre);
  });
}

test("a channel of sound alone plays, until its token is refused", async () => {
  const theatre = Object.assign(new Theatre(), { video: {} }).open();
  await theatre.run(5000);
  assertBetween(delay(theatre, theatre.heard), 3450, 3600, "the delay");
  theatre.signal("unauthorized");
  await theatre.run(30_000);
  assert.deepEqual([theatre.states, theatre.status?.problem?.code, theatre.subscriptions.size], [["loading", "playing", "error"], "unauthorized", 0]);
  finish(theatre);
});

test("a missing token is named as the cause, until the channel plays", async () => {
  const theatre = new Theatre();
  theatre.silent.add("a");
  await theatre.open().run(100);
  theatre.signal("unavailable", `a: ${accessRefused}no token`);
  await theatre.run(100);
  assert.deepEqual(theatre.status?.problem, { code: "unauthorized", message: "The channel needs a valid token: no token." });
  theatre.silent.clear();
  theatre.publishCatalog();
  await theatre.run(8000);
  assert.deepEqual([theatre.status.state, theatre.status.problem], ["playing", undefined]);
  finish(theatre);
});

for (const phase of [300, 1700]) {
  test(`a copy that is withdrawn ${phase} ms into its group goes on from the standby's next picture`, async () => {
    const theatre = new Theatre().open(true);
    await theatre.run(6000 + phase);
    await theatre.failOver(120);
    await theatre.run(5000);
    assertUnbroken(theatre, theatre.now - 10_000);
    assert.equal(theatre.shown.find(({ source }) => source === "b")?.index, Math.floor(phase / 40) + 1);
    finish(theatre);
  });

  for (const fault of ["source", "relay"]) {
    test(`the bridge fills the hole when the ${fault} stalls ${phase} ms into a group, and only then`, async () => {
      const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], line: 30e6, decoding: 2, lag: { a: 0, b: 100 } }).open(true);
      await theatre.run(10_000 + phase);
      const from = theatre.now - 2000;
      if (fault === "source") {
        await theatre.failOver(740);
      } else {
        theatre.silent.add("near");
        await theatre.run(1200);
        theatre.silent.clear();
      }
      await theatre.run(30_000);
      assertUnbroken(theatre, from);
      assert.equal(runsOf(since(theatre.shown, from).map(({ source, track }) => `${source}/${track}`)), `a/video b/video2 ${theatre.source}/video`);
      assertBetween(delay(theatre, theatre.shown), 300, 420, "the delay");
      const bridges = [...theatre.subscriptions].filter(({ options }) => options.standbyOf).map(({ track, relay, options }) => [track, relay, options.standbyOf]);
      assert.deepEqual(bridges, [["video2", "far", theatre.source], ["audio", "far", theatre.source]]);
      finish(theatre);
    });
  }
}

test("the bridge covers a source that fails in its first group after a failback", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], source: "b" }).open(true);
  await theatre.run(11_992);
  theatre.source = "a";
  await theatre.run(400);
  assert.equal(theatre.status?.source, "a");
  assert.equal([...theatre.subscriptions].filter(({ options }) => options.standbyOf === "a").length, 2);
  await theatre.failOver(740);
  await theatre.run(5000);
  assertUnbroken(theatre, theatre.now - 10_000);
  finish(theatre);
});

test("the bridge covers a stock source that fails in its first group after a failback", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], source: "b", stock: true }).open(true);
  await theatre.run(11_992);
  theatre.source = "a";
  await theatre.run(400);
  await theatre.failOver(740);
  await theatre.run(5000);
  assertUnbroken(theatre, theatre.now - 10_000);
});

test("the bridge covers a source that fails at once after a failback", knownBug(/the longest still is/, "always", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], source: "b" }).open(true);
  await theatre.run(11_992);
  Object.assign(theatre, { source: "a", subscribing: 400 });
  await theatre.run(40);
  await theatre.failOver(740);
  await theatre.run(5000);
  assertUnbroken(theatre, theatre.now - 10_000);
}));

test("the bridge plays on while a narrow line is slow to catch up", async () => {
  const theatre = Object.assign(withLadder(), { bridge: ["video2", "audio"], line: 12e6 }).open(true);
  await theatre.run(11_700);
  await theatre.failOver(740);
  await theatre.run(10_000);
  assertUnbroken(theatre, theatre.now - 12_000);
  finish(theatre);
});

test("early frames are live within a second, though a joiner is first sent a whole group", async () => {
  const theatre = Object.assign(new Theatre(), { cold: true, now: 100_700 }).open(true);
  await theatre.run(1000);
  assertBetween(delay(theatre, theatre.shown), 300, 340, "the delay");
  assertInStep(theatre);
  finish(theatre);
});

test("early frames wait for a standby that lags by more than the buffer", async () => {
  const theatre = Object.assign(new Theatre(), { lag: { a: 0, b: 500 } }).open(true);
  await theatre.run(7000);
  await theatre.failOver(120);
  await theatre.run(5000);
  assertUnbroken(theatre, theatre.now - 2500);
  assertBetween(longestGap(theatre.shown), 40, 600, "the longest still");
  finish(theatre);
});

test("early frames wait for sound that comes in bursts longer than the buffer", async () => {
  const theatre = Object.assign(new Theatre(), { soundBurst: 400 }).open(true);
  await theatre.run(30_000);
  assertUnbroken(theatre, theatre.now - 24_000);
  assertBetween(delay(theatre, theatre.shown), 400, 520, "the delay");
  finish(theatre);
});

test("a tone that is resampled in blocks has no seam", () => {
  for (const step of [1.005, 44.1 / 48]) {
    const resampler = new Resampler();
    const tone = (i: number): number => Math.sin(i / 2);
    const output = Array.from({ length: 20 }, (_, block) => [...(resampler.convert([Float32Array.from({ length: 1024 }, (_, i) => tone(1024 * block + i))], step)[0] ?? [])]).flat();
    assertBetween(output.length, 20_480 / step, 20_480 / step + 1, "its length");
    assertBetween(largest(output.map((sample, i) => Math.abs(sample - tone(i * step - 9))).slice(20)), 0, 0.002, "the worst error");
  }
});

test("the ladder steps down for a decoder that can't keep up", async () => {
  const theatre = Object.assign(withLadder(), { line: 100e6, decoding: 20 }).open();
  await theatre.run(60_000);
  const shown = since(theatre.shown, 50_000);
  assert.ok(shown.length >= 245, `it showed ${shown.length} pictures of ${runsOf(shown.map(({ track }) => track))} in 10 s`);
});

for (const [mode, early] of modes) {
  for (const [decoding, fit] of [[8, "video1"], [15, "video1"], [40, "video2"]] as const) {
    test(`with ${mode}, a decoder that takes ${decoding} ms for each Mbit/s settles on the most that it can play`, async () => {
      const theatre = Object.assign(withLadder(), { decoding }).open(early);
      await theatre.run(60_000);
      assertUnbroken(theatre, theatre.now - 35_000);
      assert.equal(runsOf(since(theatre.shown, theatre.now - 35_000).map(({ track }) => track)), fit);
      finish(theatre);
    });
  }
}

test("in an outage, a group that a relay has kept does not pass for a rendition that plays", () => {
  const ladder = new Ladder({ early: false, buffer: 1000, budget: 30_000 });
  ladder.offer(0, [{ name: "high", bitrate: 2, format: {} }, { name: "low", bitrate: 1, format: {} }] as Rendition[]);
  ladder.group(2000, "low", 2000, 2000);
  ladder.tick(8000);
  ladder.group(8100, "high", 2000, 8100);
  assert.deepEqual([ladder.playing, ladder.trial], ["low", "high"]);
  ladder.group(10_000, "high", 2000, 2000);
  assert.equal(ladder.playing, "high");
});

test("the chosen language gets a new watch when it comes under the name that is playing", async () => {
  const theatre = new Theatre().open();
  theatre.player.choose({ language: "de" });
  await theatre.run(4000);
  const watch = () => [...theatre.subscriptions].find(({ track }) => track === "audio") ?? assert.fail("it has no sound");
  const english = watch();
  theatre.audio = { audio: german };
  theatre.publishCatalog();
  await theatre.run(4000);
  assert.notEqual(watch(), english);
});
