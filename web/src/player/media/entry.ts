// The twin of Describe, in internal/format/catalog.
import { Box } from "./boxes.ts";
import type { Format } from "./format.ts";

/** Returns the format that an MP4 track's header and first sample entry state. */
export function formatOf(trak: Box): Format {
  const [entry] = trak.get("mdia", "minf", "stbl", "stsd").skip(8).children();
  if (!entry) throw new Error("its MP4 has no sample entry");
  return trak.find("mdia", "minf", "vmhd") ? { ...picture(entry), ...display(trak.get("tkhd")) } : sound(entry);
}

function display(tkhd: Box): Partial<Format> {
  const [cosine, sine] = [tkhd.skip(tkhd.rest.length - 44).int32(), tkhd.int32()];
  const [width, height] = [tkhd.skip(28).uint(2), tkhd.skip(2).uint(2)];
  const turn = 90 * Math.round(Math.atan2(sine, cosine) / (Math.PI / 2));
  return width && height ? { turn, displayAspectWidth: width, displayAspectHeight: height } : { turn };
}

const hex = (byte: number): string => byte.toString(16).padStart(2, "0");
const twoDigits = (n: number): string => String(n).padStart(2, "0");

function picture(entry: Box): Format {
  const size = { codedWidth: entry.skip(24).uint(2), codedHeight: entry.uint(2), sampleRate: 0, numberOfChannels: 0 };
  const [avc, hevc, av1] = [entry.skip(50).find("avcC"), entry.find("hvcC"), entry.find("av1C")];
  if (avc) return { ...size, description: Uint8Array.from(avc.rest), codec: `${entry.type}.${[...avc.skip(1).bytes(3)].map(hex).join("")}` };
  if (hevc) return { ...size, description: Uint8Array.from(hevc.rest), codec: `${entry.type}.${hevcProfile(hevc.skip(1))}` };
  if (!av1) return { ...size, codec: entry.type };
  const [level, flags] = [av1.skip(1).uint(1), av1.uint(1)];
  const depth = 8 + 2 * ((flags >> 6) & 1) + 2 * ((flags >> 5) & 1);
  return { ...size, codec: `av01.${level >> 5}.${twoDigits(level & 31)}${flags >> 7 ? "H" : "M"}.${twoDigits(depth)}` };
}

/** As ISO/IEC 14496-15 annex E spells it, such as "1.6.L93.90". */
function hevcProfile(general: Box): string {
  const profile = general.uint(1);
  const compatible = parseInt(Array.from(general.uint(4).toString(2).padStart(32, "0")).reverse().join(""), 2).toString(16);
  const constraints = [...general.bytes(6)].map((byte) => `.${hex(byte)}`).join("").replace(/(\.00)+$/, "");
  return `${["", "A", "B", "C"][profile >> 6] ?? ""}${profile & 31}.${compatible}.${profile & 32 ? "H" : "L"}${general.uint(1)}${constraints}`.toUpperCase();
}

function sound(entry: Box): Format {
  const stated = { numberOfChannels: entry.skip(16).uint(2), sampleRate: entry.skip(6).uint(2) };
  const [esds, opus] = [entry.skip(2).find("esds"), entry.find("dOps")];
  if (opus) return opusFormat(opus);
  if (!esds) return { ...stated, codec: entry.type };
  const decoder = descriptor(descriptor(esds.skip(4)).skip(3));
  if ([0x69, 0x6b].includes(decoder.uint(1))) return { ...stated, codec: "mp4a.6B" };
  const description = Uint8Array.from(descriptor(decoder.skip(12)).rest);
  const fields = new Box(description).uint(2);
  // The entry's own count is often 2 whatever the layout, and its 16 bits can't hold the two highest rates.
  const [layout, sampleRate] = [(fields >> 3) & 15, [96_000, 88_200][(fields >> 7) & 15] ?? stated.sampleRate];
  return { description, sampleRate, codec: `mp4a.40.${fields >> 11}`, numberOfChannels: layout === 7 ? 8 : layout || stated.numberOfChannels };
}

/** Returns the body of an MPEG-4 descriptor. */
function descriptor(box: Box): Box {
  let [byte, length] = [0x80, 0];
  for (box.skip(1); byte & 0x80; length = length * 128 + (byte & 0x7f)) byte = box.uint(1);
  return new Box(box.bytes(length));
}

function opusFormat(dOps: Box): Format {
  const plain = { codec: "opus", sampleRate: 48_000, numberOfChannels: dOps.skip(1).uint(1) };
  if (plain.numberOfChannels <= 2) return plain;
  // Only RFC 7845's header can map more channels. It has the box's fields in the other byte order.
  const fields = [2, 4, 2].flatMap((length) => [...dOps.bytes(length)].reverse());
  return { ...plain, description: Uint8Array.from([...new TextEncoder().encode("OpusHead"), 1, plain.numberOfChannels, ...fields, ...dOps.rest]) };
}
