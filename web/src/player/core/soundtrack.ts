import type { Continuity } from "./encoders.ts";
import { Resampler } from "./resampler.ts";

/** Decoded sound, with a plane for each channel. */
export interface Block {
  at: number;
  sampleRate: number;
  planes: Float32Array[];
}

/** The sound card, whose own clock counts frames at `outputRate`. */
export interface Speaker {
  /** The first frame that can still be given sound, and in how many milliseconds it will be heard. Undefined while it is off. */
  next: () => { frame: number; delay: number } | undefined;
  play: (frame: number, planes: Float32Array<ArrayBuffer>[]) => void;
}

export const outputRate = 48_000;
const framesAMillisecond = outputRate / 1000;

/** Sound is handed over up to this many milliseconds ahead, so a busy page doesn't interrupt it. */
export const soundAhead = 400;
/** A hole is filled or passed over only when it is this near, since its sound may yet come. */
const lastMoment = 100;
/** Sound that is further than this from the picture is cut or padded. Less is made up by speed, over `easing`, and by 1% at most. */
const [outOfStep, easing, slew] = [60, 3000, 0.01];
/** The card's clock reads coarsely, so the error is averaged over this long. */
const smoothing = 1000;

const length = ({ planes, sampleRate }: Block): number => (1000 * (planes[0]?.length ?? 0)) / sampleRate;
const middle = (block: Block): number => block.at + length(block) / 2;

/** Decides what the speaker plays and when, so that the sound follows the playhead whatever the card's clock does. */
export class Soundtrack {
  /** Milliseconds of sound that have been handed over. */
  played = 0;

  readonly #speaker: Speaker;
  readonly #continuity: Continuity;
  readonly #resampler = new Resampler();
  readonly #own: Block[] = [];
  readonly #bridge: Block[] = [];
  /** Where the sound that has been handed over ends: in the media, and on the card. */
  readonly #end = { at: -Infinity, frame: -Infinity };
  #lateBy = 0;

  constructor(speaker: Speaker, continuity: Continuity) {
    [this.#speaker, this.#continuity] = [speaker, continuity];
  }

  offer(block: Block, bridge: boolean): void {
    const queue = bridge ? this.#bridge : this.#own;
    if (middle(block) <= this.#end.at) return;
    queue.push(block);
    queue.sort((a, b) => a.at - b.at);
  }

  /** Hands over the sound that is due soon. */
  advance(position: number): void {
    const card = this.#speaker.next();
    const heard = position + (card?.delay ?? 0);
    for (let block; (block = this.#take(heard)); ) {
      if (!card) continue;
      const due = card.frame + Math.round((block.at - heard) * framesAMillisecond);
      const lateBy = (this.#end.frame - due) / framesAMillisecond;
      const joins = this.#end.frame >= card.frame && Math.abs(lateBy) < outOfStep;
      if (!joins && due < Math.max(card.frame, this.#end.frame)) continue;
      this.#end.at = block.at + length(block);
      if (!this.#continuity.admits(block)) continue;
      this.#lateBy = joins ? this.#lateBy + (lateBy - this.#lateBy) * Math.min(length(block) / smoothing, 1) : 0;
      const speed = 1 + Math.min(Math.max(this.#lateBy / easing, -slew), slew);
      const [frame, planes] = [joins ? this.#end.frame : due, this.#resampler.convert(block.planes, (speed * block.sampleRate) / outputRate)];
      this.#speaker.play(frame, planes);
      this.#end.frame = frame + (planes[0]?.length ?? 0);
      this.played += length(block);
    }
  }

  #take(heard: number): Block | undefined {
    for (const queue of [this.#own, this.#bridge]) while (queue[0] && middle(queue[0]) <= this.#end.at) queue.shift();
    const [own, bridge] = [this.#own[0], this.#bridge[0]];
    if (own && own.at - this.#end.at <= length(own) / 2) return own.at < heard + soundAhead ? this.#own.shift() : undefined;
    const queue = bridge && (!own || own.at > middle(bridge)) ? this.#bridge : this.#own;
    return queue[0] && queue[0].at < heard + lastMoment ? queue.shift() : undefined;
  }
}
