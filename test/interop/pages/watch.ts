// The stock <moq-watch>, observed from outside. The query gives its attributes.
import "@moq/watch/element";

/** Times are in milliseconds. */
export interface Observed {
  /** The timestamps of what came out of the decoders. */
  decoded: { video: number[]; audio: number[] };
  /** For each picture shown: when, its timestamp, and the timestamp of the sound being played. */
  shown: { at: number; video: number; audio: number | undefined }[];
}

declare global {
  var observed: Observed;
}

globalThis.observed = { decoded: { video: [], audio: [] }, shown: [] };

globalThis.VideoDecoder = class extends VideoDecoder {
  constructor(init: VideoDecoderInit) {
    super({
      ...init,
      output: (picture) => {
        observed.decoded.video.push(picture.timestamp / 1000);
        init.output(picture);
      },
    });
  }
};

/**
 * Chromium stamps sound by counting samples from the first, so its stamps hide a gap and are short by it ever after. One gap is
 * normal: a joiner's first group is reset if it would be stale. The times that went into the decoder are therefore the ones recorded.
 */
let uncounted = 0;

globalThis.AudioDecoder = class extends AudioDecoder {
  readonly #pending: number[];

  constructor(init: AudioDecoderInit) {
    const pending: number[] = [];
    super({
      ...init,
      output: (sound) => {
        const timestamp = pending.shift() ?? NaN;
        observed.decoded.audio.push(timestamp);
        uncounted = timestamp - sound.timestamp / 1000;
        init.output(sound);
      },
    });
    this.#pending = pending;
  }

  override decode(chunk: EncodedAudioChunk): void {
    this.#pending.push(chunk.timestamp / 1000);
    super.decode(chunk);
  }
};

for (const player of document.querySelectorAll("moq-watch")) {
  player.video.out.timestamp.subscribe((video) => {
    const audio = player.audio.out.timestamp.peek();
    if (video !== undefined) observed.shown.push({ at: performance.now(), video, audio: audio && audio + uncounted });
  });
  for (const [name, value] of new URLSearchParams(location.search)) player.setAttribute(name, value);
}
