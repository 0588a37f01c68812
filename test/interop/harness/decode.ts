// ffmpeg as the judge of a stream: it must decode without complaint, and lack no frame.
import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { finish, type Process, start, within } from "./process.ts";
import { frameRate } from "./studio.ts";

export interface Decoder {
  process: Process;
  /** Waits for ffmpeg to exit, and asserts that it decoded at least so many seconds without a break. */
  assertWhole: (seconds: number) => Promise<void>;
}

/** Decodes a URL, or standard input if it is `-`. */
export function decode(t: TestContext, input: string): Decoder {
  const args = ["-v", "error", "-i", input, "-map", "0:v", "-map", "0:a", "-fps_mode", "passthrough", "-f", "framecrc", "-"];
  const process = start(t, "ffmpeg", "ffmpeg", args);
  const finished = finish(process);
  return {
    process,
    assertWhole: async (seconds) => {
      const { code, stdout, stderr } = await within("ffmpeg to exit", finished);
      assert.deepEqual({ code, stderr }, { code: 0, stderr: "" });
      const [video, audio] = [timestamps(stdout, 0), timestamps(stdout, 1)];
      t.diagnostic(`ffmpeg: ${video.length} pictures, ${audio.length} audio frames`);
      assert.ok(video.length >= seconds * frameRate && audio.length >= (seconds * 48_000) / 1024);
      assert.deepEqual(video, video.map((_, i) => (video[0] ?? 0) + i), "no picture is missing");
      assert.deepEqual(audio, audio.map((_, i) => (audio[0] ?? 0) + 1024 * i), "no sound is missing");
    },
  };
}

function timestamps(framecrc: string, stream: number): number[] {
  return framecrc.split("\n").filter((line) => line.startsWith(`${stream},`)).map((line) => Number(line.split(",")[2]));
}
