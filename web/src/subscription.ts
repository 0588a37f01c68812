import * as Moq from "@moq/net";
import type { Frame } from "./event.ts";
import type { Listener, Request } from "./feed.ts";
import { Code, Kind, type Notice } from "./notice.ts";

/** More groups than the largest budget holds, even if each is one frame of audio. */
const maxPending = 2048;
const explanationWait = 500;

interface Arrival {
  sequence: number;
  frames: Frame[];
  finished: boolean;
}

/**
 * Pairs one track's groups with their notices. @moq/net shows a dead connection as a clean end of both
 * the group and the track, so only a notice proves that a group is whole or that a channel has ended.
 */
export class Subscription {
  readonly request: Request;
  /** When the relay advised a move, as it has lost its paths to the sources or is starved; until it takes that back. */
  advised: number | undefined;
  /** When the relay promised to speak of this track again, on our clock. */
  promised = Infinity;
  /** When the relay should first have spoken of this track, until it has. */
  answerBy = Infinity;

  readonly #heard: () => void;
  #listener: Listener | undefined;
  #track: Moq.Track.Subscriber | undefined;
  /** In the order sent. A group waits for those before it, which QUIC may finish later. */
  #arrivals: Arrival[] = [];
  readonly #vouched = new Map<number, { frames: number; source: string; born: number }>();
  /** `promised`, on the relay's clock. */
  #promisedThere = Infinity;
  #signal: Notice | undefined;
  readonly #explained = Promise.withResolvers<undefined>();

  /** `heard` is called for each frame that arrives. */
  constructor(request: Request, listener: Listener, heard: () => void) {
    this.request = request;
    this.#listener = listener;
    this.#heard = heard;
  }

  async run(connection: Moq.Connection.Established): Promise<void> {
    if (!this.#listener) return;
    const { channel, track, budget, start } = this.request;
    const broadcast = connection.consume(Moq.Path.from(channel));
    try {
      this.#track = broadcast.subscribe(track, { latencyMax: budget, startGroup: start, ordered: true });
      for (let group; (group = await this.#track.recvGroup()); ) void this.#read(group);
      // The notice that says why is on another stream, and may be read later. A dead session doesn't wait.
      const timeout = setTimeout(() => this.#explained.resolve(undefined), explanationWait);
      await this.#explained.promise;
      clearTimeout(timeout);
      this.end(undefined);
    } catch (error) {
      this.end(error);
    } finally {
      broadcast.close();
    }
  }

  /** Takes a notice about this track. `written` is when the relay wrote it, on our clock. */
  notice(notice: Notice, written: number): void {
    if (notice.kind === Kind.signal) {
      this.#signal = notice;
      this.#explained.resolve(undefined);
    }
    if (notice.kind === Kind.move) this.advised ??= written;
    if (notice.kind === Kind.stay) this.advised = undefined;
    if (notice.kind === Kind.alive) {
      this.#listener?.alive({ newest: notice.sequence, since: written - notice.age, late: notice.now - this.#promisedThere, promised: this.promised });
    }
    if (notice.next > 0) this.#promisedThere = notice.now + notice.next;
    if (notice.kind !== Kind.group) return;
    this.#vouched.set(notice.sequence, { frames: notice.frames, source: notice.text, born: written - notice.age });
    this.#release();
  }

  /** Tells the listener that nothing more will come, and why. */
  end(error: unknown): void {
    const listener = this.#listener;
    this.close();
    const code = error instanceof Moq.RemoteError ? error.code : this.#signal?.code;
    const cause = error instanceof Error ? error.message : "the connection was lost";
    listener?.over(code, this.#signal?.text ?? (code === Code.ended ? "" : cause));
  }

  close(): void {
    this.#listener = undefined;
    this.#track?.close();
    this.#explained.resolve(undefined);
  }

  async #read(group: Moq.Group.Consumer): Promise<void> {
    const arrival: Arrival = { sequence: group.sequence, frames: [], finished: false };
    this.#arrivals.push(arrival);
    try {
      for (let frame; (frame = await group.readFrame()); ) {
        arrival.frames.push(frame);
        this.#heard();
      }
      arrival.finished = true;
    } catch {
      // The relay reset it, so it is skipped whole.
      this.#arrivals = this.#arrivals.filter((other) => other !== arrival);
      this.#listener?.reset();
    }
    this.#release();
  }

  #release(): void {
    for (let head; (head = this.#arrivals[0])?.finished; ) {
      const { sequence, frames } = head;
      const vouched = this.#vouched.get(sequence);
      if (!vouched) break;
      this.#arrivals.shift();
      for (const older of this.#vouched.keys()) if (older <= sequence) this.#vouched.delete(older);
      if (frames.length !== vouched.frames) continue;
      // A group from before the advice shows only that the relay had it in store.
      if (vouched.born > (this.advised ?? Infinity)) this.advised = undefined;
      this.#listener?.group({ ...vouched, sequence, frames });
    }
    if (Math.max(this.#arrivals.length, this.#vouched.size) > maxPending) {
      this.end(new Error("the relay's groups and notices do not match"));
    }
  }
}
