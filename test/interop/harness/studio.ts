// A 1+1 channel of H.264 and AAC from ffmpeg.
import { once } from "node:events";
import { PassThrough, type Readable } from "node:stream";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Mesh, type Relay, startMesh, untilRoutes } from "./mesh.ts";
import { hitless, type Process, start, within } from "./process.ts";

export const channel = "news/one";
export const frameRate = 30;
export const groupSeconds = 2;

interface Source {
  publisher: Process;
  /** What goes to the publisher. It keeps all that the publisher doesn't take. */
  feed: Readable;
}

export interface Studio {
  mesh: Mesh;
  encoder: Process;
  /** Source a. Its picture is red, and b's is blue. */
  active: Source;
  /** Sleeps until the sources are halfway through a group. */
  midGroup: () => Promise<void>;
}

/** What can happen to the active source. A stall leaves its connection up. */
export const sourceFaults = {
  killed: ({ active }: Studio): unknown => active.publisher.kill("SIGKILL"),
  stalled: ({ active }: Studio): unknown => active.feed.unpipe(),
};

/** More than a test's worth of one source, so that a stalled one never holds up the other. */
const backlogBytes = 64 << 20;

/** One ffmpeg encodes both sources, since two would be as far apart as their start-up times happened to be. */
export function startEncoders(t: TestContext): { encoder: Process; red: Readable; blue: Readable } {
  const offset = Math.floor(Date.now() / 1000 / groupSeconds) * groupSeconds;
  const encoder = start(t, "ffmpeg-sources", "ffmpeg", [...signal, ...encoding("a", "red", offset), "pipe:1", ...encoding("b", "blue", offset), "pipe:3"]);
  return { encoder, red: encoder.stdout, blue: encoder.stdio[3] as Readable };
}

/** The standby runs `skewMs` behind the active source, or ahead of it if that is negative. */
export async function startStudio(t: TestContext, skewMs = 0, settings: string[] = []): Promise<Studio> {
  const mesh = await startMesh(t, settings);
  const { encoder, red, blue } = startEncoders(t);
  const source = (name: string, output: Readable, relay: Relay, cost: number, delayMs: number): Source => {
    const args = ["publish", "--relay", `ws://${relay.listen}`, "--source", name, "--cost", String(cost), channel];
    const publisher = start(t, `publish-${name}`, hitless, args);
    const feed = new PassThrough({ highWaterMark: backlogBytes });
    output.on("data", (chunk) => setTimeout(() => feed.write(chunk), delayMs));
    output.on("end", () => setTimeout(() => feed.end(), delayMs));
    feed.pipe(publisher.stdin);
    return { publisher, feed };
  };
  const active = source("a", red, mesh.ingressA, 0, Math.max(-skewMs, 0));
  source("b", blue, mesh.ingressB, 10, Math.max(skewMs, 0));
  await within("the encoder to start", once(encoder.stdout, "data"));
  const started = Date.now();
  await untilRoutes(mesh.edge, channel, 2);
  const period = groupSeconds * 1000;
  return { mesh, encoder, active, midGroup: () => sleep(period - ((Date.now() - started + period / 2) % period)) };
}

const signal = ["-v", "error", "-re", "-f", "lavfi", "-i", `testsrc2=s=320x180:r=${frameRate}[out0];sine=r=48000[out1]`];
const everyFrame = ["-movflags", "empty_moov+default_base_moof+frag_discont", "-frag_duration", "1"];

/** The options of one of ffmpeg's outputs. */
function encoding(name: string, colour: string, offset: number, fragments = everyFrame): string[] {
  const band = `drawbox=y=0:h=40:color=${colour}:t=fill,drawtext=text='source ${name}  frame %{n}':x=60:y=10:fontsize=20:fontcolor=white`;
  return [
    ["-vf", band, "-c:v", "libx264", "-threads", "1", "-preset", "veryfast", "-tune", "zerolatency"],
    ["-g", String(frameRate * groupSeconds), "-sc_threshold", "0", "-c:a", "aac"],
    ["-output_ts_offset", String(offset), "-avoid_negative_ts", "disabled", "-use_editlist", "0"],
    ["-f", "mp4", ...fragments],
  ].flat();
}

/** Writes fragmented MP4 in real time, with timestamps from `offset` seconds. */
export function startEncoder(t: TestContext, name: string, colour: string, offset: number, fragments?: string[]): Process {
  return start(t, `ffmpeg-${name}`, "ffmpeg", [...signal, ...encoding(name, colour, offset, fragments), "-"]);
}
