import type { Early, Frame, Group, Signal } from "../../event.ts";
import { millis, runOf, type Stretch, stretchOf } from "../../stretch.ts";
import type { Watch, WatchOptions } from "../../watch.ts";
import type { Rendition } from "../media/catalog.ts";
import { type Reader, readerOf } from "../media/container.ts";
import type { Sample } from "../media/format.ts";
import type { Playback } from "./playback.ts";
import type { Pace } from "./playhead.ts";
import { Copy } from "./reel.ts";

/** Where groups come from: the library's `Viewer`. */
export interface Mesh {
  watch: (channel: string, track: string, options: WatchOptions) => Watch;
  close: () => void;
}

/** What the intakes of one playback share. */
export interface Context {
  channel: string;
  pace: Pace;
  playback: Playback;
  now: () => number;
  /** The run that each source's last whole group stated. An older relay names a group's source only at its end, but the run tells at its start. */
  runs: Map<string, number>;
}

export interface IntakeListener {
  /** With the frame's own timestamp, and its publisher's run or else its source's name, if either is known. */
  frame?: (intake: Intake, at: number, origin: number | string | undefined) => void;
  /** A copy has begun, or its source has been named. */
  begun?: (intake: Intake, copy: Copy) => void;
  /** With the group's length. It is called before the group is played. */
  group: (intake: Intake, group: Group, length: number) => void;
  signal?: (intake: Intake, signal: Signal) => void;
}

/** A source with no fixed name has a new one at each start. */
const mostSources = 64;

interface Reading {
  copy: Copy;
  reader: Reader;
  /** How many frames have been read. */
  read: number;
  shift: number;
  run: number | undefined;
}

/** Watches one rendition, and gives its groups to the playback. */
export class Intake {
  /** The catalog's latest entry for the track. */
  rendition: Rendition;
  /** While it is on trial, its groups are timed but not played. */
  onTrial = false;
  /** Why the last group could not be read. */
  failure: string | undefined;
  /** The group from which another rendition would carry on, if they are numbered alike. */
  next: number | undefined;
  closed = false;

  readonly #context: Context;
  readonly #listener: IntakeListener;
  readonly #watch: Watch;
  readonly #bridge: boolean;
  /** The open copies, by their frames. */
  readonly #readings = new Map<readonly Frame[], Reading>();
  readonly #unreadable = new WeakSet<readonly Frame[]>();
  #joining: boolean;
  #played = false;

  constructor(mesh: Mesh, context: Context, rendition: Rendition, options: Pick<WatchOptions, "from" | "standbyOf">, listener: IntakeListener) {
    [this.#context, this.rendition, this.#listener] = [context, rendition, listener];
    [this.#bridge, this.#joining] = [options.standbyOf !== undefined, options.from === undefined && !context.pace.early];
    // The playhead keeps the usual age itself, so that the ladder sees when groups really come.
    this.#watch = mesh.watch(context.channel, rendition.name, { ...options, age: 0, budget: context.pace.budget, onEarly: (early) => this.#early(early) });
    void this.#run();
  }

  close(): void {
    this.closed = true;
    this.#watch.close();
    for (const frames of this.#readings.keys()) this.#end(frames, "withdrawn");
  }

  async #run(): Promise<void> {
    for await (const event of this.#watch) {
      if (this.closed) return;
      if (event.type === "group") this.#whole(event);
      else this.#listener.signal?.(this, event);
    }
    this.close();
  }

  #whole(group: Group): void {
    const times = group.frames.map(millis);
    const length = (Math.max(...times) - Math.min(...times)) * (times.length / (times.length - 1));
    this.#listener.group(this, group, length || group.age);
    const age = group.age - (group.doubt ?? 0); // or the playhead would jump as that came and went
    if (this.closed || this.onTrial || this.#repeats(group, age)) return;
    const reading = this.#read({ ...group, age });
    this.#played = true;
    if (reading) reading.copy.source = group.source;
    if (reading?.run !== undefined) this.#learn(group.source, reading.run);
    [this.#joining, this.next] = [false, reading?.reader.ours ? group.sequence + 1 : undefined];
    for (const [frames, { copy }] of this.#readings) if (copy.sequence <= group.sequence) this.#end(frames, frames === group.frames ? "whole" : "withdrawn");
  }

  /** A new watch has nothing to compare its first groups with, and they may be from another source than the last rendition's. */
  #repeats({ sequence, frames }: Group, age: number): boolean {
    const { playback, pace, now } = this.#context;
    if (this.#played || pace.early || this.rendition.kind !== "video") return false;
    const stretch = stretchOf({ frames, born: now() - age });
    if (stretch) playback.encoders.note(sequence, stretch);
    return playback.repeats(stretch);
  }

  #early(early: Early): void {
    const [{ pace }, frame] = [this.#context, early.frames.at(-1)];
    if (early.withdrawn) this.#end(early.frames, "withdrawn");
    else if (frame) this.#listener.frame?.(this, millis(frame), runOf(early.frames[0] ?? frame) ?? early.source);
    if (!pace.early || early.withdrawn || this.closed || this.onTrial || early.age > pace.budget) return;
    const reading = this.#read(early);
    if (!reading || reading.run !== undefined || early.source === undefined || early.source === reading.copy.source) return;
    reading.copy.source = early.source;
    this.#listener.begun?.(this, reading.copy);
  }

  #end(frames: readonly Frame[], state: Copy["state"]): void {
    const reading = this.#readings.get(frames);
    if (reading) reading.copy.state = state;
    this.#readings.delete(frames);
  }

  /** Reads the frames that a copy has gained. */
  #read({ sequence, frames, age }: Early | Group): Reading | undefined {
    if (!frames[0] || this.#unreadable.has(frames)) return undefined;
    try {
      const born = this.#context.now() - age;
      const reading = this.#readings.get(frames) ?? this.#begin(sequence, frames[0], stretchOf({ frames, born }));
      this.#readings.set(frames, reading);
      const gained = frames.slice(reading.read).map((frame) => reading.reader.read(frame));
      reading.read = frames.length;
      // Early frames that are read together were still made one by one.
      for (const samples of this.#context.pace.early ? gained : [gained.flat()]) this.#grow(reading, samples, born);
      this.failure = undefined;
      return reading;
    } catch (error) {
      this.failure = (error as Error).message;
      this.#unreadable.add(frames);
      this.#end(frames, "withdrawn");
      return undefined;
    }
  }

  #begin(sequence: number, first: Frame, stretch: Stretch | undefined): Reading {
    const [reader, run] = [readerOf(this.rendition, first), stretch?.run];
    const copy = new Copy(sequence, this.rendition.name, reader.format);
    copy.stretch = stretch;
    if (stretch) this.#context.playback.encoders.note(sequence, stretch);
    copy.source = [...this.#context.runs].find(([, known]) => known === run)?.[0];
    this.#listener.begun?.(this, copy);
    return { reader, copy, run, read: 0, shift: 0 };
  }

  #learn(source: string, run: number): void {
    const { runs } = this.#context;
    if (runs.size >= mostSources && !runs.has(source)) runs.clear();
    runs.set(source, run);
  }

  #grow(reading: Reading, samples: Sample[], born: number): void {
    const [{ playback, pace }, { kind }, { copy }] = [this.#context, this.rendition, reading];
    if (!samples[0]) return;
    const isNew = copy.samples.length === 0;
    if (isNew) reading.shift = playback.timeline.shift(kind, reading.run, samples[0].at, born);
    const began = isNew ? samples[0].at : copy.start - reading.shift;
    if (samples.some(({ at }) => Math.abs(at - began) > pace.budget)) throw new Error("its timestamps leap within a group");
    let first = Infinity;
    for (const { at, data } of samples) {
      copy.add({ at: at + reading.shift, data });
      first = Math.min(first, at + reading.shift);
    }
    copy.live = born - copy.start;
    if (isNew) playback.add(kind, copy, this.#bridge);
    playback.grew(copy, { kind, first, last: copy.reach, live: copy.live, joining: this.#joining }, this.#bridge);
  }
}
