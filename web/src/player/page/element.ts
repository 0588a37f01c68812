import { wakefulClock } from "../../clock.ts";
import type { Group } from "../../event.ts";
import { after } from "../../timer.ts";
import type { Devices } from "../core/lane.ts";
import { chooseSound } from "../core/language.ts";
import type { Counts } from "../core/playback.ts";
import { Player, type Problem } from "../core/player.ts";
import type { Pace } from "../core/playhead.ts";
import type { Network } from "../core/programme.ts";
import { Controls, type View } from "./controls.ts";
import { audioDecoder, supports, videoDecoder } from "./decoders.ts";
import { WebSpeaker } from "./speaker.ts";

/** The `detail` of each of the element's events. */
export interface PlayerEvents {
  loading: null;
  playing: null;
  waiting: null;
  pause: null;
  ended: null;
  unavailable: { reason: string };
  error: Problem;
  sourcechange: { source: string; previous: string | undefined };
  renditionchange: { rendition: string; previous: string | undefined };
  trackschange: null;
  volumechange: null;
  group: Omit<Group, "type"> & { track: string };
}

/** The promises assume the first. The second hides a standby that lags by 100 ms; journal/player.md has the sums. */
const [wholeBuffer, earlyBuffer] = [1000, 300];
const defaultBudget = 4000;
const tickEvery = 20;

/** `<hitless-player>`, but for how it reaches the mesh. */
export abstract class PlayerElement extends HTMLElement {
  static observedAttributes = ["channel", "latency", "buffer", "budget", "paused", "muted", "language", "rendition"];

  readonly #controls = new Controls(this);
  readonly #speaker = new WebSpeaker();
  readonly #counts: Counts = { pictures: 0, bridged: 0, sound: 0 };
  #view: View = { state: "paused", detail: "", catalog: { video: [], audio: [] } };
  #blocked = false;
  #volume = 1;
  #running: { player: Player; over: AbortController } | undefined;
  #restarting = false;

  get channel(): string {
    return this.getAttribute("channel") ?? "";
  }
  set channel(path: string) {
    this.setAttribute("channel", path);
  }

  /** A pause closes its connections, and playing goes on from the live edge. */
  get paused(): boolean {
    return this.hasAttribute("paused");
  }
  set paused(paused: boolean) {
    this.toggleAttribute("paused", paused);
  }

  get muted(): boolean {
    return this.hasAttribute("muted");
  }
  set muted(muted: boolean) {
    this.toggleAttribute("muted", muted);
  }

  /** From 0 to 1. */
  get volume(): number {
    return this.#volume;
  }
  set volume(volume: number) {
    if (!(volume >= 0 && volume <= 1)) throw new RangeError(`volume must be from 0 to 1, not ${volume}`);
    this.#volume = volume;
    this.#draw();
    this.#emit("volumechange", null);
  }

  /** A language's code, or a sound track's name. */
  get language(): string {
    return this.getAttribute("language") ?? "";
  }
  set language(language: string) {
    this.setAttribute("language", language);
  }

  /** The picture track to stay on, or "" to follow the line. */
  get rendition(): string {
    return this.getAttribute("rendition") ?? "";
  }
  set rendition(track: string) {
    this.setAttribute("rendition", track);
  }

  get state(): View["state"] {
    return this.#view.state;
  }

  get error(): Problem | undefined {
    return this.#view.problem;
  }

  /** The source that is playing. */
  get source(): string | undefined {
    return this.#view.source;
  }

  /** The channel's tracks that this browser can play. */
  get tracks(): { kind: "video" | "audio"; name: string; playing: boolean; height?: number; bitrate?: number; language?: string; role?: string }[] {
    const { catalog, rendition, sound } = this.#view;
    return [...catalog.video, ...catalog.audio].map(({ kind, name, format, bitrate, language, role }) => (
      { kind, name, playing: name === rendition || name === sound, height: format.codedHeight, bitrate, language, role }
    ));
  }

  /** `delay` is the age of what is playing, in milliseconds since it entered the mesh. It errs towards older. */
  get stats(): Counts & { delay: number | undefined } {
    return { ...this.#counts, delay: this.#running?.player.delay };
  }

  play(): void {
    if (this.state === "error") this.restart();
    this.paused = false;
  }

  pause(): void {
    this.paused = true;
  }

  connectedCallback(): void {
    // A page may have set properties before this script had loaded.
    for (const [name, value] of Object.entries(this)) if (name in (Object.getPrototypeOf(this) as object) && Reflect.deleteProperty(this, name)) Reflect.set(this, name, value);
    // One that is only moved within its page plays on.
    if (!this.#running) this.restart();
  }

  disconnectedCallback(): void {
    queueMicrotask(() => {
      if (!this.isConnected) this.restart();
    });
  }

  attributeChangedCallback(name: string, before: string | null, value: string | null): void {
    if (value === before) return;
    if (name === "channel") {
      this.#view = { state: this.state, detail: "", catalog: { video: [], audio: [] } };
      this.#controls.canvas.width = 1;
    }
    if (name === "muted") this.#emit("volumechange", null);
    else if (name === "language" || name === "rendition") this.#running?.player.choose({ [name]: value ?? "" });
    else this.restart();
    this.#draw();
  }

  /** Returns undefined while the element has not been told where to connect. It throws if what it has been told is wrong. */
  protected abstract network(pace: Pace): Network;

  /** Starts afresh, once the page has made all its changes. */
  protected restart(): void {
    if (this.#restarting) return;
    this.#restarting = true;
    queueMicrotask(() => {
      this.#restarting = false;
      this.#running?.over.abort();
      this.#running?.player.close();
      this.#running = undefined;
      const problem = this.#start();
      this.#update({ ...this.#view, problem, state: problem ? "error" : this.#isRunning ? "loading" : "paused" });
      this.#draw();
    });
  }

  get #isRunning(): boolean {
    return this.#running !== undefined;
  }

  #start(): Problem | undefined {
    if (!this.isConnected || this.paused || !this.channel) return undefined;
    if (!("VideoDecoder" in globalThis)) {
      return { code: "unsupported", message: isSecureContext ? "This browser has no WebCodecs, which the player needs." : "The player needs a page from https: or from localhost." };
    }
    try {
      const pace = this.#pace();
      this.#run(new Player(this.channel, pace, this.network(pace), this.#devices(), this.#counts, {
        status: (status) => this.#update({ ...status, source: status.source ?? this.source, rendition: status.rendition ?? this.#view.rendition }),
        group: (track, group) => this.#emit("group", { ...group, track }),
      }));
      return undefined;
    } catch (error) {
      return { code: "invalid", message: `The player is set up wrongly: ${(error as Error).message}.` };
    }
  }

  #pace(): Pace {
    const latency = this.getAttribute("latency") ?? "";
    if (!["", "low"].includes(latency)) throw new RangeError(`latency must be "low" or left out, not "${latency}"`);
    // With 2 s groups, "low" is 0.4 s behind the camera instead of 3.9 s. It is off because a failover then shows parts of a group
    // from two sources, and freezes the picture unless there is a bridge, and because it costs a relay 1.5 times the CPU.
    // Turn it on where delay matters more, as for auctions or sport. See journal/player.md and journal/low-latency.md.
    const early = latency === "low";
    const [buffer, budget] = [Number(this.getAttribute("buffer") ?? (early ? earlyBuffer : wholeBuffer)), Number(this.getAttribute("budget") ?? defaultBudget)];
    if (!(buffer > 0 && buffer < budget)) throw new RangeError("buffer and budget must be milliseconds, and the budget the larger");
    return { early, buffer, budget };
  }

  #devices(): Devices {
    const video: Devices["video"] = (listener) => videoDecoder(this.#controls.canvas, listener);
    return { now: wakefulClock(), supports, video, audio: audioDecoder, speaker: this.#speaker, visible: () => !document.hidden };
  }

  #run(player: Player): void {
    const over = new AbortController();
    const { signal } = over;
    this.#running = { player, over };
    player.choose({ language: this.language, rendition: this.rendition });
    const repeat = (schedule: (next: () => void) => unknown, action: () => void): void => void schedule(() => {
      if (signal.aborted) return;
      repeat(schedule, action);
      action();
    });
    repeat((next) => after(tickEvery, next), () => player.tick());
    repeat(requestAnimationFrame, () => player.refresh());
    for (const type of ["click", "keydown"]) document.addEventListener(type, () => this.#speaker.unblock(), { signal, capture: true });
  }

  #update(view: View): void {
    const before = this.#view;
    this.#view = view;
    const { state, detail, problem, source, rendition, catalog } = view;
    const troubled = problem?.message !== before.problem?.message;
    if (state !== before.state || troubled || catalog !== before.catalog || view.chosen !== before.chosen || this.#blocked !== this.#speaker.blocked) this.#draw();
    if (catalog !== before.catalog && catalog.video.length + catalog.audio.length > 0) this.#emit("trackschange", null);
    if (source !== undefined && source !== before.source) this.#emit("sourcechange", { source, previous: before.source });
    if (rendition !== undefined && rendition !== before.rendition) this.#emit("renditionchange", { rendition, previous: before.rendition });
    if (problem && troubled) this.#emit("error", problem);
    if (state === before.state || state === "error") return;
    if (state === "unavailable") this.#emit(state, { reason: detail });
    else this.#emit(state === "paused" ? "pause" : state, null);
  }

  #draw(): void {
    const { audio } = this.#view.catalog;
    this.#speaker.setVolume(this.#running && audio.length > 0 && !this.muted ? this.#volume : 0);
    this.#blocked = this.#speaker.blocked;
    const chosen = this.#running ? this.#view.chosen : chooseSound(audio, this.language)?.name;
    this.#controls.draw(this.#view, chosen ?? "", this.#blocked);
  }

  #emit<Type extends keyof PlayerEvents>(type: Type, detail: PlayerEvents[Type]): void {
    this.dispatchEvent(new CustomEvent(type, { detail }));
  }
}
