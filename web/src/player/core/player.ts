import { accessRefused, type Group, type Signal } from "../../event.ts";
import type { Watch } from "../../watch.ts";
import { type Catalog, parseCatalog, type Rendition } from "../media/catalog.ts";
import { containers } from "../media/container.ts";
import { type Kind, kinds } from "../media/format.ts";
import type { Mesh } from "./intake.ts";
import type { Devices } from "./lane.ts";
import { chooseSound, mainSound, markOtherLanguages } from "./language.ts";
import { type Counts, Playback } from "./playback.ts";
import type { Pace } from "./playhead.ts";
import { type Menu, type Network, Programme } from "./programme.ts";

export type State = "loading" | "playing" | "waiting" | "unavailable" | "ended" | "error";

/** Something that waiting does not mend. The sound may play on without the picture, or the picture without the sound. */
export interface Problem {
  code: "unsupported" | "unreadable" | "unauthorized" | "too-long" | "invalid";
  /** For people. */
  message: string;
}

/** All that a player says of itself. */
export interface Status {
  state: State;
  /** Why it is `unavailable`. */
  detail: string;
  problem?: Problem;
  /** What is playing. */
  source?: string;
  rendition?: string;
  sound?: string;
  /** The sound track that is chosen, if the catalog has one. */
  chosen?: string;
  /** What could be played. */
  catalog: Catalog;
}

export interface PlayerListener {
  /** Is called at every tick. */
  status: (status: Status) => void;
  group: (track: string, group: Group) => void;
}

/** A channel that has ended is asked for again after this many milliseconds, and up to as much again, so a crowd doesn't ask at once. */
const askAgain = 4000;

const nouns = { video: "picture", audio: "sound" };

/** One spell of watching, until the channel ends or is renumbered. */
interface Run {
  catalog: Watch;
  playback: Playback;
  programme: Programme;
  /** Why there is no catalog. */
  signal?: Signal;
  /** What is wrong with the catalog. */
  problem?: Problem;
  listed?: boolean;
  /** The channel's main sound, which this browser may be unable to play. It is remembered while a standby lacks it. */
  main?: { sound: Rendition; playable: boolean };
}

/** Plays a channel until it is closed. It has no timers: its owner calls `tick` and `refresh`. */
export class Player {
  readonly #channel: string;
  readonly #pace: Pace;
  readonly #network: Network;
  readonly #devices: Devices;
  readonly #counts: Counts;
  readonly #listener: PlayerListener;
  readonly #mesh: Mesh;
  readonly #menu: Menu = { catalog: { video: [], audio: [] }, bridge: [] };
  readonly #status: Status = { state: "loading", detail: "", catalog: this.#menu.catalog };
  #run: Run | undefined;
  #nextRun = Infinity;

  constructor(channel: string, pace: Pace, network: Network, devices: Devices, counts: Counts, listener: PlayerListener) {
    [this.#channel, this.#pace, this.#network, this.#devices, this.#counts, this.#listener] = [channel, pace, network, devices, counts, listener];
    this.#mesh = network.connect();
    this.#start();
  }

  /** The age of what is playing, in milliseconds. */
  get delay(): number | undefined {
    return this.#status.state === "playing" ? this.#run?.playback.delay : undefined;
  }

  choose(choice: Pick<Menu, "language" | "rendition">): void {
    Object.assign(this.#menu, choice);
    if (this.#run?.listed) this.#run.programme.choose(this.#menu);
  }

  /** Is called every few tens of milliseconds. */
  tick(): void {
    if (this.#devices.now() >= this.#nextRun) this.#start();
    if (this.#run) {
      this.#run.programme.tick();
      this.#run.playback.tick();
      this.#judge(this.#run);
    }
    this.#listener.status({ ...this.#status });
  }

  /** Is called for each refresh of the display. */
  refresh(): void {
    this.#run?.playback.refresh();
  }

  close(): void {
    this.#stop(Infinity);
    this.#mesh.close();
  }

  #start(): void {
    const playback = new Playback(this.#devices, this.#pace, this.#counts);
    const context = { channel: this.#channel, pace: this.#pace, playback, now: this.#devices.now, runs: new Map<string, number>() };
    const catalog = this.#mesh.watch(this.#channel, "catalog.json", { budget: this.#pace.budget, onBridge: (tracks) => (this.#menu.bridge = tracks) });
    const programme = new Programme(this.#mesh, this.#network, context, { group: this.#listener.group, over: (signal) => this.#over(signal) });
    [this.#run, this.#nextRun] = [{ catalog, playback, programme }, Infinity];
    void this.#followCatalog(this.#run);
  }

  #stop(pause: number): void {
    for (const part of [this.#run?.catalog, this.#run?.programme, this.#run?.playback]) part?.close();
    [this.#run, this.#nextRun] = [undefined, this.#devices.now() + pause * (1 + Math.random())];
  }

  async #followCatalog(run: Run): Promise<void> {
    for await (const event of run.catalog) {
      const playable = event.type === "group" ? await this.#read(run, event) : undefined;
      if (run !== this.#run) return;
      run.signal = event.type === "group" ? undefined : event;
      if (event.type === "group" && playable) {
        [this.#menu.catalog, this.#status.catalog, run.listed] = [playable, playable, kinds.some((kind) => playable[kind].length > 0)];
        run.programme.choose(this.#menu, { source: event.source, relay: event.relay });
      } else if (event.type === "unauthorized") {
        this.#over(event);
      }
    }
  }

  /** Returns what this browser can play of a catalog. */
  async #read(run: Run, { frames }: Group): Promise<Catalog | undefined> {
    try {
      const listed = parseCatalog(frames[0]?.payload);
      const playable = { video: await this.#playable(listed.video), audio: await this.#playable(listed.audio) };
      const lacking = kinds.find((kind) => listed[kind].length > 0 && playable[kind].length === 0);
      const name = ({ container, format }: Rendition): string => (containers.includes(container.kind) ? format.codec : `the ${container.kind} container`);
      run.problem = lacking && cannotPlay(lacking, [...new Set(listed[lacking].map(name))].join(", "));
      if (kinds.every((kind) => listed[kind].length === 0)) run.problem = { code: "unreadable", message: "The channel lists no picture or sound." };
      const sound = mainSound(listed, run.main?.sound);
      const has = ({ audio }: Catalog): boolean => audio.some(({ name }) => name === sound?.name);
      if (sound) run.main = { sound, playable: has(listed) ? has(playable) : (run.main?.playable ?? true) };
      return { ...playable, audio: markOtherLanguages(playable.audio, sound, !has(listed)) };
    } catch (error) {
      run.problem = { code: "unreadable", message: `The channel's catalog can't be read: ${(error as Error).message}.` };
      return undefined;
    }
  }

  async #playable(renditions: Rendition[]): Promise<Rendition[]> {
    const supported = await Promise.all(renditions.map(({ kind, format }) => this.#devices.supports(kind, format)));
    return renditions.filter(({ container }, i) => supported[i] && containers.includes(container.kind));
  }

  #over({ type, detail }: Signal): void {
    this.#stop(type === "renumbered" ? 0 : type === "too-long" ? askAgain : Infinity);
    if (type === "renumbered") return;
    const problem: Problem = type === "too-long"
      ? { code: type, message: `The channel needs a larger budget: ${detail}.` }
      : { code: "unauthorized", message: `The token does not allow this channel: ${detail}.` };
    Object.assign(this.#status, { state: "error", problem });
  }

  #judge(run: Run): void {
    const [{ playback, programme }, status] = [run, this.#status];
    const [copy, signal] = [playback.playing(programme.lead), run.listed ? programme.signal : run.signal];
    [status.source, status.chosen] = [copy?.source ?? status.source, run.listed ? programme.sound : status.chosen];
    [status.rendition, status.sound] = [playback.playing("video")?.rendition ?? status.rendition, playback.playing("audio")?.rendition ?? status.sound];
    if (signal?.type === "ended" && playback.finish()) {
      status.state = "ended";
      this.#stop(askAgain);
    } else if (copy || playback.bridges(programme.lead)) {
      status.state = "playing";
    } else if (run.problem && !run.listed) {
      status.state = "error";
    } else if (signal?.type === "unavailable" && status.state !== "ended") {
      [status.state, status.detail] = ["unavailable", signal.detail];
    } else if (status.state === "playing") {
      status.state = "waiting";
    }
    // The reason for an error stands until the channel plays.
    status.problem = tokenProblem(status) ?? run.problem ?? mediaProblem(run) ?? this.#languageProblem(run) ?? (status.state === "error" ? status.problem : undefined);
  }

  #languageProblem({ main }: Run): Problem | undefined {
    const { catalog: { audio }, language } = this.#menu;
    if (!main || main.playable || audio.length === 0 || chooseSound(audio, language)) return undefined;
    return { code: "unsupported", message: `This browser can't play the channel's main sound (${main.sound.format.codec}). Choose another language.` };
  }
}

function cannotPlay(kind: Kind, what: string): Problem {
  return { code: "unsupported", message: `This browser can't play the channel's ${nouns[kind]} (${what}).` };
}

function mediaProblem({ playback, programme }: Run): Problem | undefined {
  for (const kind of kinds) {
    const [reading, decoding] = [programme.failure(kind), playback.failure(kind)];
    if (reading !== undefined) return { code: "unreadable", message: `The channel's ${nouns[kind]} can't be read: ${reading}.` };
    if (decoding !== undefined) return cannotPlay(kind, decoding);
  }
  return undefined;
}

/** The player keeps trying, since a relay may yet get the token's key. */
function tokenProblem({ state, detail }: Status): Problem | undefined {
  const reason = state === "unavailable" ? detail.split(accessRefused)[1] : undefined;
  return reason === undefined ? undefined : { code: "unauthorized", message: `The channel needs a valid token: ${reason}.` };
}
