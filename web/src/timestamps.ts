// @moq/net 0.3.4 drops a group that has a timestamp below 0. So each group's are raised before it reads them, and lowered afterwards.
import * as Moq from "@moq/net";
import type { Frame } from "./event.ts";

/** Timestamps within this of 0 stay exact. */
const rise = 2 ** 52;
const groupStream = 0;

/** Raises the timestamps of the groups that come on a moq-lite-05 session. Call it before anything reads them. */
export function raiseTimestamps(transport: Pick<WebTransport, "incomingUnidirectionalStreams">): void {
  const streams = transport.incomingUnidirectionalStreams as ReadableStream<ReadableStream<Uint8Array>>;
  Object.defineProperty(transport, "incomingUnidirectionalStreams", { value: mapped(streams, raised) });
}

/** Returns a frame of such a session with its source's timestamp. */
export function lowered({ payload, timestamp }: Frame): Frame {
  // Only the constructor refuses a negative value.
  return { payload, timestamp: Object.assign(new Moq.Time.Timestamp(0, timestamp.scale), { value: timestamp.value - rise }) };
}

/** Each timestamp is a step from the one before, so only the first changes. Nothing else is held back. */
function raised(stream: ReadableStream<Uint8Array>): ReadableStream<Uint8Array> {
  /** All that has come, until the first timestamp has, and how much of that has been passed on. */
  let head: Uint8Array | undefined = new Uint8Array();
  let passed = 0;
  return mapped(stream, (chunk) => {
    if (!head) return chunk;
    const [bytes, from] = [(head = join(head, chunk)), passed];
    // A group's stream has its type, the size of its header, the header, and the frames.
    const at = bytes[0] !== groupStream ? undefined : hasVarint(bytes, 1) ? endOfHeader(bytes) : bytes.length;
    if (at !== undefined && !hasVarint(bytes, at)) {
      passed = Math.min(at, bytes.length);
      return passed > from ? bytes.subarray(from, passed) : undefined;
    }
    head = undefined;
    if (at === undefined) return bytes;
    const [zigzag, rest] = Moq.Varint.decodeBigInt(bytes.subarray(at));
    const value = ((zigzag >> 1n) ^ -(zigzag & 1n)) + BigInt(rise);
    return join(bytes.subarray(from, at), Moq.Varint.encode((value << 1n) ^ (value >> 63n)), rest);
  });
}

function hasVarint(bytes: Uint8Array, at: number): boolean {
  return at + (1 << ((bytes[at] ?? 0) >> 6)) <= bytes.length;
}

function endOfHeader(bytes: Uint8Array): number {
  const [size, rest] = Moq.Varint.decode(bytes.subarray(1));
  return bytes.length - rest.length + size;
}

function join(...parts: Uint8Array[]): Uint8Array {
  const all = new Uint8Array(parts.reduce((sum, { length }) => sum + length, 0));
  parts.reduce((at, part) => (all.set(part, at), at + part.length), 0);
  return all;
}

/** Reads only when it is read, so flow control and resets are the stream's own. An item that maps to undefined is left out. */
function mapped<T>(stream: ReadableStream<T>, map: (item: T) => T | undefined): ReadableStream<T> {
  const reader = stream.getReader();
  const pull = async (controller: ReadableStreamDefaultController<T>): Promise<void> => {
    for (let next; !(next = await reader.read()).done; ) {
      const item = map(next.value);
      if (item === undefined) continue;
      controller.enqueue(item);
      return;
    }
    controller.close();
  };
  return new ReadableStream<T>({ pull, cancel: (reason) => reader.cancel(reason) }, { highWaterMark: 0 });
}
