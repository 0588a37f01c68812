// What a page's <hitless-player> shows, seen from outside it.
import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { type Observation, startObserving } from "../pages/observer.ts";
import type { Open } from "./browser.ts";
import { artifact, until, within } from "./process.ts";
import { channel, frameRate } from "./studio.ts";

/** Starts observing a page's player, and returns a function that reads the record. */
export async function observe(page: Page): Promise<() => Promise<Observation>> {
  const read = await within("the page to answer", page.evaluateHandle(startObserving));
  return () => within("the page to answer", read.evaluate((get) => get()));
}

export const steps = (values: number[]): number[] => values.slice(1).map((value, i) => value - (values[i] ?? NaN));

/**
 * Waits for a page's player to start, and returns a check for the end of the test. The check waits until `seconds` more
 * have been played, and asserts that it never waited or failed, decoded each picture once, and showed none twice.
 */
export async function followPlayer(t: TestContext, name: string, page: Page): Promise<(seconds: number) => Promise<Observation>> {
  await until(`${name} to start`, () => page.evaluate((least) => (document.querySelector("hitless-player")?.stats.pictures ?? 0) > least, frameRate));
  const read = await observe(page);
  const position = async (): Promise<number> => (await read()).pictures.at(-1)?.time ?? NaN;
  await until(`${name} to paint`, async () => !Number.isNaN(await position()));
  return async (seconds) => {
    const from = await position();
    await until(`${name} to play on`, async () => (await position()) >= from + 1000 * seconds);
    const seen = await read();
    await page.screenshot({ path: artifact(t, `${name}.png`) });
    t.diagnostic(`${name}: painted ${seen.pictures.length} of ${seen.decoded.length} pictures, ${Math.round(seen.delay ?? NaN)} ms old`);
    assert.deepEqual(seen.events.filter(({ type }) => ["waiting", "unavailable", "error"].includes(type)), []);
    assert.deepEqual(steps(seen.decoded.toSorted((a, b) => a - b)).filter((step) => Math.abs(step - 1000 / frameRate) > 2), [], "no picture is missing or repeated");
    assert.ok(steps(seen.pictures.map(({ time }) => time)).every((step) => step > 0), "the picture never goes back");
    return seen;
  };
}

/** The script and the path of the example page, with the player's attributes. */
export const example = "web/example/main.ts";
export const playerPage = (attributes: Record<string, string>): string => `web/example/?${new URLSearchParams({ channel, ...attributes }).toString()}`;

/** Asserts that a channel's picture and sound play for 4 s, in both of the player's modes. */
export async function assertPlays(t: TestContext, open: Open, attributes: Record<string, string>): Promise<void> {
  for (const latency of ["", "low"]) {
    const page = await open(`player-${latency}`, playerPage({ ...attributes, latency }));
    const seen = await observe(page);
    await until("4 s of picture and sound", async () => {
      const { pictures, sound } = await seen();
      return sound > 4000 && (pictures.at(-1)?.time ?? 0) - (pictures[0]?.time ?? 0) > 4000;
    });
    const { events, pictures, delay } = await seen();
    t.diagnostic(`latency="${latency}": ${pictures.length} pictures, ${Math.round(delay ?? NaN)} ms old; ${events.map(({ type }) => type).join(" ")}`);
    assert.deepEqual(events.filter(({ type }) => type === "error"), []);
    await page.close();
  }
}
