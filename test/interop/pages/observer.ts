// Records what <hitless-player> gives the browser to decode, paint and play. Times are in milliseconds, and `at` is Unix time.

export interface Observation {
  /** `time` is the picture's timestamp. */
  pictures: { at: number; time: number; height: number }[];
  decoded: number[];
  keyframes: number[];
  /** Each block of sound: when it is heard, and its pitch in Hz, or 0 if it is quiet. */
  tones: { at: number; pitch: number }[];
  events: { at: number; type: string; detail: unknown }[];
  sound: number;
  delay: number | undefined;
}

/** It uses nothing outside itself, so that it can be sent to a page. */
export function startObserving(): () => Observation {
  const player = document.querySelector("hitless-player");
  const seen: Observation = { pictures: [], decoded: [], keyframes: [], tones: [], events: [], sound: 0, delay: undefined };
  const spy = (prototype: object, method: string, note: (first: unknown, self: unknown) => void): void => {
    const apply = (usual: () => unknown, self: unknown, args: unknown[]): unknown => (note(args[0], self), Reflect.apply(usual, self, args));
    Reflect.set(prototype, method, new Proxy(Reflect.get(prototype, method) as () => unknown, { apply }));
  };
  spy(CanvasRenderingContext2D.prototype, "drawImage", (frame) => {
    if (frame instanceof VideoFrame) seen.pictures.push({ at: Date.now(), time: frame.timestamp / 1000, height: frame.displayHeight });
  });
  spy(VideoDecoder.prototype, "decode", (chunk) => {
    const { type, timestamp } = chunk as EncodedVideoChunk;
    seen.decoded.push(timestamp / 1000);
    if (type === "key") seen.keyframes.push(timestamp / 1000);
  });
  spy(AudioBufferSourceNode.prototype, "start", (when, node) => {
    const { buffer, context } = node as { buffer: AudioBuffer; context: AudioContext };
    const samples = buffer.getChannelData(0);
    const cycles = samples.filter((sample, i) => sample > 0.02 && (samples[i - 1] ?? 1) <= 0.02).length;
    seen.tones.push({ at: Date.now() + 1000 * ((when as number) - (context.getOutputTimestamp().contextTime ?? NaN)), pitch: cycles / buffer.duration });
  });
  for (const type of ["playing", "waiting", "pause", "unavailable", "ended", "error", "sourcechange", "renditionchange"] as const) {
    player?.addEventListener(type, ({ detail }) => seen.events.push({ at: Date.now(), type, detail }));
  }
  return () => ({ ...seen, sound: player?.stats.sound ?? 0, delay: player?.stats.delay });
}
