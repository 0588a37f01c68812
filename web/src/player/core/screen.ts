import type { Continuity } from "./encoders.ts";
import { instant } from "./reel.ts";

/** A decoded picture. Whoever holds it last closes it. */
export interface Picture {
  at: number;
  paint: () => void;
  close: () => void;
}

/** A picture is not shown if it is later than what is left of the budget, within these bounds, in milliseconds. */
const [barelyLate, tooLate] = [50, 500];
/** The bridge fills a hole only if the channel's own next picture is further off than this. */
const hole = 20;

/** Decides which picture is on the screen. Their times only rise, so none is shown twice. */
export class Screen {
  /** Each in the order of time. */
  readonly #own: Picture[] = [];
  readonly #bridge: Picture[] = [];
  readonly #spare: () => number;
  readonly #continuity: Continuity;
  #shown = -Infinity;

  /** `spare` gives the budget less the playhead's delay. */
  constructor(spare: () => number, continuity: Continuity) {
    [this.#spare, this.#continuity] = [spare, continuity];
  }

  #oldest(position: number): number {
    return Math.max(this.#shown + instant, position - Math.min(Math.max(this.#spare() || 0, barelyLate), tooLate));
  }

  /** The time up to which pictures are ready. */
  ready(bridge: boolean): number {
    return (bridge ? this.#bridge : this.#own).at(-1)?.at ?? -Infinity;
  }

  offer(picture: Picture, bridge: boolean, position: number): void {
    const queue = bridge ? this.#bridge : this.#own;
    if (picture.at < this.#oldest(position) || queue.some(({ at }) => Math.abs(at - picture.at) < instant)) {
      picture.close();
      return;
    }
    queue.push(picture);
    queue.sort((a, b) => a.at - b.at);
    // A hardware decoder has few pictures to lend, and would catch up no faster than the screen refreshes.
    dropOvertaken(queue, position);
  }

  /** Paints the picture that is due, if there is a new one, and returns whose it was. The very first is painted at once. */
  refresh(position: number): "own" | "bridge" | undefined {
    for (const queue of [this.#own, this.#bridge]) {
      dropOvertaken(queue, position);
      while (queue[0] && queue[0].at < this.#oldest(position)) queue.shift()?.close();
    }
    const [own = Infinity, bridge = Infinity] = [this.#own[0]?.at, this.#bridge[0]?.at];
    const bridged = own > position && bridge <= position && own > bridge + hole;
    const picture = bridged ? this.#bridge.shift() : own <= position || this.#shown === -Infinity ? this.#own.shift() : undefined;
    if (!picture) return undefined;
    this.#shown = picture.at;
    const isNew = this.#continuity.admits(picture);
    if (isNew) picture.paint();
    picture.close();
    if (!isNew) return undefined;
    return bridged ? "bridge" : "own";
  }

  close(): void {
    for (const picture of [...this.#own.splice(0), ...this.#bridge.splice(0)]) picture.close();
  }
}

function dropOvertaken(queue: Picture[], position: number): void {
  while (queue[1] && queue[1].at <= position) queue.shift()?.close();
}
