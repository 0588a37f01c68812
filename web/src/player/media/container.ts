import type { Frame } from "../../event.ts";
import { millis } from "../../stretch.ts";
import { Box } from "./boxes.ts";
import type { Rendition } from "./catalog.ts";
import { formatOf } from "./entry.ts";
import type { Format, Sample } from "./format.ts";

export const containers = ["cmaf", "legacy", "loc"];

/** Reads the frames of one group. */
export interface Reader {
  format: Format;
  /** The group has its own header, as those of hitless's publishers do. They also number all their tracks alike. */
  ours: boolean;
  /** Returns a frame's samples in the order of decoding, and throws if it is malformed. */
  read: (frame: Frame) => Sample[];
}

/** A changed catalog may come before or after the first group that it describes, so a group's own header counts first. */
export function readerOf({ container, format }: Rendition, first: Frame): Reader {
  if (container.kind !== "cmaf") return { format, ours: false, read: container.kind === "loc" ? loc : legacy };
  const own = new Box(first.payload).children().find(({ type, rest }) => type === "free" && String.fromCharCode(...rest.subarray(4, 8)) === "ftyp");
  const moov = (own ?? new Box(Uint8Array.from(atob(container.init ?? ""), (c) => c.charCodeAt(0)))).get("moov");
  const [mdhd, trex] = [moov.get("trak", "mdia", "mdhd"), moov.find("mvex", "trex")?.skip(12)];
  const track = { timescale: mdhd.skip(mdhd.uint(1) === 1 ? 19 : 11).uint(4), duration: trex?.uint(4) ?? 0, size: trex?.uint(4) ?? 0 };
  if (track.timescale === 0) throw new Error("its MP4 has no timescale");
  return { format: own ? formatOf(moov.get("trak")) : format, ours: own !== undefined, read: ({ payload }) => fragments(payload, track) };
}

/** A QUIC variable-length integer. */
function varint(box: Box): number {
  const first = box.uint(1);
  const more = (1 << (first >> 6)) - 1;
  return (first & 0x3f) * 256 ** more + box.uint(more);
}

/** A frame with only a timestamp marks where the media stops. */
function legacy({ payload }: Frame): Sample[] {
  const box = new Box(payload);
  const at = varint(box) / 1000;
  return box.rest.length > 0 ? [{ at, data: box.rest }] : [];
}

const [locTimestamp, locTimescale] = [6, 8];

function loc(frame: Frame): Sample[] {
  const box = new Box(frame.payload);
  const [properties, values] = [new Box(box.bytes(varint(box))), new Map<number, number>()];
  for (let key = 0; properties.rest.length > 0; ) {
    key += varint(properties);
    if (key % 2 === 0) values.set(key, varint(properties));
    else properties.skip(varint(properties));
  }
  const stated = values.get(locTimestamp);
  const at = stated === undefined ? millis(frame) : (stated / (values.get(locTimescale) || 1e6)) * 1000;
  return box.rest.length > 0 ? [{ at, data: box.rest }] : [];
}

interface Defaults {
  timescale: number;
  duration: number;
  size: number;
}

function fragments(payload: Uint8Array, track: Defaults): Sample[] {
  const boxes = new Box(payload).children();
  const media = boxes.filter(({ type }) => type === "mdat");
  return boxes.filter(({ type }) => type === "moof").flatMap((moof, i) => fragment(moof.get("traf"), media[i] ?? new Box(new Uint8Array()), track));
}

/** The flags are those of ISO/IEC 14496-12, 8.8.7 and 8.8.8. In CMAF a fragment has one track, whose samples fill its mdat in order. */
function fragment(traf: Box, mdat: Box, track: Defaults): Sample[] {
  const [tfhd, tfdt, samples] = [traf.get("tfhd"), traf.get("tfdt"), [] as Sample[]];
  const stated = tfhd.uint(4);
  tfhd.skip(4 + (stated & 1 ? 8 : 0) + (stated & 2 ? 4 : 0));
  const usual = { duration: stated & 8 ? tfhd.uint(4) : track.duration, size: stated & 0x10 ? tfhd.uint(4) : track.size };
  let time = tfdt.uint(4) >> 24 === 1 ? tfdt.int32() * 2 ** 32 + tfdt.uint(4) : tfdt.uint(4);
  for (const trun of traf.children().filter(({ type }) => type === "trun")) {
    const [flags, count] = [trun.uint(4), trun.uint(4)];
    trun.skip((flags & 1 ? 4 : 0) + (flags & 4 ? 4 : 0));
    if (count > mdat.rest.length) throw new Error("its MP4 has more samples than bytes");
    for (let i = 0; i < count; i++) {
      const [duration, size] = [flags & 0x100 ? trun.uint(4) : usual.duration, flags & 0x200 ? trun.uint(4) : usual.size];
      trun.skip(flags & 0x400 ? 4 : 0);
      samples.push({ at: ((time + (flags & 0x800 ? trun.int32() : 0)) / track.timescale) * 1000, data: mdat.bytes(size) });
      time += duration;
    }
  }
  return samples;
}
