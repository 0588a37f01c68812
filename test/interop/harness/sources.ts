// Plain sources with formats of a test's choosing.
import type { Readable } from "node:stream";
import type { TestContext } from "node:test";
import type { Relay } from "./mesh.ts";
import { hitless, type Process, start } from "./process.ts";
import { channel } from "./studio.ts";

export interface Source {
  /** Source a is red, and b is blue and costs more. */
  name: "a" | "b";
  relay: Relay;
  frameRate: number;
  /** The sample rate, or 0 for no sound. */
  rate: number;
  /** The first timestamp, in seconds. */
  offset: number;
  /** ffmpeg's options for the output, given the number of its input. */
  encoding: (input: number) => string[];
  /** More options for `hitless publish`. */
  publishing?: string[];
  /** Of the relay's URL, if it is not ws. */
  scheme?: string;
}

/**
 * Publishes a source and perhaps a standby, and returns the first one's publisher. One ffmpeg encodes
 * both, since two would be as far apart as their start-up times, and a relay leaves a source that trails.
 */
export function startSources(t: TestContext, first: Source, standby?: Source): Process {
  const sources = standby ? [first, standby] : [first];
  const inputs = sources.flatMap(({ name, frameRate, rate }) => (
    ["-re", "-f", "lavfi", "-i", `color=${name === "a" ? "red" : "blue"}:s=160x90:r=${frameRate}${rate ? `[out0];sine=r=${rate}[out1]` : ""}`]
  ));
  const outputs = sources.flatMap(({ offset, encoding }, i) => [
    encoding(i),
    ["-output_ts_offset", String(offset), "-avoid_negative_ts", "disabled", "-use_editlist", "0"],
    ["-f", "mp4", "-movflags", "empty_moov+delay_moov+default_base_moof+frag_discont", "-frag_duration", "1", i === 0 ? "pipe:1" : "pipe:3"],
  ].flat());
  const encoder = start(t, `ffmpeg-${first.name}`, "ffmpeg", ["-v", "error", ...inputs, ...outputs]);
  if (standby) publish(t, standby, encoder.stdio[3] as Readable);
  return publish(t, first, encoder.stdout);
}

function publish(t: TestContext, { name, relay, publishing = [], scheme = "ws" }: Source, output: Readable): Process {
  const args = ["publish", "--relay", `${scheme}://${relay.listen}`, "--source", name, "--cost", name === "a" ? "0" : "10", ...publishing, channel];
  const publisher = start(t, `publish-${name}`, hitless, args);
  // A pipe would stop when its publisher is killed, and hold up the other source.
  output.on("data", (chunk) => publisher.stdin.write(chunk));
  return publisher;
}
