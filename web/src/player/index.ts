// Importing this defines <hitless-player>. docs/player.md describes it.
import { Viewer, type ViewerOptions } from "../viewer.ts";
import type { Pace } from "./core/playhead.ts";
import type { Network } from "./core/programme.ts";
import { PlayerElement, type PlayerEvents } from "./page/element.ts";
import { reportFreeze } from "./page/report.ts";
import { renewals } from "./page/tokens.ts";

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
  /** The relays that playback began with, their tokens since, and its connections. */
  #links = { relays: [] as URL[], tokens: new Map<string, string>(), viewers: new Set<Viewer>() };

  #froze = false;

  constructor() {
    super();
    this.addEventListener("waiting", () => (this.#froze = true));
    // The report waits for a relay that works, and for proof that the channel had not just ended.
    this.addEventListener("group", ({ detail }) => {
      if (this.#froze) reportFreeze(this.#links.relays, this.#links.tokens, detail.relay, this.channel);
      this.#froze = false;
    });
    for (const type of ["ended", "loading"] as const) this.addEventListener(type, () => (this.#froze = false));
  }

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

  override attributeChangedCallback(name: string, before: string | null, value: string | null): void {
    const plays = this.state === "playing" || this.state === "waiting";
    const tokens = name === "relays" && value !== before && plays && renewals(this.#links.relays, this.#listed ?? []);
    if (!tokens) {
      super.attributeChangedCallback(name, before, value);
      return;
    }
    this.#links.tokens = tokens;
    for (const viewer of this.#links.viewers) viewer.renew(tokens);
  }

  get #listed(): string[] | null {
    return this.relays.match(/\S+/g);
  }

  protected override network({ early, buffer }: Pace): Network {
    const relays = this.#listed?.map((relay, i) => {
      // A message must not show the token.
      if (!/^(http|ws)s?:\/\/[^,]+$/i.test(relay) || !URL.canParse(relay)) throw new TypeError(`relays must be URLs such as https://HOST:PORT/, with spaces between them, and number ${i + 1} is not`);
      return new URL(relay);
    });
    if (!relays) throw new TypeError("relays names no relay");
    const options = { relays, inOrder: this.hasAttribute("in-order"), listedOnly: this.hasAttribute("listed-only"), connect: this.#connect, buffer: early ? buffer : undefined };
    const links = (this.#links = { relays, tokens: new Map<string, string>(), viewers: new Set<Viewer>() });
    return {
      several: new Set(relays.map(({ host }) => host)).size > 1,
      connect(avoid) {
        // Those after it come first, so that bridges are spread as their viewers are.
        const next = relays.findIndex(({ host }) => host === avoid) + 1;
        const viewer = new Viewer(next === 0 ? options : { ...options, inOrder: true, relays: [...relays.slice(next), ...relays.slice(0, next)] });
        viewer.renew(links.tokens);
        links.viewers.add(viewer);
        return {
          watch: (...args) => viewer.watch(...args),
          close() {
            links.viewers.delete(viewer);
            viewer.close();
          },
        };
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
