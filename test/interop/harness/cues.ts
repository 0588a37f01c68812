// Adds SCTE-35 to ffmpeg's MPEG-TS, which can only copy it.
import { Transform } from "node:stream";

export const packetSize = 188;
export const pmtPID = 0x1000;
const cuePID = 0x1f0;

export interface Cue {
  event: number;
  /** The time of the splice, in seconds. */
  at: number;
  /** The planned length of the break that begins, or undefined if it ends. */
  lasts?: number;
}

/** Completes a section: its length, and its CRC. */
export function sealed(section: Buffer): Buffer {
  section.writeUInt16BE((section.readUInt16BE(1) & 0xf000) | (section.length + 1), 1);
  let crc = -1;
  for (const byte of section) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; bit++) crc = crc < 0 ? (crc << 1) ^ 0x04c11db7 : crc << 1;
  }
  return Buffer.concat([section, Buffer.from((crc >>> 0).toString(16).padStart(8, "0"), "hex")]);
}

/** A splice_insert. */
export function sectionOf({ event, at, lasts }: Cue): Buffer {
  const word = (n: number): string => n.toString(16).padStart(8, "0");
  const time = `fe${word(at * 90_000)}`;
  const command = `${word(event)}7f${lasts === undefined ? `4f${time}` : `ef${time}fe${word(lasts * 90_000)}`}00010000`;
  return sealed(Buffer.from(`fc300000000000000000fff0${(command.length / 2).toString(16).padStart(2, "0")}05${command}0000`, "hex"));
}

export function packet(pid: number, counter: number, section: Buffer): Buffer {
  return Buffer.concat([Buffer.from([0x47, 0x40 | (pid >> 8), pid & 0xff, 0x10 | (counter & 15), 0]), section, Buffer.alloc(packetSize, 0xff)], packetSize);
}

/** Lists a stream of cues in each programme table, and announces all the cues after the sixteenth. */
export function withCues(cues: Cue[]): Transform {
  let [rest, unsent] = [Buffer.alloc(0), cues];
  return new Transform({
    transform(chunk: Buffer, _, done) {
      for (rest = Buffer.concat([rest, chunk]); rest.length >= packetSize; rest = rest.subarray(packetSize)) {
        if ((rest.readUInt16BE(1) & 0x1fff) !== pmtPID) {
          this.push(rest.subarray(0, packetSize));
          continue;
        }
        const table = rest.subarray(5, 4 + (rest.readUInt16BE(6) & 0xfff));
        this.push(packet(pmtPID, rest.readUInt8(3), sealed(Buffer.concat([table, Buffer.from([0x86, 0xe0 | (cuePID >> 8), cuePID & 0xff, 0xf0, 0])]))));
        if ((rest.readUInt8(3) & 15) === 15) {
          unsent.forEach((cue, i) => this.push(packet(cuePID, i, sectionOf(cue))));
          unsent = [];
        }
      }
      done();
    },
  });
}
