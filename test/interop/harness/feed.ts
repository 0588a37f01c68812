// A broadcaster's feed in MPEG-TS, whose picture, sound and subtitles can each be recognised in a player.
import type { TestContext } from "node:test";
import { packet, packetSize, pmtPID, sealed } from "./cues.ts";
import { start } from "./process.ts";

export const frameRate = 25;
export const tone = 1000;
/** With SIBLINGS=1, MP3 and E-AC-3 take the places of the codecs that they are served like. */
export const codecs = { aac: "aac", mp2: process.env.SIBLINGS ? "libmp3lame" : "mp2", opus: "libopus", ac3: process.env.SIBLINGS ? "eac3" : "ac3" };
export type Codec = keyof typeof codecs;

/** The left half of a picture tells its second, modulo this. The right half is light, and the slate's is dark. */
export const secondsTold = 50;

/** What a picture with these two lumas shows: a second, or the slate. */
export function readPicture(left: number, right: number): number | "slate" | undefined {
  if (right < 40) return undefined;
  return right < 128 ? "slate" : Math.round((left - 24) / 4);
}

export const slateRecipe = `-f lavfi -i color=0x404040:s=160x90:r=${frameRate} -f lavfi -i sine=3000:r=48000 -t 4 -c:v libx264 -pix_fmt yuv420p -g 50 -c:a aac`.split(" ");

const [picturePID, teletextPID] = [0x100, 0x1f1];
const hamming = Buffer.from("1502495e6473382fd0c78c9ba1b6fdea", "hex");

/** A PES packet with page 888, which shows some text from the time of a picture's header. */
function teletext(text: string, stamp: Buffer): Buffer {
  const reversed = (byte: number): number => parseInt(byte.toString(2).padStart(8, "0").split("").reverse().join(""), 2);
  const coded = (...nibbles: number[]): number[] => nibbles.map((n) => hamming.readUInt8(n));
  const odd = (line: string, length: number): number[] => [...Buffer.from(line.padEnd(length))].map((c) => (c.toString(2).replaceAll("0", "").length % 2 ? c : c | 0x80));
  const row = (number: number, data: number[]): number[] => [0x03, 0x2c, 0xe7, 0xe4, ...[...coded((number & 1) << 3, number >> 1), ...data].map(reversed)];
  const header = (page: number, flags: number): number[] => row(0, [...coded(page & 15, page >> 4, 0, flags, 0, flags, 3, 0), ...odd("", 32)]);
  const head = [0, 0, 1, 0xbd, 0, 0xb2, 0x84, 0x80, 0x24, 0x20 | (stamp.readUInt8(0) & 15), ...stamp.subarray(1), ...Buffer.alloc(31, 0xff), 0x10];
  return Buffer.from([...head, ...header(0x88, 8), ...row(22, odd(`\x0b\x0b${text}\n\n`, 40)), ...header(0xff, 0)]);
}

/** Calls `take` with the feed's packets in real time. Its times count from 0, so it is published in Unix time. Each second's number is its subtitle. */
export function startFeed(t: TestContext, codec: Codec, take: (packets: Buffer) => void): void {
  const picture = `color=s=16x16:r=${frameRate},format=yuv420p,geq=lum='if(lt(X,8),24+4*mod(floor(T),${secondsTold}),200)':cb=128:cr=128,scale=160:90:flags=neighbor`;
  const encoder = start(t, `ffmpeg-${codec}`, "ffmpeg", [
    ["-v", "error", "-re", "-f", "lavfi", "-i", `${picture}[out0];sine=${tone}:r=48000[out1]`],
    ["-c:v", "libx264", "-threads", "1", "-preset", "ultrafast", "-tune", "zerolatency", "-g", String(2 * frameRate), "-sc_threshold", "0"],
    ["-c:a", codecs[codec], "-b:a", "96k", "-metadata:s:a", "language=eng", "-muxdelay", "0", "-pes_payload_size", "0", "-flush_packets", "1", "-f", "mpegts", "-"],
  ].flat());
  let [rest, pictures] = [Buffer.alloc(0), 0];
  encoder.stdout.on("data", (chunk: Buffer) => {
    const out: Buffer[] = [];
    for (rest = Buffer.concat([rest, chunk]); rest.length >= packetSize; rest = rest.subarray(packetSize)) {
      const [pid, starts] = [rest.readUInt16BE(1) & 0x1fff, (rest.readUInt8(1) & 0x40) > 0];
      if (pid === pmtPID) {
        const stream = Buffer.from([6, 0xe0 | (teletextPID >> 8), teletextPID & 0xff, 0xf0, 7, 0x56, 5, ...Buffer.from("eng"), 0x10, 0x88]);
        out.push(packet(pmtPID, rest.readUInt8(3), sealed(Buffer.concat([rest.subarray(5, 4 + (rest.readUInt16BE(6) & 0xfff)), stream]))));
        continue;
      }
      if (pid === picturePID && starts && pictures++ % frameRate === 0) {
        const [second, pes] = [(pictures - 1) / frameRate, rest.subarray(rest.readUInt8(3) & 0x20 ? 5 + rest.readUInt8(4) : 4)];
        out.push(Buffer.from([0x47, 0x40 | (teletextPID >> 8), teletextPID & 0xff, 0x10 | (second & 15)]), teletext(`second ${second % secondsTold}`, pes.subarray(9, 14)));
      }
      out.push(rest.subarray(0, packetSize));
    }
    take(Buffer.concat(out));
  });
}
