import * as Moq from "@moq/net";
import { WebSocketStream } from "@moq/web-socket-stream";
import { wakefulClock } from "./clock.ts";
import { Pool } from "./pool.ts";
import { type Surroundings, type Watch, Watcher, type WatchOptions } from "./watch.ts";

export interface ViewerOptions {
  /**
   * Relays of one mesh, each with its token in `?jwt=`. An `https:` URL uses WebTransport where the browser
   * and the network allow it, and WebSocket otherwise. A `wss:` URL uses WebSocket.
   */
  relays: (string | URL)[];
  /** Try the relays in the order given. By default they are shuffled, which spreads viewers over them. */
  inOrder?: boolean;
  /** Passed to `Connection.connect` of @moq/net, to pin a certificate, for example. */
  connect?: Pick<Moq.Connection.ConnectProps, "webtransport" | "websocket">;
}

const tickEvery = 50;
/** WebTransport's head start. The 500 ms of @moq/net would use half a player's margin wherever UDP is blocked. */
const webSocketDelay = 150;

/** Watches tracks through whichever of a list of relays works. Tracks at one relay share a connection. */
export class Viewer {
  readonly #now = wakefulClock();
  readonly #pool: Pool;
  #watchers: Watcher[] = [];
  #timer: ReturnType<typeof setInterval> | undefined;
  #tickedAt = 0;
  #waking = false;

  constructor(options: ViewerOptions) {
    const relays = options.relays.map((relay) => new URL(relay));
    if (relays.length === 0) throw new TypeError("relays must name at least one relay");
    for (const { protocol, host } of relays) {
      if (!/^(http|ws)s?:$/.test(protocol)) throw new TypeError(`relay ${protocol}//${host} must be https, wss, http or ws`);
    }
    // Chromium 156's own can crash the tab when its connection breaks. @moq/net takes whichever is global.
    if ("WebSocketStream" in globalThis) Object.assign(globalThis, { WebSocketStream });
    const { webtransport, websocket } = options.connect ?? {};
    const dial = (url: URL, signal: AbortSignal): Promise<Moq.Connection.Established> => {
      const delay = url.protocol.startsWith("ws") ? 0 : webSocketDelay;
      return Moq.Connection.connect(url, { webtransport, websocket: { delay, ...websocket }, signal });
    };
    this.#pool = new Pool(options.inOrder ? relays : shuffled(relays), dial, this.#now);
  }

  /** Starts watching a track, from its newest whole group. */
  watch(channel: string, track: string, options: WatchOptions = {}): Watch {
    const pool = this.#pool;
    const world: Surroundings = {
      relays: pool.order,
      now: this.#now,
      open: (relay, request, listener) => pool.open(relay, request, listener),
      askClock: (relay) => pool.askClock(relay),
      spare: () => pool.spare,
    };
    const watcher = new Watcher(world, Moq.Path.from(channel), track, options);
    this.#watchers.push(watcher);
    this.#timer ??= setInterval(() => this.#tick(), tickEvery);
    return watcher;
  }

  /** Closes every watch and every connection. */
  close(): void {
    for (const watcher of this.#watchers) watcher.close();
    this.#pool.close();
  }

  #tick(): void {
    // A page that was frozen gets one tick to read its sockets before it judges a relay silent.
    const now = this.#now();
    this.#waking = !this.#waking && now - this.#tickedAt > 4 * tickEvery;
    this.#tickedAt = now;
    if (this.#waking) return;

    this.#watchers = this.#watchers.filter(({ closed }) => !closed);
    this.#pool.tick();
    for (const watcher of this.#watchers) watcher.tick();
    if (this.#watchers.length === 0 && this.#pool.empty) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }
}

function shuffled<T>(items: T[]): T[] {
  return items
    .map((item) => ({ item, key: Math.random() }))
    .sort((a, b) => a.key - b.key)
    .map(({ item }) => item);
}
