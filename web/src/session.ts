import * as Moq from "@moq/net";
import { type Clock, RelayClock } from "./clock.ts";
import type { Event, Failure, Verdict } from "./move/event.ts";
import { Code, Kind, type Notice, noticePath, noticeTrack, parseNotice } from "./notice.ts";
import { causeOf, type Request } from "./request.ts";

type Connect = (signal: AbortSignal) => Promise<Moq.Connection.Established>;

const lettingGo = 1000;

/** No call reaches it after close. */
interface Listener {
  tell: (event: Event) => void;
  refer: (text: string) => void;
  fail: (cause: Verdict | Failure, detail: string) => void;
}

/** One connection to one relay, shared by the tracks watched there. */
export class Session {
  readonly host: string;
  readonly now: Clock;
  readonly clock = new RelayClock();

  readonly #listener: Listener;
  readonly #abort = new AbortController();
  #requests: Request[] = [];
  /** Set once notices flow. A track subscribed earlier could have groups that nobody vouches for. */
  #connection: Moq.Connection.Established | undefined;
  #notices: Moq.Track.Subscriber | undefined;
  #question = { id: 0, at: 0 };
  #forgotAt = -Infinity;

  constructor(host: string, connect: Connect, now: Clock, listener: Listener) {
    [this.host, this.now, this.#listener] = [host, now, listener];
    void this.#run(connect);
  }

  open(request: Request): void {
    const again = this.#requests.some(({ track }) => track.channel === request.track.channel && track.name === request.track.name);
    const forgets = this.#requests.some(({ closed }) => closed);
    this.#requests = [...this.#requests.filter(({ closed }) => !closed), request];
    // Others that were given up are forgotten here, so their tracks count as watched for as long as @moq/net takes to let go.
    if (forgets) this.#forgotAt = this.now();
    if (this.#connection) void request.run(this.#connection, again || this.now() - this.#forgotAt < lettingGo);
  }

  /** Asks for the relay's clock. */
  ask(): void {
    this.#question = { id: this.#question.id + 1, at: this.now() };
    this.#notices?.update({ startGroup: this.#question.id });
  }

  close(): void {
    this.#abort.abort();
  }

  async #run(connect: Connect): Promise<void> {
    const { signal } = this.#abort;
    let failure: unknown;
    try {
      const connection = await connect(signal);
      signal.addEventListener("abort", () => connection.close());
      if (signal.aborted) connection.close();
      signal.throwIfAborted();
      // A lost connection also ends the notices, which is where it is handled.
      connection.closed.catch(() => undefined);
      this.#question.at = this.now();
      this.#notices = connection.consume(Moq.Path.from(noticePath)).subscribe(noticeTrack);
      this.#listener.tell({ kind: "up" });
      const group = await this.#notices.recvGroup();
      for (let frame; (frame = await group?.readFrame()) && !this.#abort.signal.aborted; ) {
        if (!this.#connection) for (const request of this.#requests) void request.run(connection, false);
        this.#connection = connection;
        this.#take(parseNotice(frame.payload));
      }
    } catch (error) {
      failure = error;
    }
    if (signal.aborted) return;
    const code = failure instanceof Moq.RemoteError ? failure.code : undefined;
    this.#listener.fail(causeOf(code), failure instanceof Error ? failure.message : "the connection was lost");
  }

  #take(notice: Notice): void {
    const { tell, refer } = this.#listener;
    const answers = notice.kind === Kind.clock && notice.sequence === this.#question.id;
    if (answers) this.clock.answered(this.#question.at, notice.now);
    this.clock.heard(this.now(), notice.now);
    tell({ kind: "heard" });
    // The first answer is loose by the round trips that subscribing took.
    if (answers) tell({ kind: "clock", viewers: notice.frames, loose: notice.sequence === 0 || this.clock.loose, spare: notice.code === Code.spare });
    if (notice.kind === Kind.move && notice.path === "") tell({ kind: "draining" });
    if (notice.kind === Kind.silent) tell({ kind: "alarm" });
    if (notice.kind === Kind.near) refer(notice.text);
    this.#requests.find(({ closed, track }) => !closed && track.channel === notice.path && track.name === notice.track)?.notice(notice);
  }
}
