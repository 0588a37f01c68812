import type * as Moq from "@moq/net";
import type { Clock } from "./clock.ts";
import type { Feed, Listener, Request } from "./feed.ts";
import { Session } from "./session.ts";

export type Dial = (url: URL, signal: AbortSignal) => Promise<Moq.Connection.Established>;

/** For this long after a group the viewer has something to lose, and relays keep room for it. */
const playingFor = 8000;
/** Spreads the handshakes for new spares after a mass move. It doubles with each spare that is refused or lost. */
const spareSpread = 10_000;
const maxSpareFailures = 5;

interface Entry {
  relay: URL;
  session: Session;
}

/** A viewer's connections: those of its tracks, and a spare while its relay is crowded. Its owner calls tick. */
export class Pool {
  readonly #relays: URL[];
  readonly #dial: Dial;
  readonly #now: Clock;
  #entries: Entry[] = [];
  /** Where and when the last group came. */
  #played: (Entry & { at: number }) | undefined;
  #spare: (Entry & { dialled: number }) | undefined;
  #spareAt: number | undefined;
  #spareFailures = 0;
  #sparesTried = 0;

  constructor(relays: URL[], dial: Dial, now: Clock) {
    [this.#relays, this.#dial, this.#now] = [relays, dial, now];
  }

  get empty(): boolean {
    return this.#entries.length === 0;
  }

  /** The relay to which a move needs no handshake. */
  get spare(): URL | undefined {
    return this.#spare?.session.healthy ? this.#spare.relay : undefined;
  }

  /** The relays for a new track: first where the last group came from or, if that has failed, where a move has got to. */
  get order(): URL[] {
    const played = this.#played;
    const first = played?.session.healthy ? played : (this.#entries.findLast(({ session }) => session.healthy) ?? played);
    return this.#from(first?.relay);
  }

  open(relay: URL, request: Request, listener: Listener): Feed {
    const entry =
      this.#at(relay).find(({ session }) => !session.has(request.channel, request.track)) ??
      // After a change of channel there is no start group to show that this is no newcomer.
      this.#connect(relay, this.#playing() ? "move" : undefined);
    return entry.session.open(request, {
      ...listener,
      group: (group) => {
        this.#played = { ...entry, at: this.#now() };
        listener.group(group);
      },
    });
  }

  askClock(relay: URL): void {
    for (const { session } of this.#at(relay)) session.askClock();
  }

  tick(): void {
    this.#entries = this.#entries.filter(({ session }) => !session.closed);
    this.#keepSpare();
    for (const { session } of this.#entries) session.tick(session === this.#spare?.session);
  }

  close(): void {
    for (const { session } of this.#entries) session.close();
  }

  #playing(): boolean {
    return this.#played !== undefined && this.#now() - this.#played.at < playingFor;
  }

  #keepSpare(): void {
    const [now, played, spare] = [this.#now(), this.#played, this.#spare];
    if (spare) {
      const used = spare.session === played?.session;
      const wanted = this.#playing() || this.#entries.some(({ session }) => session !== spare.session && !session.closed);
      if (used || !wanted) {
        [this.#spare, this.#spareFailures] = [undefined, 0];
      } else if (spare.session.closed) {
        const lasted = now - spare.dialled > spareSpread * 2 ** maxSpareFailures;
        [this.#spare, this.#spareFailures] = [undefined, lasted ? 0 : Math.min(this.#spareFailures + 1, maxSpareFailures)];
      }
      return;
    }
    if (!played?.session.crowded || !played.session.healthy || this.#relays.length === 1) {
      this.#spareAt = undefined;
      return;
    }
    this.#spareAt ??= now + spareSpread * 2 ** this.#spareFailures * (0.2 + Math.random());
    if (now < this.#spareAt) return;
    this.#spareAt = undefined;
    const relay = this.#from(played.relay)[1 + (this.#sparesTried++ % (this.#relays.length - 1))];
    if (relay && this.#at(relay).length === 0) this.#spare = { ...this.#connect(relay, "spare"), dialled: now };
  }

  #from(first: URL | undefined): URL[] {
    const i = first ? this.#relays.indexOf(first) : 0;
    return [...this.#relays.slice(i), ...this.#relays.slice(0, i)];
  }

  #at(relay: URL): Entry[] {
    return this.#entries.filter((entry) => entry.relay === relay && !entry.session.closed);
  }

  #connect(relay: URL, purpose: "move" | "spare" | undefined): Entry {
    const url = new URL(relay);
    if (purpose) url.searchParams.set("purpose", purpose);
    const entry = { relay, session: new Session((signal) => this.#dial(url, signal), this.#now) };
    this.#entries.push(entry);
    return entry;
  }
}
