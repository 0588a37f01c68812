// <hitless-player> for the pages that the hitless binary serves, which give it whole groups of a picture themselves. Their browser may
// neither reach a relay's public port nor trust its certificate. `npm run embed -w web` bundles this for the binary.
import type { Event, Frame } from "../src/event.ts";
import { Inbox } from "../src/inbox.ts";
import type { Network } from "../src/player/core/programme.ts";
import { PlayerElement } from "../src/player/page/element.ts";

export interface Segment {
  source: string;
  /** In milliseconds, from its start. */
  age: number;
  codec: string;
  /** Its initialization segment, in base64. */
  init: string;
  media: Uint8Array;
}

export class EmbeddedPlayer extends PlayerElement {
  /** By track. */
  readonly #inboxes = new Map<string, Inbox>();
  #sequence = 0;

  /** Takes the next group. Changing `channel` drops what it has had, and clears the picture. */
  feed({ source, age, codec, init, media }: Segment): void {
    const catalog = JSON.stringify({ video: { renditions: { video: { codec, container: { kind: "cmaf", init } } } } });
    const group = { type: "group", sequence: ++this.#sequence, source, relay: location.host, born: performance.now() - age } as const;
    for (const [track, payload] of [["catalog.json", new TextEncoder().encode(catalog)], ["video", media]] as const) {
      this.#inbox(track).push({ ...group, frames: [{ payload, timestamp: { value: 0, scale: 1 } } as unknown as Frame] });
    }
  }

  protected override network(): Network {
    const watch = (_: string, track: string) => {
      const inbox = this.#inbox(track);
      return {
        async *[Symbol.asyncIterator](): AsyncGenerator<Event> {
          for (let event; (event = await inbox.take()); ) yield event;
        },
        close: () => inbox.close(),
      };
    };
    return { several: false, connect: () => ({ watch, close: () => this.#inboxes.clear() }) };
  }

  #inbox(track: string): Inbox {
    const inbox = this.#inboxes.get(track) ?? new Inbox(() => performance.now(), longestAge, () => undefined);
    this.#inboxes.set(track, inbox);
    return inbox;
  }
}

const longestAge = 30_000;

customElements.define("hitless-player", EmbeddedPlayer);
