import * as Moq from "@moq/net";
import { type Clock, RelayClock } from "./clock.ts";
import type { Feed, Listener, Request } from "./feed.ts";
import { Code, Kind, type Notice, noticePath, noticeTrack, parseNotice } from "./notice.ts";
import { Subscription } from "./subscription.ts";

/** How long past its promise a relay may say nothing. */
const grace = 300;
/** Allowed for connecting, or for an answer. */
const patience = 400;
const dialTimeout = 8000;
/** A healthy session outlives its last track by this long, so that a change of channel needs no new connection. */
const linger = 3000;
/** How often to ask for the relay's clock: for drift, and as the only sign of life that state tracks get. */
const askEvery = { promised: 30_000, idle: 1000 };

export type Connect = (signal: AbortSignal) => Promise<Moq.Connection.Established>;

/** One connection to one relay, shared by the tracks watched there. */
export class Session {
  /** Its last group came with the advice to keep a spare. */
  crowded = false;

  readonly #now: Clock;
  readonly #relayClock = new RelayClock();
  readonly #abort = new AbortController();
  readonly #subscriptions = new Set<Subscription>();
  /** Set once notices flow. A track subscribed earlier could have groups that nobody vouches for. */
  #connection: Moq.Connection.Established | undefined;
  #notices: Moq.Track.Subscriber | undefined;
  #question: { id: number; at: number; answered: boolean };
  #heardAt: number;
  #noticesRead = 0;
  #frameAt = -Infinity;
  #idleSince = Infinity;
  /** The relay knows it for a spare. */
  #expendable = false;
  #draining = false;

  constructor(connect: Connect, now: Clock) {
    this.#now = now;
    this.#heardAt = now() + patience;
    this.#question = { id: 0, at: now(), answered: false };
    void this.#run(connect);
  }

  get closed(): boolean {
    return this.#abort.signal.aborted;
  }

  get healthy(): boolean {
    return !this.closed && !this.#failing();
  }

  /** Notices name a track and not a subscription, so a session takes each track once. */
  has(channel: string, track: string): boolean {
    return this.#find(channel, track) !== undefined;
  }

  open(request: Request, listener: Listener): Feed {
    const subscription = new Subscription(request, listener, () => (this.#heardAt = this.#frameAt = this.#now()));
    this.#subscriptions.add(subscription);
    this.#idleSince = Infinity;
    if (this.#connection) {
      this.askClock(); // The answer shows life sooner than a track that the relay has to fetch.
      this.#start(subscription, this.#connection);
    }
    const readBefore = this.#noticesRead;
    const troubled = (): boolean => subscription.advised !== undefined || this.#now() > subscription.answerBy || this.#failing();
    const [answered, frameAt] = [(): boolean => this.#noticesRead > readBefore, (): number => this.#frameAt];
    return {
      get troubled() {
        return troubled();
      },
      get answered() {
        return answered();
      },
      get frameAt() {
        return frameAt();
      },
      close: () => {
        const failing = this.#failing();
        subscription.close();
        this.#subscriptions.delete(subscription);
        if (this.#subscriptions.size > 0) return;
        this.#idleSince = this.#now();
        if (failing) this.close();
      },
    };
  }

  close(): void {
    this.#abort.abort();
  }

  /** A `spare` stays open without tracks, if the relay is well and would close it to make room for a viewer. */
  tick(spare: boolean): void {
    const idle = this.#subscriptions.size === 0;
    if (idle && spare) {
      this.#idleSince = this.#now();
      if (this.#connection && (!this.#expendable || this.#failing())) this.close();
    }
    if (this.#now() - this.#idleSince > linger) this.close();
    const every = this.#promised() === Infinity && !(idle && spare) ? askEvery.idle : askEvery.promised;
    // A relay that has restarted can say so only in answer to a packet.
    if (this.#now() - this.#question.at > every || this.#silent()) this.askClock();
  }

  askClock(): void {
    if (this.closed || !this.#question.answered) return;
    this.#question = { id: this.#question.id + 1, at: this.#now(), answered: false };
    this.#notices?.update({ startGroup: this.#question.id });
  }

  /** A relay that can't reach the track says nothing of it, since @moq/net subscribes only once it has the track's info. */
  #start(subscription: Subscription, connection: Moq.Connection.Established): void {
    subscription.answerBy = this.#now() + patience;
    void subscription.run(connection);
  }

  #promised(): number {
    return Math.min(...[...this.#subscriptions].map(({ promised }) => promised));
  }

  #failing(): boolean {
    return this.#draining || this.#silent();
  }

  #silent(): boolean {
    const due = Math.min(this.#promised(), this.#question.answered ? Infinity : this.#question.at + patience);
    return this.#now() > Math.max(due, this.#heardAt) + grace;
  }

  #find(channel: string, track: string): Subscription | undefined {
    return [...this.#subscriptions].find(({ request }) => request.channel === channel && request.track === track);
  }

  async #run(connect: Connect): Promise<void> {
    const { signal } = this.#abort;
    const timeout = setTimeout(() => this.#fail(new Error("the relay did not answer")), dialTimeout);
    signal.addEventListener("abort", () => clearTimeout(timeout));
    try {
      const connection = await connect(signal);
      signal.addEventListener("abort", () => connection.close());
      // A lost connection also ends the notices, which is where it is handled.
      connection.closed.catch(() => undefined);
      this.#heardAt = this.#question.at = this.#now();
      this.#notices = connection.consume(Moq.Path.from(noticePath)).subscribe(noticeTrack);
      const group = await this.#notices.recvGroup();
      for (let frame; (frame = await group?.readFrame()); ) {
        this.#take(parseNotice(frame.payload));
        if (this.#connection) continue;
        clearTimeout(timeout);
        this.#connection = connection;
        this.askClock(); // The first answer is loose by the round trips that subscribing took.
        for (const subscription of this.#subscriptions) this.#start(subscription, connection);
      }
      this.#fail(undefined);
    } catch (error) {
      this.#fail(error);
    }
  }

  #take(notice: Notice): void {
    const now = (this.#heardAt = this.#now());
    if (this.#noticesRead++ === 0) this.#expendable = notice.code === Code.spare;
    if (notice.kind === Kind.group) this.crowded = notice.code === Code.spare;
    if (notice.kind === Kind.clock && notice.sequence === this.#question.id) {
      this.#question.answered = true;
      this.#relayClock.answered(this.#question.at, notice.now);
    }
    this.#relayClock.heard(now, notice.now);
    if (notice.kind === Kind.move && notice.path === "") this.#draining = true;

    const subscription = this.#find(notice.path, notice.track);
    if (!subscription) return;
    subscription.answerBy = Infinity;
    if (notice.next > 0) subscription.promised = now + notice.next;
    subscription.notice(notice, this.#relayClock.local(notice.now));
  }

  #fail(error: unknown): void {
    this.close();
    for (const subscription of [...this.#subscriptions]) subscription.end(error);
  }
}
