import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import * as Moq from "@moq/net";
import { parseCatalog } from "../src/player/media/catalog.ts";
import { readerOf } from "../src/player/media/container.ts";

const frame = (payload: Iterable<number>) => ({ payload: Uint8Array.from(payload), timestamp: Moq.Time.Timestamp.now() });
const catalog = (renditions: object) => parseCatalog(Buffer.from(JSON.stringify({ video: { renditions } }))).video;
const rendition = (kind: string) => catalog({ video: { container: { kind } } })[0] ?? assert.fail();

/** Returns 0.2 s of a test signal as a group's first frame, with its header as hitless publish gives it. */
function encoded(args: string): Buffer {
  const mp4 = execFileSync("ffmpeg", `-v error -f lavfi -i ${args} -t 0.2 -f mp4 -movflags empty_moov+delay_moov+default_base_moof+skip_trailer -`.split(" "));
  const [split, head] = [mp4.indexOf("moof") - 4, Buffer.from("\0\0\0\0free")];
  head.writeUInt32BE(8 + split);
  return Buffer.concat([mp4.subarray(split), head, mp4.subarray(0, split)]);
}

for (const [args, want] of Object.entries({
  "color=s=72x48,setsar=4/3 -c:v libx264": { codec: "avc1.64000a", codedWidth: 72, displayAspectWidth: 96, displayAspectHeight: 48, turn: 0 },
  "color=s=64x64 -c:v libx265 -x265-params log-level=none -tag:v hvc1": { codec: "hvc1.1.6.L30.90" },
  "color=s=64x64 -pix_fmt yuv420p10le -c:v libaom-av1": { codec: "av01.0.00M.10" },
  "sine -ac 6 -c:a aac": { codec: "mp4a.40.2", sampleRate: 44_100, numberOfChannels: 6 },
  "sine=r=96000 -c:a aac": { codec: "mp4a.40.2", sampleRate: 96_000, numberOfChannels: 1 },
  "sine=r=88200 -c:a aac": { codec: "mp4a.40.2", sampleRate: 88_200, numberOfChannels: 1 },
  "sine -ac 2 -c:a libopus": { codec: "opus", sampleRate: 48_000, numberOfChannels: 2 },
  "sine -c:a ac3": { codec: "ac-3" },
})) {
  test(`a group's own header gives the format of ${args}`, () => assert.partialDeepStrictEqual(readerOf(rendition("cmaf"), frame(encoded(args))).format, want));
}

test("a fragment's pictures have the times at which they are shown, and a damaged one can only throw", () => {
  const payload = encoded("color=s=64x64:r=25 -c:v libx264 -bf 3 -b_strategy 0");
  const read = (bytes: Uint8Array) => readerOf(rendition("cmaf"), frame(bytes)).read(frame(bytes));
  assert.deepEqual(read(payload).map(({ at }) => at), [80, 240, 160, 120, 200]);
  for (let at = 0; at < payload.length; at++) {
    let count = 0;
    try {
      count = read(payload.with(at, 0xff)).length;
    } catch (error) {
      assert.match((error as Error).message, /^its MP4/);
    }
    assert.ok(count <= 255);
  }
});

test("the stock containers give their own timestamps", () => {
  const read = (kind: string, payload: number[]) => readerOf(rendition(kind), frame(payload)).read(frame(payload)).map(({ at, data }) => [at, ...data]);
  assert.deepEqual(read("legacy", [...Moq.Varint.encode(1_800_000_000_000_000), 7, 8]), [[1_800_000_000_000, 7, 8]]);
  assert.deepEqual(read("legacy", [5]), []);
  assert.deepEqual(read("loc", [7, 1, 1, 0xff, 5, 30, 2, 10, 7, 8]), [[3000, 7, 8]]);
});

test("a catalog's entries go by their tracks, and those of a later version are left out", () => {
  const listed = catalog({ hd: { track: "video/hd" }, next: { version: 5 } });
  assert.deepEqual(listed.map(({ name, container }) => [name, container.kind]), [["video/hd", "legacy"]]);
});
