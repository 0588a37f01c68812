import { repeats, type Stretch } from "../../stretch.ts";
import { type Kind, kinds } from "../media/format.ts";
import { Continuity, Encoders } from "./encoders.ts";
import { type Devices, Lane } from "./lane.ts";
import { type Arrival, type Pace, Playhead } from "./playhead.ts";
import { type Copy, instant } from "./reel.ts";
import { Screen } from "./screen.ts";
import { type Block, soundAhead, Soundtrack } from "./soundtrack.ts";
import { Timeline } from "./timeline.ts";

/** Pictures are decoded until this many milliseconds of them are ready. A decoder that reorders may be fed much further ahead. */
const [picturesAhead, reordering] = [200, 2000];
/** The playhead may run this far past the media before the player says that it waits. */
const noticeable = 150;

/** Counts since the player began. */
export interface Counts {
  /** Pictures shown, and those among them that were the bridge's. */
  pictures: number;
  bridged: number;
  /** Milliseconds of sound played. */
  sound: number;
}

/** Takes copies of groups to the screen and the speaker, on one clock. */
export class Playback {
  readonly timeline = new Timeline();
  readonly encoders = new Encoders();

  readonly #devices: Devices;
  readonly #pace: Pace;
  readonly #counts: Counts;
  readonly #playhead: Playhead;
  readonly #screen = new Screen(() => this.#pace.budget - this.delay, new Continuity(this.encoders));
  readonly #soundtrack: Soundtrack;
  readonly #own: Record<Kind, Lane>;
  readonly #bridge: Record<Kind, Lane>;
  readonly #reached = { video: -Infinity, audio: -Infinity };
  /** The channel's own copies that have reached those times. */
  readonly #newest: Partial<Record<Kind, Copy>> = {};
  #began = Infinity;

  constructor(devices: Devices, pace: Pace, counts: Counts) {
    [this.#devices, this.#pace, this.#counts] = [devices, pace, counts];
    [this.#playhead, this.#soundtrack] = [new Playhead(pace), new Soundtrack(devices.speaker, new Continuity(this.encoders))];
    [this.#own, this.#bridge] = [this.#lanes(false), this.#lanes(true)];
  }

  /** The age of what is playing, in milliseconds since its source made it. */
  get delay(): number {
    return this.#devices.now() - this.#position - ((this.#newest.video ?? this.#newest.audio)?.live ?? NaN);
  }

  get #position(): number {
    return this.#playhead.position(this.#devices.now());
  }

  get #cardDelay(): number {
    return this.#devices.speaker.next()?.delay ?? 0;
  }

  /** Takes a new copy. */
  add(kind: Kind, copy: Copy, bridge: boolean): void {
    const { reel } = (bridge ? this.#bridge : this.#own)[kind];
    reel.add(copy);
    // Another language is heard at once. Another picture waits for the end of the group, which it would have to decode again.
    if (kind === "audio" || copy.start > this.#position) reel.prefer(copy);
  }

  /** Says that a copy has grown. The bridge has no say in the clock. */
  grew(copy: Copy, arrival: Arrival, bridge: boolean): void {
    const [{ kind, last }, now] = [arrival, this.#devices.now()];
    if (!bridge && last >= this.#reached[kind]) {
      const [lead, { reel }] = [kind === "audio" ? this.#cardDelay : 0, this.#bridge[kind]];
      const change = changeBetween(this.#newest[kind], copy, reel.lasts(last + instant));
      [this.#reached[kind], this.#newest[kind], this.#began] = [last, copy, Math.min(this.#began, now)];
      this.#playhead.arrived(now, { ...arrival, change }, { lead, bridged: reel.at(this.#position + lead, 0) !== undefined });
    }
    this.#pump(kind, bridge);
  }

  /** The copy that is playing. */
  playing(kind: Kind): Copy | undefined {
    return this.#own[kind].reel.at(this.#position, noticeable);
  }

  /** Whether a whole group may show again what another rendition has been given to show. */
  repeats(stretch: Stretch | undefined): boolean {
    const last = this.#newest.video?.stretch;
    return repeats(stretch, last, this.encoders.unlocked(stretch, last));
  }

  bridges(kind: Kind): boolean {
    return this.#bridge[kind].reel.at(this.#position, noticeable) !== undefined;
  }

  failure(kind: Kind): string | undefined {
    return this.#own[kind].failure;
  }

  /** Returns a rendition of the picture that has proved too much for its decoder, once. */
  takeOverload(): string | undefined {
    const { tooSlowFor } = this.#own.video;
    this.#own.video.tooSlowFor = undefined;
    return tooSlowFor;
  }

  /** Says that nothing more will come, and returns whether all has been played. */
  finish(): boolean {
    this.#own.video.finish();
    return kinds.every((kind) => !this.playing(kind) && !this.#own[kind].reel.lasts(this.#position));
  }

  tick(): void {
    for (const kind of kinds) for (const bridge of [false, true]) this.#pump(kind, bridge);
    this.#sound();
  }

  #sound(): void {
    // A joiner's backlog of early frames moves the playhead on, and sound that has been handed over can't be taken back.
    const now = this.#devices.now();
    if (this.#pace.early && now - this.#began < this.#pace.budget && now - this.#playhead.jumped < noticeable) return;
    const before = this.#soundtrack.played;
    this.#soundtrack.advance(this.#position);
    this.#counts.sound += this.#soundtrack.played - before;
  }

  /** Is called for each refresh of the display. */
  refresh(): void {
    const shown = this.#screen.refresh(this.#position);
    if (shown) this.#counts.pictures++;
    if (shown === "bridge") this.#counts.bridged++;
  }

  close(): void {
    for (const kind of kinds) for (const lanes of [this.#own, this.#bridge]) lanes[kind].close();
    this.#screen.close();
  }

  #lanes(bridge: boolean): Record<Kind, Lane> {
    const { video, audio } = this.#devices;
    // A whole group has been judged as a whole, and is not cut.
    const traced = <T extends { at: number }>(kind: Kind, decoded: T): T => (this.#pace.early ? lanes[kind].trace(decoded) : decoded);
    const hear = (block: Block): void => {
      this.#soundtrack.offer(traced("audio", block), bridge);
      this.#sound();
    };
    const lanes = {
      video: new Lane((fail) => video({ fail, ready: () => this.#pump("video", bridge), output: (picture) => this.#screen.offer(traced("video", picture), bridge, this.#position) })),
      audio: new Lane((fail) => audio({ fail, ready: () => this.#pump("audio", bridge), output: hear })),
    };
    return lanes;
  }

  #pump(kind: Kind, bridge: boolean): void {
    const [lane, position] = [(bridge ? this.#bridge : this.#own)[kind], this.#position];
    if (kind === "audio") lane.pump(position, position + this.#cardDelay + 1.5 * soundAhead, () => true);
    else lane.pump(position, position + reordering, () => this.#devices.visible() && this.#screen.ready(bridge) < position + picturesAhead);
  }
}

/** A bridge that is ahead of the new copy shows that it could have come sooner, as when a source fails between two groups. */
function changeBetween(last: Copy | undefined, next: Copy, bridgeAhead: boolean): Arrival["change"] {
  if (!last?.stretch || !next.stretch || last.stretch.run === next.stretch.run) return undefined;
  return last.state === "withdrawn" || next.sequence <= last.sequence || bridgeAhead ? "forced" : "planned";
}
