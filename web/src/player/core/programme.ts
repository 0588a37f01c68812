import type { Group, Signal } from "../../event.ts";
import { mayBeOneLanguage } from "../../label.ts";
import type { Catalog, Rendition } from "../media/catalog.ts";
import type { Kind } from "../media/format.ts";
import { Bridge, type Supplier } from "./bridge.ts";
import { type Context, Intake, type Mesh } from "./intake.ts";
import { Ladder } from "./ladder.ts";
import { SoundChoice } from "./language.ts";
import type { Copy } from "./reel.ts";

/** What there is to choose from, and what the viewer has chosen. */
export interface Menu {
  /** Only what this browser can play. */
  catalog: Catalog;
  /** The tracks that the line-up marks as the bridge. */
  bridge: string[];
  language?: string;
  rendition?: string;
}

/** How a player reaches the mesh. */
export interface Network {
  /** Opens connections of its own, and tries the relay to avoid last. */
  connect: (avoid?: string) => Mesh;
  /** More than one relay is known. */
  several: boolean;
}

interface Listener {
  group: (track: string, group: Group) => void;
  /** A signal that ends its watch. */
  over: (signal: Signal) => void;
}

/** A watch says `unavailable` after 8 s, but a change of rendition starts that count again. The promise is 10 s. */
const unavailableAfter = 9500;
/** A page that has not run for `frozen` has heard nothing through no fault of the channel's, and gets `recovery` to find it again. */
const [frozen, recovery] = [2000, 4000];

/** Watches the tracks that the menu and the ladder call for. */
export class Programme {
  /** The kind whose track speaks for the channel. */
  lead: Kind = "video";
  /** Why that track has no groups. */
  signal: Signal | undefined;

  readonly #mesh: Mesh;
  readonly #network: Network;
  readonly #context: Context;
  readonly #listener: Listener;
  readonly #ladder: Ladder;
  readonly #bridge: Bridge;
  readonly #intakes: Partial<Record<Kind | "trial", Intake>> = {};
  /** Watches of tracks that have left the catalog, which may have overtaken their last groups, and until when they are kept. */
  readonly #leaving = new Map<Kind | "trial", { intake: Intake; until: number }>();
  readonly #choice = new SoundChoice();
  #menu: Menu = { catalog: { video: [], audio: [] }, bridge: [] };
  #sound: Rendition | undefined;
  #supplier: Supplier | undefined;
  /** When the lead last had a whole group, or when the wait for one began. */
  #heard: number | undefined;
  #ticked = Infinity;
  /** The first copy of the lead's newest group. */
  #newest: Copy | undefined;

  constructor(mesh: Mesh, network: Network, context: Context, listener: Listener) {
    [this.#mesh, this.#network, this.#context, this.#listener] = [mesh, network, context, listener];
    [this.#ladder, this.#bridge] = [new Ladder(context.pace), new Bridge(context, network.connect)];
  }

  /** `supplier` is the catalog's, which stands for the channel's until a group of media has come. */
  choose(menu: Menu, supplier?: Supplier): void {
    const { video, audio } = menu.catalog;
    const pinned = video.filter(({ name }) => name === menu.rendition);
    [this.#menu, this.#sound, this.lead] = [menu, this.#choice.from(audio, menu.language), video.length > 0 ? "video" : "audio"];
    this.#supplier ??= supplier;
    this.#ladder.offer(this.#context.now(), pinned.length > 0 ? pinned : video);
    this.tick();
  }

  /** The sound track that is chosen. */
  get sound(): string | undefined {
    return this.#sound?.name;
  }

  /** Why a kind's groups can't be read. */
  failure(kind: Kind): string | undefined {
    return this.#intakes[kind]?.failure;
  }

  tick(): void {
    if (this.signal?.type === "ended") return;
    const [{ catalog, bridge }, ladder] = [this.#menu, this.#ladder];
    const now = this.#context.now();
    if (this.#intakes[this.lead]) this.#heard ??= now;
    if (this.#heard !== undefined && now - this.#ticked > frozen) this.#heard = Math.max(this.#heard, now + recovery - unavailableAfter);
    this.#ticked = now;
    if (now - (this.#heard ?? now) > unavailableAfter) this.signal ??= { type: "unavailable", detail: "no group has come within its budget" };
    const overload = this.#context.playback.takeOverload();
    if (overload !== undefined) ladder.overload(now, overload);
    ladder.tick(now);
    const picture = (name: string | undefined): Rendition | undefined => catalog.video.find((rendition) => rendition.name === name);
    this.#follow("trial", picture(ladder.trial));
    this.#follow("video", picture(ladder.playing));
    this.#follow("audio", this.#sound);
    if (!this.#context.pace.early || !this.#supplier) return;
    // No sound at all is better than a moment of another language.
    const alike = catalog.audio.filter(({ language, role }) => language === this.#sound?.language && role === this.#sound?.role);
    const sounds = this.#sound?.language ? alike : alike.filter(({ name }) => name === this.#sound?.name);
    this.#bridge.follow([catalog.video, sounds].flatMap((all) => all.find(({ name }) => bridge.includes(name)) ?? []), this.#supplier, this.#network.several);
  }

  close(): void {
    for (const intake of Object.values<Intake | undefined>(this.#intakes)) intake?.close();
    for (const role of this.#leaving.keys()) this.#letGo(role);
    this.#bridge.close();
  }

  #follow(role: Kind | "trial", rendition: Rendition | undefined): void {
    const [old, now] = [this.#intakes[role], this.#context.now()];
    if (rendition || now >= (this.#leaving.get(role)?.until ?? Infinity)) this.#letGo(role);
    // A watch keeps to its language, whatever becomes of its name.
    const sameSound = mayBeOneLanguage(old?.rendition.language, rendition?.language) && old?.rendition.role === rendition?.role;
    if (old?.rendition.name === rendition?.name && sameSound) {
      if (old && rendition) old.rendition = rendition;
      return;
    }
    const left = old && !rendition && role !== "trial" && !this.#menu.catalog[role].some(({ name }) => name === old.rendition.name);
    if (left) this.#leaving.set(role, { intake: old, until: now + this.#context.pace.budget });
    else old?.close();
    // On a narrow line there is no time for a group that has been played.
    const from = role === "video" && !this.#context.pace.early && !this.signal ? old?.next : undefined;
    const intake = rendition && new Intake(this.#mesh, this.#context, rendition, { from }, {
      frame: ({ rendition: { name } }, at, origin) => (role === "audio" ? this.#ladder.sound(this.#context.now(), at) : this.#ladder.frame(this.#context.now(), name, at, origin)),
      begun: (...args) => this.#begun(...args),
      group: (...args) => this.#group(...args),
      signal: (...args) => this.#signal(...args),
    });
    if (intake) intake.onTrial = role === "trial";
    this.#intakes[role] = intake;
  }

  #letGo(role: Kind | "trial"): void {
    this.#leaving.get(role)?.intake.close();
    this.#leaving.delete(role);
  }

  /** After a failback the bridge is from the source on the air, and covers nothing until it has changed. */
  #begun({ rendition }: Intake, copy: Copy): void {
    if (rendition.kind !== this.lead || (copy !== this.#newest && copy.sequence === this.#newest?.sequence)) return;
    this.#newest = copy;
    if (this.#supplier && copy.source !== undefined) this.#supplier = { ...this.#supplier, source: copy.source };
  }

  #group(intake: Intake, group: Group, length: number): void {
    const { kind, name } = intake.rendition;
    this.#ladder.group(this.#context.now(), name, length, group.age);
    if (intake.onTrial && this.#ladder.playing === name) {
      this.#intakes.video?.close();
      [this.#intakes.video, this.#intakes.trial, intake.onTrial] = [intake, undefined, false];
    }
    if (intake.onTrial) return;
    const later = this.#newest?.sequence === group.sequence + 1 ? this.#newest.source : undefined;
    if (kind === this.lead) [this.signal, this.#heard, this.#supplier] = [undefined, this.#context.now(), { source: later ?? group.source, relay: group.relay }];
    // The page may do anything in its listener, so that waits until the group has been taken in.
    queueMicrotask(() => this.#listener.group(name, group));
  }

  #signal(intake: Intake, signal: Signal): void {
    if (intake !== this.#intakes[intake.rendition.kind]) return;
    if (signal.type !== "unavailable" && signal.type !== "ended") this.#listener.over(signal);
    else if (intake.rendition.kind === this.lead) this.signal = signal;
  }
}
