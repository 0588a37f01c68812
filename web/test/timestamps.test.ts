import assert from "node:assert/strict";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { lowered, raiseTimestamps } from "../src/timestamps.ts";

/** Returns the two ends of a stream that comes on a session whose timestamps are raised. */
async function open(cancel?: (reason: unknown) => void) {
  const relay = Promise.withResolvers<ReadableStreamDefaultController<Uint8Array>>();
  const stream = new ReadableStream<Uint8Array>({ start: relay.resolve, ...(cancel && { cancel }) });
  const transport = { incomingUnidirectionalStreams: new ReadableStream<typeof stream>({ start: (streams) => streams.enqueue(stream) }) };
  raiseTimestamps(transport);
  const { value } = await transport.incomingUnidirectionalStreams.getReader().read();
  return { relay: await relay.promise, reader: (value ?? assert.fail("no stream")).getReader() };
}

async function pass(bytes: number[], chunk: number): Promise<number[]> {
  const { relay, reader } = await open();
  for (let at = 0; at < bytes.length; at += chunk) relay.enqueue(Uint8Array.from(bytes.slice(at, at + chunk)));
  relay.close();
  const got: number[] = [];
  for (let next; !(next = await reader.read()).done; got.push(...next.value)) assert.ok(next.value.length > 0, "@moq/net refuses an empty chunk");
  return got;
}

test("a timestamp is never negative for @moq/net, and comes back exact, however its stream is split", async () => {
  const after = [3, 0, 1, 2, 5, 1, 9];
  for (const header of [[0, 2, 1, 7], [0, 0x40, 3, 1, 0x41, 0]]) {
    for (const value of [0, -1, 31, -80_000, -(2 ** 52), 1_800_000_000_000_001, 2 ** 52]) {
      const bytes = [...header, ...Moq.Varint.encode(value < 0 ? BigInt(-value) * 2n - 1n : BigInt(value) * 2n), ...after];
      for (let chunk = 1; chunk <= bytes.length; chunk++) {
        const got = await pass(bytes, chunk);
        const [zigzag, rest] = Moq.Varint.decodeBigInt(Uint8Array.from(got.slice(header.length)));
        assert.deepEqual([got.slice(0, header.length), zigzag & 1n, [...rest]], [header, 0n, after]);
        const timestamp = Moq.Time.Timestamp.fromMillis(Number(zigzag >> 1n));
        assert.equal(lowered({ payload: rest, timestamp }).timestamp.asMillis(), value);
      }
    }
  }
});

test("other streams, and a group with no frames, pass unchanged", async () => {
  for (const bytes of [[1, 2, 0, 0, 4, 4], [0, 2, 1, 7]]) for (const chunk of [1, 9]) assert.deepEqual(await pass(bytes, chunk), bytes);
});

test("a group's header does not wait for its first frame, and a reset or a stop goes through", async () => {
  const { relay, reader } = await open();
  relay.enqueue(Uint8Array.of(0, 2, 1, 7));
  assert.deepEqual((await reader.read()).value, Uint8Array.of(0, 2, 1, 7));
  const reset = new Error("reset");
  relay.error(reset);
  await assert.rejects(reader.read(), (error) => error === reset);

  let reason: unknown;
  await (await open((given) => (reason = given))).reader.cancel("stop");
  assert.equal(reason, "stop");
});
