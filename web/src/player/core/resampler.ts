const [taps, phases] = [16, 1024];

/** For each fraction of a sample, the weights of a sinc in a Blackman window. */
const kernel = new Float32Array(phases * taps);
for (let phase = 0; phase < phases; phase++) {
  const weights = Array.from({ length: taps }, (_, tap) => {
    const x = Math.PI * (tap - (taps / 2 - 1) - phase / phases);
    return (x === 0 ? 1 : Math.sin(x) / x) * (0.42 + 0.5 * Math.cos((2 * x) / taps) + 0.08 * Math.cos((4 * x) / taps));
  });
  const sum = weights.reduce((a, b) => a + b);
  kernel.set(weights.map((weight) => weight / sum), phase * taps);
}

/** Changes the rate of sound that comes in blocks, with no seam between them. Web Audio resamples each block alone, which clicks. */
export class Resampler {
  #tails: Float32Array[] = [];
  /** Where the next output falls in the next block, in samples. */
  #offset = 0;

  /** `step` is how many samples go in for each that comes out. */
  convert(planes: Float32Array[], step: number): Float32Array<ArrayBuffer>[] {
    const [from, length] = [this.#offset, planes[0]?.length ?? 0];
    const count = Math.max(Math.ceil((length - from) / step), 0);
    this.#offset = Math.max(from + count * step - length, 0);
    return planes.map((plane, channel) => {
      const [input, output] = [new Float32Array(taps + length), new Float32Array(count)];
      input.set(this.#tails[channel] ?? []);
      input.set(plane, taps);
      this.#tails[channel] = input.slice(length);
      for (let i = 0; i < count; i++) {
        const place = from + i * step;
        const first = Math.floor(place);
        const row = Math.floor((place - first) * phases) * taps;
        let sum = 0;
        for (let tap = 0; tap < taps; tap++) sum += (input[first + tap] ?? 0) * (kernel[row + tap] ?? 0);
        output[i] = sum;
      }
      return output;
    });
  }
}
