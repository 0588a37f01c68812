import type { Rendition } from "../media/catalog.ts";
import { type Context, Intake, type Mesh } from "./intake.ts";

/** The wait between tries to get the bridge away from the viewer's own relay doubles from the first to the second. */
const [firstWait, longestWait] = [4000, 120_000];

/** Where the channel's own groups come from. */
export interface Supplier {
  source: string;
  /** As HOST:PORT. */
  relay: string;
}

interface Span {
  mesh: Mesh;
  /** The source that it stands by for. */
  source: string;
  intakes: Intake[];
  /** The relay of its last group. */
  relay?: string;
}

/** Keeps small renditions of the standby coming, through another relay than the viewer's own. */
export class Bridge {
  readonly #context: Context;
  readonly #connect: (avoid: string) => Mesh;
  #span: Span | undefined;
  /** The span before, which is kept until the new one has brought two groups. Its first may be from a cache. */
  #old: Span | undefined;
  #wait = firstWait;
  #nextMove = -Infinity;

  /** `connect` opens connections of its own, and tries the relay to avoid last. */
  constructor(context: Context, connect: (avoid: string) => Mesh) {
    [this.#context, this.#connect] = [context, connect];
  }

  /** `elsewhere` says that another relay is known. */
  follow(renditions: Rendition[], { source, relay }: Supplier, elsewhere: boolean): void {
    if (renditions.length === 0) {
      this.close();
      return;
    }
    const [span, now] = [this.#span, this.#context.now()];
    const [shares, lapsed] = [span?.relay === relay && elsewhere, span?.intakes.some(({ closed }) => closed)];
    if (span?.relay !== undefined && !shares && !lapsed) this.#wait = firstWait;
    const moves = !span || ((shares || lapsed) && now >= this.#nextMove);
    const same = span?.source === source && renditions.length === span.intakes.length && renditions.every(({ name }, i) => name === span.intakes[i]?.rendition.name);
    if (same && !moves) {
      for (const [i, intake] of span.intakes.entries()) intake.rendition = renditions[i] ?? intake.rendition;
      return;
    }
    if (moves) [this.#nextMove, this.#wait] = [now + this.#wait, Math.min(2 * this.#wait, longestWait)];
    const next: Span = { mesh: moves ? this.#connect(relay) : span.mesh, source, intakes: [] };
    const group = (_: Intake, whole: Supplier): void => {
      if (next === this.#span && next.relay !== undefined) this.#retire(undefined);
      next.relay = whole.relay;
    };
    this.#span = next;
    // One that has brought nothing, as at a full relay, must not displace one that works.
    const kept = span?.relay === undefined ? this.#old : undefined;
    if (kept) this.#old = span;
    this.#retire(kept ?? span);
    // Only the sound differs, and a second watch of one track would need another connection.
    if (!moves && span.source === source) this.#retire(undefined);
    next.intakes = renditions.map((rendition) => new Intake(next.mesh, this.#context, rendition, { standbyOf: source }, { group }));
  }

  close(): void {
    const span = this.#span;
    this.#span = undefined;
    this.#retire(span);
    this.#retire(undefined);
  }

  /** Closes the old span, and keeps another in its place. */
  #retire(kept: Span | undefined): void {
    const old = this.#old;
    this.#old = kept;
    for (const intake of old?.intakes ?? []) intake.close();
    if (old?.mesh !== kept?.mesh && old?.mesh !== this.#span?.mesh) old?.mesh.close();
  }
}
