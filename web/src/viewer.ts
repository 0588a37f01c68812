import * as Moq from "@moq/net";
import { WebSocketStream } from "@moq/web-socket-stream";
import { wakefulClock } from "./clock.ts";
import { dial, type DialOptions } from "./dial.ts";
import { Driver, type Settings } from "./driver.ts";
import { checkMilliseconds, type Watch, type WatchOptions } from "./watch.ts";

export interface ViewerOptions {
  /**
   * Relays of one mesh, each with its token in `?jwt=`. An `https:` URL uses WebTransport where the browser
   * and the network allow it, and WebSocket otherwise. A `wss:` URL uses WebSocket.
   */
  relays: (string | URL)[];
  /**
   * Try the relays in the order given. It is off because shuffling them spreads viewers. Turn it on when the first is
   * nearer or cheaper than the rest. The gain was not measured. journal/site.md has the spreading that it gives up.
   */
  inOrder?: boolean;
  /**
   * Use only the relays given. It is off so that a viewer can also move to those near them that the mesh has made
   * public. Turn it on when a proxy or the page's `connect-src` passes only the listed ones, where it saves dials that
   * must fail. That gain was not measured. See journal/site.md.
   */
  listedOnly?: boolean;
  /** As for `Connection.connect` of @moq/net, to pin a certificate, for example. */
  connect?: DialOptions;
  /**
   * For a player that shows frames as they come: the milliseconds that it buffers, which relays send frames in time for.
   * With 2 s groups, 300 puts a player 0.4 s behind the camera instead of 3.9 s. It is off because such frames can be withdrawn,
   * and cost a relay 1.5 times the CPU. Turn it on, with `onEarly`, where the delay must be under a second. See journal/low-latency.md.
   */
  buffer?: number;
}

/** Watches tracks through whichever of a list of relays works. Tracks at one relay share a connection. */
export class Viewer {
  readonly #settings: Settings;
  readonly #drivers: Driver[] = [];
  #tokens = new Map<string, string>();

  constructor(options: ViewerOptions) {
    const relays = options.relays.map((relay) => new URL(relay));
    if (relays.length === 0) throw new TypeError("relays must name at least one relay");
    for (const { protocol, host } of relays) {
      if (!/^(http|ws)s?:$/.test(protocol)) throw new TypeError(`relay ${protocol}//${host} must be https, wss, http or ws`);
    }
    // Chromium 156's own can crash the tab when its connection breaks. @moq/net takes whichever is global.
    if ("WebSocketStream" in globalThis) Object.assign(globalThis, { WebSocketStream });
    const { inOrder = false, listedOnly = false, connect = {}, buffer } = options;
    if (buffer !== undefined) checkMilliseconds("buffer", buffer);
    const order = [...new Set((inOrder ? relays : shuffled(relays)).map(({ href }) => href))];
    this.#settings = { relays: order, inOrder, listedOnly, buffer, dial: (url, ...rest) => dial(this.#renewed(url), ...rest, connect), now: wakefulClock(), offline };
  }

  /** Starts watching a track. */
  watch(channel: string, track: string, options: WatchOptions = {}): Watch {
    const path = Moq.Path.from(channel);
    if (options.standbyOf !== undefined) track = `.bridge/${encodeURIComponent(options.standbyOf)}/${track}`;
    // Notices name a track and not a subscription, so a second watch of one track needs connections of its own.
    let driver = this.#drivers.find((candidate) => !candidate.watches(path, track));
    if (!driver) this.#drivers.push((driver = new Driver(this.#settings)));
    return driver.watch(path, track, this.#settings.buffer === undefined ? options : { ...options, age: 0 });
  }

  /** Closes every watch and every connection. */
  close(): void {
    for (const driver of this.#drivers) driver.close();
  }

  /** @internal Has the player's watches go on with other tokens, which are given by those that the viewer began with. */
  renew(tokens: Map<string, string>): void {
    this.#tokens = tokens;
    for (const driver of this.#drivers) driver.reconnect();
  }

  #renewed(url: URL): URL {
    const token = this.#tokens.get(url.searchParams.get("jwt") ?? "");
    if (token) url.searchParams.set("jwt", token);
    return url;
  }
}

/** Node has no `onLine`, and may have no `navigator`. */
function offline(): boolean {
  return (globalThis as { navigator?: { onLine?: boolean } }).navigator?.onLine === false;
}

function shuffled<T>(items: T[]): T[] {
  return items
    .map((item) => ({ item, key: Math.random() }))
    .sort((a, b) => a.key - b.key)
    .map(({ item }) => item);
}
