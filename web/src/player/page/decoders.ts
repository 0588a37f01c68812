// WebCodecs, as the player's decoders.
import type { Decoder, DecoderListener } from "../core/lane.ts";
import type { Picture } from "../core/screen.ts";
import type { Block } from "../core/soundtrack.ts";
import type { Format, Kind } from "../media/format.ts";

/** So many samples may wait in a decoder. */
const backlog = 4;

/** Firefox knows MPEG's layers by only one name. */
const spelt = (format: Format): Format => (format.codec === "mp4a.6B" ? { ...format, codec: "mp3" } : format);

export async function supports(kind: Kind, format: Format): Promise<boolean> {
  try {
    return (await (kind === "video" ? VideoDecoder : AudioDecoder).isConfigSupported(spelt(format))).supported === true;
  } catch {
    return false; // The format is malformed, or the browser has no such decoder at all.
  }
}

function wrap(codec: VideoDecoder | AudioDecoder, ready: () => void, decode: Decoder["decode"], configure: Decoder["configure"]): Decoder {
  codec.addEventListener("dequeue", () => {
    if (codec.state === "configured") ready();
  });
  return {
    get busy() {
      return codec.decodeQueueSize >= backlog;
    },
    decode,
    configure,
    flush: () => void codec.flush().catch(() => undefined), // A failure is also reported to its listener.
    close() {
      if (codec.state !== "closed") codec.close();
    },
  };
}

export function videoDecoder(canvas: HTMLCanvasElement, { output, ready, fail }: DecoderListener<Picture>): Decoder {
  let turn = 0;
  const codec = new VideoDecoder({
    error: fail,
    output: (frame) => output({ at: frame.timestamp / 1000, paint: paint.bind(undefined, canvas, frame, turn), close: () => frame.close() }),
  });
  return wrap(
    codec,
    ready,
    ({ at, data }, key) => codec.decode(new EncodedVideoChunk({ type: key ? "key" : "delta", timestamp: Math.round(1000 * at), data })),
    (format) => {
      turn = format.turn ?? 0;
      codec.configure({ ...format, optimizeForLatency: true });
    },
  );
}

function paint(canvas: HTMLCanvasElement, frame: VideoFrame, turn: number): void {
  const { displayWidth, displayHeight } = frame;
  const [width, height] = turn % 180 === 0 ? [displayWidth, displayHeight] : [displayHeight, displayWidth];
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  const context = canvas.getContext("2d", { alpha: false });
  context?.setTransform(new DOMMatrix().translate(width / 2, height / 2).rotate(turn));
  context?.drawImage(frame, -displayWidth / 2, -displayHeight / 2, displayWidth, displayHeight);
}

export function audioDecoder({ output, ready, fail }: DecoderListener<Block>): Decoder {
  // Browsers stamp sound by counting samples, which a gap or a second copy would put out.
  const times: number[] = [];
  const codec = new AudioDecoder({
    error: fail,
    output(sound) {
      const planes = Array.from({ length: sound.numberOfChannels }, (_, planeIndex) => {
        const plane = new Float32Array(sound.numberOfFrames);
        sound.copyTo(plane, { planeIndex, format: "f32-planar" });
        return plane;
      });
      output({ at: times.shift() ?? -Infinity, sampleRate: sound.sampleRate, planes });
      sound.close();
    },
  });
  return wrap(
    codec,
    ready,
    ({ at, data }) => {
      times.push(at);
      codec.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(1000 * at), data }));
    },
    (format) => codec.configure(spelt(format)),
  );
}
