// A source written on unmodified @moq/net. Usage: source.ts URL [LAST GROUP], with ?source=NAME in the URL.
import { setTimeout as sleep } from "node:timers/promises";
import * as Moq from "@moq/net";
import { channel, framesPerGroup, groupMs, type Stamp, track } from "./numbered.ts";

const url = new URL(process.argv[2] ?? "");
const source = url.searchParams.get("source") ?? "";
console.debug = console.error;

const broadcast = new Moq.Broadcast.Producer();
const video = broadcast.createTrack(track);
(await Moq.Connection.connect(url)).publish(Moq.Path.from(channel), broadcast);

const last = Number(process.argv[3] ?? Infinity);
for (let sequence = Math.ceil(Date.now() / groupMs); sequence <= last; sequence++) {
  const group = new Moq.Group.Producer(sequence);
  for (let frame = 0; frame < framesPerGroup; frame++) {
    const due = (sequence + frame / framesPerGroup) * groupMs;
    await sleep(Math.max(0, due - Date.now()));
    if (frame === 0) video.writeGroup(group);
    const stamp: Stamp = { source, group: sequence, frame, padding: "x".repeat(4000) };
    group.writeFrame({
      payload: new TextEncoder().encode(JSON.stringify(stamp)),
      timestamp: new Moq.Time.Timestamp(Math.round(due), Moq.Time.Timescale.MILLI),
    });
  }
  group.close();
}
await sleep(200);
video.close();
await sleep(200);
broadcast.close();
