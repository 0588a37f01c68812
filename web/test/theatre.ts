// The player in virtual time: a channel with two sources behind one line, and a browser's decoders, screen and sound card.
import assert from "node:assert/strict";
import { crc32 } from "node:zlib";
import type { Event, Frame, Signal } from "../src/event.ts";
import { Inbox } from "../src/inbox.ts";
import type { Mesh } from "../src/player/core/intake.ts";
import type { Decoder, DecoderListener, Devices } from "../src/player/core/lane.ts";
import { Player, type Status } from "../src/player/core/player.ts";
import type { WatchOptions } from "../src/watch.ts";

const [period, step] = [2000, 4];

/** What a frame's payload says of itself. `time` is on the camera's clock. */
interface Mark {
  source: string;
  track: string;
  sequence: number;
  index: number;
  time: number;
}

interface Subscription {
  track: string;
  relay: string;
  options: WatchOptions;
  inbox: Inbox;
  source: string;
  sequence: number;
  frames: Frame[];
  /** Bits of the next frame that have crossed the line. */
  sent: number;
  /** When the last group that it delivered was born, by its own source. */
  born: number;
  /** When its first frame can come. */
  starts: number;
}

export function box(type: string, ...parts: (Buffer | number)[]): Buffer {
  const word = (value: number): Buffer => Buffer.from(value.toString(16).padStart(8, "0"), "hex");
  const body = Buffer.concat(parts.map((part) => (typeof part === "number" ? word(part) : part)));
  return Buffer.concat([word(8 + body.length), Buffer.from(type), body]);
}

const container = { kind: "cmaf", init: box("moov", box("trak", box("mdia", box("mdhd", 0, 0, 0, 1000)))).toString("base64") };

function fragment(mark: Mark, stamp: number, tags: Buffer[]): Buffer {
  const data = Buffer.from(JSON.stringify(mark));
  const moof = box("moof", box("traf", box("tfhd", 0, 1), box("tfdt", 0, stamp), box("trun", 0x200, 1, data.length)));
  return Buffer.concat([moof, box("mdat", data), ...tags]);
}

type Entries = Record<string, { codec: string; bitrate: number; language?: string; role?: string }>;

export class Theatre {
  now = 100_000;
  budget = 4000;
  /** In place of the usual one. */
  buffer: number | undefined;
  video: Entries = { video: { codec: "avc1", bitrate: 1e6 } };
  audio: Entries = { audio: { codec: "opus", bitrate: 64e3, language: "eng" } };
  main: { track: string; language?: string } | undefined;
  bridge: string[] = [];
  /** The source that the mesh has on the air, how late each is, and what each adds to its timestamps. */
  source = "a";
  lag: Record<string, number> = { a: 0, b: 0 };
  offset: Record<string, number> = { a: 0, b: 0 };
  /** For encoders that say that they share no clock: by how much each one's keyframes are later than its timestamps say. */
  keyframes: Record<string, number> | undefined;
  /** Both sources are one encoder's bytes. */
  twins = false;
  /** Tracks that the relay takes from another source than the rest. */
  strays: Record<string, string> = {};
  /** How much faster than the page's clock the camera's and the sound card's run. */
  drift = { camera: 0, card: 0 };
  /** In bits a second. */
  line = 100e6;
  /** Sources and relays that send nothing. */
  readonly silent = new Set<string>();
  /** The relay has no open group for a joiner, and sends the last whole one, which it dates only at its end. */
  cold = false;
  /** A stock source states no run on a group's first frame. */
  stock = false;
  visible = true;
  /** Milliseconds to decode a picture, for each Mbit/s. */
  decoding = 1;
  /** Sound leaves its encoder in bursts of this many milliseconds. */
  soundBurst = 0;
  /** How long after the rest of its moment each track is multiplexed, with true timestamps. */
  trail: Record<string, number> = {};
  /** Milliseconds from handing sound to the card until it is heard. */
  cardDelay = 20;
  /** Milliseconds until a new subscription has its first frame. */
  subscribing = 0;

  readonly shown: (Mark & { at: number })[] = [];
  /** `at` is when each block is heard. */
  readonly heard: (Mark & { at: number })[] = [];
  readonly states: string[] = [];
  readonly subscriptions = new Set<Subscription>();
  status: Status | undefined;
  /** Pictures, decoders and connections that have not been closed. */
  held = 0;

  #player: Player | undefined;
  readonly #work = new Set<() => void>();
  readonly #blocks: Mark[] = [];

  get player(): Player {
    return this.#player ?? assert.fail("it has not been opened");
  }

  /** The time that the camera is taking. */
  camera(now = this.now): number {
    return now * (1 + this.drift.camera);
  }

  open(early = false): this {
    const network = { several: true, connect: (avoid?: string) => this.#connect(avoid === "near" ? "far" : "near", early) };
    const status = (status: Status): void => {
      if (status.state !== this.status?.state) this.states.push(status.state);
      this.status = status;
    };
    const counts = { pictures: 0, bridged: 0, sound: 0 };
    this.#player = new Player("news", { early, buffer: this.buffer ?? (early ? 300 : 1000), budget: this.budget }, network, this.#devices(), counts, { status, group: () => undefined });
    return this;
  }

  async run(ms: number): Promise<void> {
    for (const end = this.now + ms; this.now < end; ) {
      this.now += step;
      this.#send();
      for (let turn = 0; turn < 6; turn++) await Promise.resolve();
      for (const work of this.#work) work();
      if (this.now % 20 === 0) this.player.tick();
      if (this.now % 16 === 0 && this.visible) this.player.refresh();
    }
  }

  /** Runs until so many milliseconds into a group. */
  runTo(phase: number): Promise<void> {
    return this.run(period - ((this.now - phase) % period));
  }

  /** The source on the air stops, and the mesh changes to the other after a while. */
  async failOver(after: number): Promise<void> {
    this.silent.add(this.source);
    await this.run(after);
    this.source = this.source === "a" ? "b" : "a";
  }

  signal(type: Signal["type"], detail = "so says the relay"): void {
    for (const { inbox } of this.subscriptions) inbox.push({ type, detail });
  }

  /** It may leave out a track that is still being sent. */
  publishCatalog(without?: string): void {
    const section = (entries: Entries) => ({ renditions: Object.fromEntries(Object.entries(entries).filter(([name]) => name !== without).map(([name, entry]) => [name, { ...entry, container }])) });
    const payload = Buffer.from(JSON.stringify({ video: section(this.video), audio: { ...section(this.audio), main: this.main } }));
    for (const { track, relay, inbox, options } of this.subscriptions) {
      if (track !== "catalog.json" || this.silent.has(this.source)) continue;
      options.onBridge?.(this.bridge);
      inbox.push({ type: "group", sequence: 1, frames: [{ payload } as unknown as Frame], source: this.source, relay, born: this.now });
    }
  }

  /** The time that a track has reached at the earlier source. */
  #edge(track: string): number {
    return this.camera() - (this.trail[track] ?? 0);
  }

  /** A relay dates a group by the earlier source, unless they share no clock. */
  #born({ sequence, source }: Subscription): number {
    return sequence * period + (this.keyframes ? (this.keyframes[source] ?? 0) + (this.lag[source] ?? 0) : 0);
  }

  /** What a publisher says on a group's first frame: its run, and whether it has a clock of its own, with checksums. */
  #tags({ source, track, sequence, index }: Mark): Buffer[] {
    if (index > 0 || this.stock) return [];
    const sum = (group: number): number => crc32(`${this.twins || source} ${track} ${group}`);
    const seam = box("skip", Buffer.from("hsem"), Buffer.of(track in this.video ? 3 : 1), 0, sum(sequence), sum(sequence - 1));
    return [box("skip", Buffer.from("hrun"), source.charCodeAt(0), 0, 0, 0, 0), ...(this.keyframes ? [seam] : [])];
  }

  #connect(relay: string, early: boolean): Mesh {
    this.held++;
    const watch: Mesh["watch"] = (_, track, options) => {
      const inbox = new Inbox(() => this.now, this.budget, () => undefined);
      const subscription = { track, relay, options, inbox, source: this.source, sequence: options.from ?? Math.floor(this.#edge(track) / period) - Number(!early || this.cold), frames: [], sent: 0, born: -Infinity, starts: this.now + this.subscribing };
      this.subscriptions.add(subscription);
      if (track === "catalog.json") this.publishCatalog();
      return {
        async *[Symbol.asyncIterator](): AsyncGenerator<Event> {
          for (let event; (event = await inbox.take()); ) yield event;
        },
        close: () => {
          inbox.close();
          this.subscriptions.delete(subscription);
        },
      };
    };
    return { watch, close: () => this.held-- };
  }

  /** The subscriptions that have something to send share the line evenly. */
  #send(): void {
    const busy = [...this.subscriptions].filter((subscription) => this.#next(subscription));
    for (const sub of busy) {
      const count = sub.track in this.video ? 50 : 100;
      const bits = ((this.video[sub.track] ?? this.audio[sub.track])?.bitrate ?? 0) * (period / 1000 / count);
      sub.sent += (this.line * step) / 1000 / busy.length;
      for (let mark; (mark = this.#next(sub)) && sub.sent >= bits; sub.sent -= bits) {
        const [stamp, age] = [mark.time - (this.keyframes?.[mark.source] ?? 0) + (this.offset[mark.source] ?? 0), this.#edge(sub.track) - this.#born(sub)];
        sub.frames.push({ payload: fragment(mark, stamp, this.#tags(mark)), timestamp: { value: stamp, scale: 1000 } } as unknown as Frame);
        sub.options.onEarly?.({ sequence: sub.sequence, frames: sub.frames, source: sub.source, age: this.cold && age > period ? Infinity : age, withdrawn: false });
        if (sub.frames.length < count) continue;
        sub.born = this.#born(sub);
        sub.inbox.push({ type: "group", sequence: sub.sequence++, frames: sub.frames, source: sub.source, relay: sub.relay, born: this.now - age });
        sub.frames = [];
      }
      if (!this.#next(sub)) sub.sent = 0;
    }
  }

  /** Returns a subscription's next frame if that has been made. It withdraws a copy that is stale, or whose source has changed. */
  #next(sub: Subscription): Mark | undefined {
    const { track, relay, options } = sub;
    const source = options.standbyOf === undefined ? (this.strays[track] ?? this.source) : (["a", "b"].find((name) => name !== options.standbyOf && !this.silent.has(name)) ?? this.source);
    if (this.now < sub.starts || !(track in this.video || track in this.audio) || [relay, source, track].some((name) => this.silent.has(name))) return undefined;
    const stale = this.#edge(track) - this.#born(sub) > this.budget;
    if (stale || source !== sub.source) {
      const changes = source !== sub.source && this.keyframes && !this.twins;
      if (sub.frames.length > 0) options.onEarly?.({ sequence: sub.sequence, frames: sub.frames, age: 0, withdrawn: true });
      Object.assign(sub, { source, frames: [], sequence: stale ? Math.floor(this.#edge(track) / period) - 1 : sub.sequence });
      // As a relay does, it passes over what may repeat the last whole group.
      while (changes && this.#born(sub) < sub.born + period + 500) sub.sequence++;
    }
    const [index, burst] = [sub.frames.length, (track in this.audio && this.soundBurst) || 1];
    const time = sub.sequence * period + (this.keyframes?.[source] ?? 0) + index * (track in this.video ? 40 : 20);
    const made = Math.ceil(time / burst) * burst + (this.lag[source] ?? 0) <= this.#edge(track);
    return made ? { source, track, sequence: sub.sequence, index, time } : undefined;
  }

  #devices(): Devices {
    const framesAMillisecond = (): number => 48 * (1 + this.drift.card);
    return {
      now: () => this.now,
      visible: () => this.visible,
      supports: (_, { codec }) => Promise.resolve(["avc1", "opus"].includes(codec)),
      video: (listener) => this.#decoder(listener, (at, mark) => {
        this.held++;
        return { at, paint: () => this.shown.push({ ...mark, at: this.now }), close: () => this.held-- };
      }),
      // A block's samples all hold its number, which survives resampling.
      audio: (listener) => this.#decoder(listener, (at, mark) => ({ at, sampleRate: 48_000, planes: [new Float32Array(960).fill(this.#blocks.push(mark))] })),
      speaker: {
        // As in a browser, the card's clock moves in steps.
        next: () => ({ frame: Math.floor((this.now * framesAMillisecond()) / 512) * 512 + 48 * this.cardDelay, delay: this.cardDelay }),
        play: (frame, [plane]) => this.heard.push({ ...(this.#blocks[Math.round(plane?.[480] ?? NaN) - 1] ?? assert.fail("noise")), at: frame / framesAMillisecond() }),
      },
    };
  }

  #decoder<T>({ output, ready }: DecoderListener<T>, decoded: (at: number, mark: Mark) => T): Decoder {
    const queue: { at: number; mark: Mark; done: number }[] = [];
    let last: Mark | undefined;
    const work = (): void => {
      for (let first; (first = queue[0]) && first.done <= this.now; ) {
        queue.shift();
        output(decoded(first.at, first.mark));
        ready();
      }
    };
    this.#work.add(work);
    this.held++;
    return {
      get busy() {
        return queue.length >= 4;
      },
      configure: () => undefined,
      flush: () => undefined,
      decode: ({ at, data }, key) => {
        const mark = JSON.parse(Buffer.from(data).toString()) as Mark;
        assert.equal(key, mark.index === 0);
        if (!key) assert.deepEqual({ ...mark, index: mark.index - 1, time: last?.time }, last, "a decoder is fed one copy at a time");
        last = mark;
        queue.push({ at, mark, done: (queue.at(-1)?.done ?? this.now) + (this.decoding * (this.video[mark.track]?.bitrate ?? 0)) / 1e6 });
      },
      close: () => this.#work.delete(work) && this.held--,
    };
  }
}
