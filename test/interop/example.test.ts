// The example page of web/, whose own relay fails.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { startBrowser, transports } from "./harness/browser.ts";
import { startRelay } from "./harness/mesh.ts";
import { followPlayer, observe } from "./harness/player.ts";
import { hitless, start, until, within } from "./harness/process.ts";
import { channel, groupSeconds, startEncoder, startStudio } from "./harness/studio.ts";

/** The promises assume a player with this margin. */
const marginMs = 1000;

/** Starts noting when the page lists each group of video, and returns a function that reads their spread against the channel's clock. */
async function timeGroups(page: Page): Promise<() => Promise<number>> {
  const offsets = await within("the page to answer", page.evaluateHandle((groupMs) => {
    const offsets: number[] = [];
    new MutationObserver((changes) => {
      for (const line of changes.flatMap(({ addedNodes }) => [...addedNodes])) {
        const sequence = /^video.*group (\d+)/.exec(line.textContent ?? "")?.[1];
        if (sequence) offsets.push(Date.now() - Number(sequence) * groupMs);
      }
    }).observe(document.body, { childList: true, subtree: true });
    return offsets;
  }, groupSeconds * 1000));
  return async () => {
    const all = await within("the page to answer", offsets.jsonValue());
    assert.ok(all.length >= 3, "groups were timed");
    return Math.max(...all) - Math.min(...all);
  };
}

for (const [fault, signal] of [["killed", "SIGKILL"], ["paused", "SIGSTOP"], ["drained", "SIGTERM"]] as const) {
  test(`the example plays on when its relay is ${fault}`, async (t) => {
    const open = await startBrowser(t, ["web/example/main.ts"]);
    const { mesh, midGroup } = await startStudio(t);
    const relays = [mesh.edge, mesh.edge2, mesh.ingressB];
    const path = `web/example/?channel=${channel}&relays=${relays.map(({ listen }) => `http://${listen}`).join("+")}`;
    const players = await Promise.all(transports.map(async (name) => {
      const page = await open(name, path, name);
      return { name, page, playOn: await followPlayer(t, name, page), spread: await timeGroups(page) };
    }));
    await midGroup();
    // A page that had to wait for the channel has asked several relays, and kept the quickest.
    const latest = await Promise.all(players.map(({ page }) => page.locator("li", { hasText: "video" }).first().innerText()));
    const victims = relays.filter(({ listen }) => latest.some((line) => line.includes(listen)));
    for (const victim of victims) victim.process.kill(signal);
    const failed = (relay?: string): boolean => victims.some(({ listen }) => listen === relay);

    await Promise.all(players.map(async ({ name, page, spread, playOn }) => {
      await playOn(7);
      const late = await spread();
      assert.ok(late <= marginMs, `a group came ${late} ms later than the earliest`);
      const events = (await within("the page to answer", page.locator("li").allTextContents())).reverse();
      for (const track of ["video", "audio"]) {
        const groups = events.filter((line) => line.startsWith(track)).map((line) => {
          const [, sequence, relay, age] = /group (\d+) from \w+ via (\S+), (\d+) ms old/.exec(line) ?? assert.fail(line);
          return { sequence: Number(sequence), relay, age: Number(age) };
        });
        t.diagnostic(`${name} ${track}: ages ${groups.map(({ age }) => age).join(" ")} ms`);
        assert.deepEqual(groups.map(({ sequence }) => sequence), groups.map((_, i) => (groups[0]?.sequence ?? 0) + i));
        if (track === "video") assert.ok(groups.some(({ relay }) => failed(relay)), "it was on a relay that failed");
        assert.ok(!failed(groups.at(-1)?.relay), "it has moved");
      }
    }));
  });
}

test("the example starts a channel that begins at time 0, and outlasts a long pause", async (t) => {
  const open = await startBrowser(t, ["web/example/main.ts"]);
  const relay = await startRelay(t, "relay", []);
  const page = await open("page", `web/example/?channel=${channel}&relays=ws://${relay.listen}`, "websocket");
  startEncoder(t, "a", "red", 0).stdout.pipe(start(t, "publish", hitless, ["publish", "--relay", `ws://${relay.listen}`, channel]).stdin);
  const seen = await observe(page);
  await until("the picture", async () => (await seen()).pictures.length > 30);
  await page.getByRole("button", { name: "Pause" }).click();
  const before = (await seen()).pictures.length;
  const [pauseMs, budgetMs] = [10 * groupSeconds * 1000, 4000];
  await sleep(pauseMs);
  assert.equal((await seen()).pictures.length, before, "it has not started by itself");
  await until("it to have left the relay, so that no media piles up", async () => /^hitless_viewers 0$/m.test(await (await fetch(`http://${relay.admin}/metrics`)).text()));
  await page.getByRole("button", { name: "Play" }).click();
  await until("it to play on", async () => (await seen()).pictures.length > before + 30);
  const { pictures, delay = Infinity } = await seen();
  assert.ok(delay <= budgetMs, "it is live again");
  const oldest = (pictures[before - 1]?.time ?? Infinity) + pauseMs - budgetMs;
  assert.deepEqual(pictures.slice(before).filter(({ time }) => time < oldest), [], "the place where it paused is forgotten");
});
