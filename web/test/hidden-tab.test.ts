import assert from "node:assert/strict";
import { resolveObjectURL } from "node:buffer";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { runInNewContext } from "node:vm";
import { Driver } from "../src/driver.ts";
import { Kind } from "../src/notice.ts";
import { fakeRelay } from "./relay.ts";

const timers = { setTimeout, clearTimeout };

/** Runs a worker's script with timers that work. */
class Worker {
  onmessage: ((event: { data: unknown }) => void) | undefined;
  readonly #scope = { ...timers, onmessage: undefined as Worker["onmessage"], postMessage: (data: unknown) => this.onmessage?.({ data }) };
  readonly #loaded: Promise<unknown> | undefined;

  constructor(url: string) {
    this.#loaded = resolveObjectURL(url)?.text().then((script): unknown => runInNewContext(script, this.#scope));
  }

  postMessage(data: unknown): void {
    void this.#loaded?.then(() => this.#scope.onmessage?.({ data }));
  }
}

test("a silent relay is left although the page's own timers do not run", { timeout: 20_000 }, async (t) => {
  Object.assign(globalThis, { Worker, setTimeout: () => undefined });
  t.after(() => Object.assign(globalThis, timers));
  const now = (): number => Math.floor(performance.now());
  const [relay, second] = [fakeRelay(now), Promise.withResolvers<string>()];
  const dial = ({ host }: URL) => {
    if (host !== "x") second.resolve(host);
    return Promise.resolve((host === "x" ? relay : fakeRelay(now)).connection);
  };
  const driver = new Driver({ relays: ["ws://x/", "ws://y/"], inOrder: true, listedOnly: false, now, offline: () => false, dial });
  t.after(() => driver.close());
  driver.watch("news", "video", {});
  await settle();
  await relay.greet(0);
  relay.begin(1, 1).close();
  await relay.say({ kind: Kind.group, sequence: 1, frames: 1, next: 100 });
  assert.equal(await second.promise, "y");
});
