import * as Moq from "@moq/net";
import { WebSocketStream } from "@moq/web-socket-stream";
import { wakefulClock } from "./clock.ts";
import type { Feed, Listener, Request } from "./feed.ts";
import { Session } from "./session.ts";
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
  readonly #options: ViewerOptions;
  readonly #world: Surroundings;
  #sessions: { relay: URL; session: Session }[] = [];
  #watchers: Watcher[] = [];
  #timer: ReturnType<typeof setInterval> | undefined;
  #working: URL | undefined;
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
    this.#options = options;
    this.#world = {
      relays: options.inOrder ? relays : shuffled(relays),
      now: wakefulClock(),
      open: (relay, request, listener) => this.#open(relay, request, listener),
      doubtClock: (relay) => this.#sessions.forEach((entry) => entry.relay === relay && entry.session.askClock()),
    };
  }

  /** Starts watching a track, from its newest whole group. */
  watch(channel: string, track: string, options: WatchOptions = {}): Watch {
    // A new track starts where the last group came from, not at a relay that has since died.
    const relays = this.#world.relays.toSorted((a, b) => Number(b === this.#working) - Number(a === this.#working));
    const watcher = new Watcher({ ...this.#world, relays }, Moq.Path.from(channel), track, options);
    this.#watchers.push(watcher);
    this.#timer ??= setInterval(() => this.#tick(), tickEvery);
    return watcher;
  }

  /** Closes every watch and every connection. */
  close(): void {
    for (const watcher of this.#watchers) watcher.close();
    for (const { session } of this.#sessions) session.close();
  }

  #tick(): void {
    // A page that was frozen gets one tick to read its sockets before it judges a relay silent.
    const now = this.#world.now();
    this.#waking = !this.#waking && now - this.#tickedAt > 4 * tickEvery;
    this.#tickedAt = now;
    if (this.#waking) return;

    this.#sessions = this.#sessions.filter(({ session }) => !session.closed);
    this.#watchers = this.#watchers.filter(({ closed }) => !closed);
    for (const { session } of this.#sessions) session.tick();
    for (const watcher of this.#watchers) watcher.tick();
    if (this.#watchers.length + this.#sessions.length === 0) {
      clearInterval(this.#timer);
      this.#timer = undefined;
    }
  }

  #open(relay: URL, request: Request, listener: Listener): Feed {
    let session = this.#sessions.find(
      (entry) => entry.relay === relay && !entry.session.closed && !entry.session.has(request.channel, request.track),
    )?.session;
    if (!session) {
      const { webtransport, websocket } = this.#options.connect ?? {};
      const delay = relay.protocol.startsWith("ws") ? 0 : webSocketDelay;
      const props = { webtransport, websocket: { delay, ...websocket } };
      session = new Session((signal) => Moq.Connection.connect(relay, { ...props, signal }), this.#world.now);
      this.#sessions.push({ relay, session });
    }
    return session.open(request, {
      ...listener,
      group: (group) => {
        this.#working = relay;
        listener.group(group);
      },
    });
  }
}

function shuffled<T>(items: T[]): T[] {
  return items
    .map((item) => ({ item, key: Math.random() }))
    .sort((a, b) => a.key - b.key)
    .map(({ item }) => item);
}
