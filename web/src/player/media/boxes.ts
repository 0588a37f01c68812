/** The body of an MP4 box, which is read from the front. Reading past its end throws a RangeError. */
export class Box {
  readonly type: string;
  #rest: Uint8Array;

  constructor(body: Uint8Array, type = "") {
    [this.#rest, this.type] = [body, type];
  }

  /** What has not been read. */
  get rest(): Uint8Array {
    return this.#rest;
  }

  bytes(length: number): Uint8Array {
    if (length < 0 || length > this.#rest.length) throw new RangeError("its MP4 is cut short");
    const taken = this.#rest.subarray(0, length);
    this.#rest = this.#rest.subarray(length);
    return taken;
  }

  skip(length: number): this {
    this.bytes(length);
    return this;
  }

  uint(length: number): number {
    return this.bytes(length).reduce((sum, byte) => sum * 256 + byte, 0);
  }

  int32(): number {
    return this.uint(4) | 0;
  }

  /** The boxes in what has not been read. */
  children(): Box[] {
    const [all, reader] = [[] as Box[], new Box(this.#rest)];
    while (reader.rest.length >= 8) {
      const [size, type] = [reader.uint(4), String.fromCharCode(...reader.bytes(4))];
      const length = size === 0 ? reader.rest.length : size === 1 ? reader.uint(8) - 16 : size - 8;
      all.push(new Box(reader.bytes(length), type));
    }
    return all;
  }

  find(...path: string[]): Box | undefined {
    return path.reduce<Box | undefined>((box, type) => box?.children().find((child) => child.type === type), this);
  }

  get(...path: string[]): Box {
    const box = this.find(...path);
    if (!box) throw new Error(`its MP4 has no ${path.join("/")}`);
    return box;
  }
}
