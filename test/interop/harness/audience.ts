// Real players of HLS, each reduced to what it has shown of the feed in feed.ts.
import { closeSync, mkdtempSync, openSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Open } from "./browser.ts";
import { readPicture, tone } from "./feed.ts";
import { start, within } from "./process.ts";

export const players = ["hls", "shaka", "ffmpeg", "gstreamer"] as const;
export type Player = (typeof players)[number];

/** All that a player has given so far. */
export interface Shown {
  /** What each picture that it decoded showed, or in a browser each that it was seen to show. */
  pictures: (number | "slate")[];
  /** How many it has decoded, and how many seconds of the feed's tone it has played. */
  decoded: number;
  heard: number;
  /** The second that each subtitle named, and in a browser the one that the picture showed meanwhile. */
  subtitles: [named: number, shown?: number | "slate"][];
  ended: boolean;
}

export function startPlayer(t: TestContext, name: string, player: Player, url: string, open: Open): Promise<() => Promise<Shown>> {
  return player === "hls" || player === "shaka" ? inBrowser(name, player, url, open) : Promise.resolve(asProcess(t, name, player, url));
}

const rate = 8000;

async function inBrowser(name: string, player: Player, url: string, open: Open): Promise<() => Promise<Shown>> {
  const page = await open(name, `test/interop/pages/${player}.html?later&subtitles&patient&freezes&url=${url}`);
  const record = await within("the page to answer", page.locator("video").evaluateHandle((video: HTMLVideoElement, hertz) => {
    const seen = { lumas: [] as [number, number, string][], heard: 0, decoded: 0, ended: false };
    const [canvas, context] = [new OffscreenCanvas(2, 1).getContext("2d", { willReadFrequently: true }), new AudioContext()];
    const analyser = new AnalyserNode(context, { fftSize: 512, smoothingTimeConstant: 0 });
    context.createMediaElementSource(video).connect(analyser).connect(context.destination);
    video.muted = false;
    let time = 0;
    setInterval(() => {
      const [step, bins] = [video.currentTime - time, new Float32Array(analyser.frequencyBinCount)];
      [time, seen.ended, seen.decoded] = [video.currentTime, video.ended, video.getVideoPlaybackQuality().totalVideoFrames];
      if (!canvas || step <= 0 || step > 1 || video.seeking) return;
      canvas.imageSmoothingEnabled = false;
      canvas.drawImage(video, 0, 0, 2, 1);
      const [, left = 0, , , , right = 0] = [...canvas.getImageData(0, 0, 2, 1).data].map((full) => 16 + (full * 219) / 255);
      const cues = [...video.textTracks].filter(({ kind }) => kind !== "metadata").flatMap(({ activeCues }) => [...(activeCues ?? [])]);
      seen.lumas.push([left, right, (cues.at(-1) as VTTCue | undefined)?.text ?? ""]);
      analyser.getFloatFrequencyData(bins);
      if ((bins[Math.round((hertz * analyser.fftSize) / context.sampleRate)] ?? -Infinity) > -55) seen.heard += step;
    }, 200);
    setInterval(() => dispatchEvent(new Event("go")), 100);
    return seen;
  }, tone));
  return async () => {
    const { lumas, ...rest } = await within("the page to answer", record.jsonValue());
    const pictures = lumas.flatMap(([left, right]) => readPicture(left, right) ?? []);
    return { ...rest, pictures, subtitles: lumas.flatMap(([left, right, text]): Shown["subtitles"] => (text ? [[Number(/\d+/.exec(text)), readPicture(left, right) ?? -9]] : [])) };
  };
}

/** Both write pictures of 16 by 16 pixels, and mono sound. GStreamer's subtitles are in its log, since with a sink for them it may never end. */
function asProcess(t: TestContext, name: string, player: Player, url: string): () => Promise<Shown> {
  const dir = mkdtempSync(join(tmpdir(), "hitless-player-"));
  const [picture = "", sound = "", text = ""] = ["picture", "sound", "text"].map((file) => join(dir, file));
  for (const file of [picture, sound, text]) closeSync(openSync(file, "w"));
  const sink = (file: string): string => `filesink buffer-mode=unbuffered sync=true location=${file}`;
  const child = player === "ffmpeg"
    ? start(t, name, "ffmpeg", [
      ["-v", "warning", "-y", "-i", url, "-map", "0:v", "-fps_mode", "passthrough", "-s", "16x16", "-sws_flags", "neighbor", "-flush_packets", "1", "-f", "rawvideo", picture],
      ["-map", "0:a", "-ac", "1", "-ar", String(rate), "-flush_packets", "1", "-f", "s16le", sound],
    ].flat())
    : start(t, name, "env", [
      "no_proxy=127.0.0.1", "GST_DEBUG=subparse:5", `GST_DEBUG_FILE=${text}`, "gst-launch-1.0", "-q", "playbin3", `uri=${url}`, 
      `video-sink=videoconvert ! videoscale add-borders=false method=0 ! video/x-raw,format=I420,width=16,height=16 ! ${sink(picture)}`,
      `audio-sink=audioconvert ! audioresample ! audio/x-raw,format=S16LE,channels=1,rate=${rate} ! ${sink(sound)}`,
    ]);
  t.after(() => rmSync(dir, { recursive: true, force: true }));
  return () => {
    const ended = child.exitCode === 0;
    const [frames, samples, frameSize] = [readFileSync(picture), readFileSync(sound), 16 * 16 * 1.5];
    const pictures = Array.from({ length: frames.length / frameSize }, (_, i) => readPicture(frames.readUInt8(i * frameSize + 2), frames.readUInt8(i * frameSize + 13)) ?? []).flat();
    const subtitles = [...readFileSync(text, "utf8").matchAll(/Sending text 'second (\d+)/g)].map(([, second]): [number] => [Number(second)]);
    return Promise.resolve({ pictures, decoded: pictures.length, heard: secondsOfTone(samples), subtitles, ended });
  };
}

/** Goes by how often each tenth of a second crosses zero. */
function secondsOfTone(samples: Buffer): number {
  let tenths = 0;
  for (let from = 0; from + rate / 5 + 2 <= samples.length; from += rate / 5) {
    let crossings = 0;
    for (let at = from; at < from + rate / 5; at += 2) crossings += Number(samples.readInt16LE(at) < 0 && samples.readInt16LE(at + 2) >= 0);
    tenths += Number(Math.abs(crossings - tone / 10) <= 3);
  }
  return tenths / 10;
}
