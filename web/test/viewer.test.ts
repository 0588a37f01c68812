import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Viewer } from "../src/index.ts";

test("a relay is dialled without the browser's own WebSocketStream", { timeout: 20_000 }, async (t) => {
  const used = Promise.withResolvers<string>();
  Object.assign(globalThis, { WebSocketStream: function () { used.resolve("native"); } });
  const relay = createServer((socket) => { used.resolve("WebSocket"); socket.destroy(); }).listen(0, "127.0.0.1");
  t.after(() => relay.close());
  await once(relay, "listening");
  const viewer = new Viewer({ relays: [`ws://127.0.0.1:${(relay.address() as AddressInfo).port}`] });
  t.after(() => viewer.close());
  viewer.watch("tv", "video");
  assert.equal(await used.promise, "WebSocket");
});
