import { outputRate, type Speaker } from "../core/soundtrack.ts";

/** Seconds by which sound must be handed over before the card takes it. */
const notice = 0.02;

/** Where each channel goes in 5.1, for the counts that Web Audio would mix down wrongly or not at all. */
const surround: Partial<Record<number, number[]>> = { 3: [0, 1, 2], 4: [0, 1, 2, 4], 5: [0, 1, 2, 4, 5], 7: [0, 1, 2, 3, 4, 4, 5], 8: [0, 1, 2, 3, 4, 5, 4, 5] };

/** Web Audio, as the player's speaker. It opens the sound card only while there is something to hear. */
export class WebSpeaker implements Speaker {
  #output: { context: AudioContext; gain: GainNode; opened: number } | undefined;

  /** The browser allows no sound until somebody has clicked or pressed a key. A card takes a moment to start in any case. */
  get blocked(): boolean {
    return this.#output !== undefined && this.#output.context.state !== "running" && performance.now() - this.#output.opened > 500;
  }

  /** From 0, which closes the card, to 1. */
  setVolume(volume: number): void {
    if (volume === 0) {
      void this.#output?.context.close();
      this.#output = undefined;
      return;
    }
    if (!this.#output) {
      const context = new AudioContext({ sampleRate: outputRate });
      this.#output = { context, gain: new GainNode(context), opened: performance.now() };
      this.#output.gain.connect(context.destination);
    }
    this.#output.gain.gain.value = volume;
  }

  /** Call it within a click or a key press. */
  unblock(): void {
    this.#output?.context.resume().catch(() => undefined); // It was closed meanwhile.
  }

  next(): { frame: number; delay: number } | undefined {
    if (this.#output?.context.state !== "running") return undefined;
    const { currentTime, baseLatency, outputLatency } = this.#output.context;
    return { frame: this.#origin + Math.ceil((currentTime + notice) * outputRate), delay: 1000 * (notice + baseLatency + (outputLatency || 0)) };
  }

  play(frame: number, planes: Float32Array<ArrayBuffer>[]): void {
    const [length, places] = [planes[0]?.length, surround[planes.length]];
    if (!this.#output || !length) return;
    const buffer = new AudioBuffer({ length, numberOfChannels: places ? 6 : planes.length, sampleRate: outputRate });
    for (const [channel, plane] of planes.entries()) {
      const target = buffer.getChannelData(places?.[channel] ?? channel);
      target.set(places ? plane.map((sample, i) => sample + (target[i] ?? 0)) : plane);
    }
    const source = new AudioBufferSourceNode(this.#output.context, { buffer });
    source.connect(this.#output.gain);
    source.start((frame - this.#origin) / outputRate);
  }

  /** Frames go on counting when the card is opened again. */
  get #origin(): number {
    return Math.ceil(((this.#output?.opened ?? 0) * outputRate) / 1000);
  }
}
