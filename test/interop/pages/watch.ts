// The stock <moq-watch>, observed from outside. The query gives its attributes.
import "@moq/watch/element";

/** Times are in milliseconds. */
export interface Observed {
  /** The timestamps of what came out of the decoders. */
  decoded: { video: number[]; audio: number[] };
  /** For each picture shown: when, its timestamp, the timestamp of the sound being played, and `soundLag`. */
  shown: { at: number; video: number; audio: number | undefined; lag: number }[];
}

declare global {
  var observed: Observed;
}

globalThis.observed = { decoded: { video: [], audio: [] }, shown: [] };

const player = document.querySelector("moq-watch");
if (!player) throw new Error("the page has no player");
const { reference, buffer } = player.sync.out;

/** The latest timestamps that went into the decoders. */
const received = { video: -Infinity, audio: -Infinity };
/** The page's time less the timestamp of the sound, if decoding took no time and the sound card never missed a turn. */
let soundDelay = Infinity;

/** The player's rule for sound: it waits for a frame that is late, and skips ahead if its buffer overflows. */
function receiveSound(timestamp: number): void {
  const delay = performance.now() - timestamp;
  soundDelay = Math.min(Math.max(soundDelay, delay), delay + buffer.peek());
  received.audio = timestamp;
}

/** Tracks that have had the same group end within a few frames of each other. */
const levelMs = 100;

/**
 * How far behind a picture the sound would be, given when it was received, in a browser that is never short of CPU.
 * A group that is earlier than any before moves the picture at once. Until its sound has come too, only running dry counts.
 */
function soundLag(video: number): number {
  if (received.video - received.audio > levelMs) return Math.max(video - received.audio, 0);
  return soundDelay - (reference.peek() ?? NaN) - buffer.peek();
}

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

  override decode(chunk: EncodedVideoChunk): void {
    received.video = chunk.timestamp / 1000;
    super.decode(chunk);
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
    receiveSound(chunk.timestamp / 1000);
    super.decode(chunk);
  }
};

player.video.out.timestamp.subscribe((video) => {
  const audio = player.audio.out.timestamp.peek();
  if (video !== undefined) observed.shown.push({ at: performance.now(), video, audio: audio && audio + uncounted, lag: soundLag(video) });
});
// `hint` replaces the buffer that a catalog asks for, to which the player adds its own.
const [hint, parse] = [new URLSearchParams(location.search).get("hint"), JSON.parse];
if (hint) JSON.parse = (text: string): unknown => parse(text, (key, value: unknown) => (key === "jitter" ? Number(hint) : value));
for (const [name, value] of new URLSearchParams(location.search)) player.setAttribute(name, value);
