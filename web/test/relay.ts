// An in-memory relay made of @moq/net's own producers.
import { setImmediate as settle } from "node:timers/promises";
import * as Moq from "@moq/net";
import type { Clock } from "../src/clock.ts";
import { Kind, type Notice, noticePath, noticeTrack } from "../src/notice.ts";

export const blank: Notice = { kind: 0, now: 0, path: "", track: "", next: 0, sequence: 0, age: 0, frames: 0, code: 0, text: "", period: 0, only: false, doubt: 0 };

export function encode(n: Notice): Uint8Array {
  const integer = (value: number) => [...Moq.Varint.encode(value)];
  const string = (text: string) => [...integer(Buffer.byteLength(text)), ...Buffer.from(text)];
  return Uint8Array.from([
    [n.kind], integer(n.now * 1000), string(n.path), string(n.track), integer(n.next * 1000),
    integer(n.sequence), integer(n.age * 1000), integer(n.frames), integer(n.code), string(n.text), integer(n.period * 1000), n.only || n.doubt ? [Number(n.only)] : [], n.doubt ? integer(n.doubt * 1000) : [],
  ].flat());
}

/** The relay's clock is 1,000,000 ms ahead of the viewer's. */
export const ahead = 1_000_000;

export interface FakeRelay {
  connection: Moq.Connection.Established;
  video: Moq.Track.Producer;
  /** What a viewer gets who insists on English. */
  insisted: Moq.Track.Producer;
  notices: Moq.Group.Producer;
  /** The start group of each subscription to the video. */
  subscribes: (number | undefined)[];
  /** The end group of each of those. */
  ends: (number | undefined)[];
  /** The number of the last question for the clock. */
  question: () => number | undefined;
  /** What the viewer said of itself with that. */
  standing: () => number | undefined;
  say: (notice: Partial<Notice>) => Promise<void>;
  /** Answers the two questions for the clock with which a session begins. */
  greet: (code: number) => Promise<void>;
  begin: (sequence: number, frames: number) => Moq.Group.Producer;
}

export function fakeRelay(now: Clock): FakeRelay {
  const [control, channel] = [new Moq.Broadcast.Producer(), new Moq.Broadcast.Producer()];
  const questions = control.createTrack(noticeTrack);
  const [notices, video] = [questions.appendGroup(), channel.createTrack("video")];
  channel.consume(); // The broadcast would close with its last consumer.
  const insisted = channel.createTrack("video~in~eng");
  const ends: (number | undefined)[] = [];
  const subscribes: (number | undefined)[] = [];
  const connection = {
    consume: (path: string) => {
      const consumer = (path === noticePath ? control : channel).consume();
      const subscribe = consumer.subscribe.bind(consumer);
      consumer.subscribe = (name, options) => {
        if (name === "video") subscribes.push(options?.startGroup);
        if (name === "video") ends.push(options?.endGroup);
        return subscribe(name, options);
      };
      return consumer;
    },
    close: () => undefined,
    closed: new Promise(() => undefined),
  } as unknown as Moq.Connection.Established;

  const say = async (notice: Partial<Notice>): Promise<void> => {
    const payload = encode({ ...blank, path: "news", track: "video", now: ahead + now(), ...notice });
    notices.writeFrame({ payload, timestamp: Moq.Time.Timestamp.now() });
    await settle();
  };
  const greet = async (code: number): Promise<void> => {
    await say({ kind: Kind.clock, path: "", code });
    await say({ kind: Kind.clock, path: "", sequence: 1 });
  };
  const begin = (sequence: number, frames: number): Moq.Group.Producer => {
    const group = new Moq.Group.Producer(sequence);
    video.writeGroup(group);
    for (let i = 0; i < frames; i++) group.writeString("frame");
    return group;
  };
  const asked = () => questions.subscription.peek();
  return { connection, video, insisted, notices, subscribes, ends, question: () => asked()?.startGroup, standing: () => asked()?.priority, say, greet, begin };
}
