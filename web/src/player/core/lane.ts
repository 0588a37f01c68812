import { type Format, type Kind, sameFormat, type Sample } from "../media/format.ts";
import { type Copy, instant, Reel } from "./reel.ts";
import type { Picture } from "./screen.ts";
import type { Block, Speaker } from "./soundtrack.ts";

export interface Decoder {
  /** It has enough to do. */
  readonly busy: boolean;
  /** Applies to the samples that follow. */
  configure: (format: Format) => void;
  decode: (sample: Sample, key: boolean) => void;
  /** Brings out what it holds back. */
  flush: () => void;
  close: () => void;
}

export interface DecoderListener<T> {
  output: (decoded: T) => void;
  /** It may no longer be busy. */
  ready: () => void;
  /** It is of no more use. */
  fail: (error: Error) => void;
}

/** All that a player needs of a browser. */
export interface Devices {
  now: () => number;
  supports: (kind: Kind, format: Format) => Promise<boolean>;
  video: (listener: DecoderListener<Picture>) => Decoder;
  audio: (listener: DecoderListener<Block>) => Decoder;
  speaker: Speaker;
  /** Whether anybody could see a picture. */
  visible: () => boolean;
}

/** So many groups in a row that a decoder fails on are no accident. */
const lastingFailure = 2;
/** No decoder holds back so many samples. */
const mostHeld = 64;

/** Feeds a reel to a decoder, and replaces a decoder that fails. */
export class Lane {
  readonly reel = new Reel();
  /** Why nothing can be decoded. */
  failure: string | undefined;
  /** A rendition that the decoder can't keep up with. Whoever acts on it clears it. */
  tooSlowFor: string | undefined;

  readonly #open: (fail: (error: Error) => void) => Decoder;
  #decoder: Decoder | undefined;
  #copy: Copy | undefined;
  /** The number of the group before that copy's. */
  #before: number | undefined;
  /** The last copy whose time ran out while the decoder was busy with it. */
  #overrun: Copy | undefined;
  /** What the decoder has been fed, and has not given back. */
  #held: { at: number; copy: Copy }[] = [];
  #failures = 0;
  #flushed = false;

  constructor(open: (fail: (error: Error) => void) => Decoder) {
    this.#open = open;
  }

  /** Decodes up to the time `until`, while `wanted` holds. */
  pump(position: number, until: number, wanted: () => boolean): void {
    const overrun = this.reel.forget(position);
    if (overrun && this.#decoder?.busy) {
      // One alone may have been begun late, as at a failover.
      if (overrun.rendition === this.#overrun?.rendition && this.#overrun.sequence === this.#before) this.tooSlowFor = overrun.rendition;
      this.#overrun = overrun;
    }
    for (let next; !this.#decoder?.busy && wanted() && (next = this.reel.next(position, until)); ) {
      try {
        if (next.key) this.#begin(next.copy);
        if (this.#held.push({ at: next.sample.at, copy: next.copy }) > mostHeld) this.#held.shift();
        this.#decoder?.decode(next.sample, next.key);
      } catch (error) {
        this.#fail(error as Error);
      }
    }
  }

  /** Adds its copy to what the decoder has just given back. */
  trace<T extends { at: number }>(decoded: T): T & { copy: Copy | undefined } {
    const index = this.#held.findIndex(({ at }) => Math.abs(at - decoded.at) < instant / 4);
    return { ...decoded, copy: index < 0 ? undefined : this.#held.splice(index, 1)[0]?.copy };
  }

  /** Says that nothing more will come. */
  finish(): void {
    if (this.#flushed || !this.reel.spent) return;
    this.#flushed = true;
    this.#decoder?.flush();
  }

  close(): void {
    this.#decoder?.close();
    [this.#decoder, this.#held] = [undefined, []];
  }

  #begin(copy: Copy): void {
    const configured = this.#decoder && this.#copy?.format;
    if (configured) [this.#failures, this.failure] = [0, undefined];
    [this.#before, this.#copy, this.#flushed] = [this.#copy?.sequence, copy, false];
    this.#decoder ??= this.#open((error) => this.#fail(error));
    if (!sameFormat(copy.format, configured)) this.#decoder.configure(copy.format);
  }

  #fail({ message }: Error): void {
    this.close();
    if (++this.#failures >= lastingFailure) this.failure = `${this.#copy?.format.codec ?? ""}: ${message}`;
  }
}
