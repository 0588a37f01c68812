// Importing this defines <hitless-player>. docs/player.md describes it.
import { Viewer, type ViewerOptions } from "../viewer.ts";
import type { Pace } from "./core/playhead.ts";
import type { Network } from "./core/programme.ts";
import { PlayerElement, type PlayerEvents } from "./page/element.ts";

export type { Problem } from "./core/player.ts";
export type { PlayerEvents };

/** Plays a channel, through the failure of a source or of any relay. */
export class HitlessPlayer extends PlayerElement {
  static override observedAttributes = [...PlayerElement.observedAttributes, "relays", "in-order", "listed-only"];

  declare addEventListener: (<Type extends keyof PlayerEvents>(
    type: Type,
    listener: (event: CustomEvent<PlayerEvents[Type]>) => unknown,
    options?: boolean | AddEventListenerOptions,
  ) => void) & HTMLElement["addEventListener"];

  #connect: ViewerOptions["connect"];

  /** URLs with spaces between them, each with its token in `?jwt=`. */
  get relays(): string {
    return this.getAttribute("relays") ?? "";
  }
  set relays(urls: string) {
    this.setAttribute("relays", urls);
  }

  /** As for a `Viewer`: to pin a certificate, for example. */
  get connect(): ViewerOptions["connect"] {
    return this.#connect;
  }
  set connect(options: ViewerOptions["connect"]) {
    this.#connect = options;
    this.restart();
  }

  protected override network({ early, buffer }: Pace): Network {
    const relays = this.relays.match(/\S+/g)?.map((relay, i) => {
      // A message must not show the token.
      if (!/^(http|ws)s?:\/\/[^,]+$/i.test(relay) || !URL.canParse(relay)) throw new TypeError(`relays must be URLs such as https://HOST:PORT/, with spaces between them, and number ${i + 1} is not`);
      return new URL(relay);
    });
    if (!relays) throw new TypeError("relays names no relay");
    const options = { relays, inOrder: this.hasAttribute("in-order"), listedOnly: this.hasAttribute("listed-only"), connect: this.#connect, buffer: early ? buffer : undefined };
    return {
      several: new Set(relays.map(({ host }) => host)).size > 1,
      connect(avoid) {
        // Those after it come first, so that bridges are spread as their viewers are.
        const next = relays.findIndex(({ host }) => host === avoid) + 1;
        return new Viewer(next === 0 ? options : { ...options, inOrder: true, relays: [...relays.slice(next), ...relays.slice(0, next)] });
      },
    };
  }
}

declare global {
  interface HTMLElementTagNameMap {
    "hitless-player": HitlessPlayer;
  }
}

if (!customElements.get("hitless-player")) customElements.define("hitless-player", HitlessPlayer);
