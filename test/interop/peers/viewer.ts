// A viewer written on unmodified @moq/net, with its defaults. Usage: viewer.ts URL [MAX LATENCY].
// It prints everything that the library shows it, and hides no duplicate and no broken group.
import * as Moq from "@moq/net";
import { channel, type Seen, type Stamp, track } from "./numbered.ts";

console.debug = console.error;
const print = (seen: Seen): void => console.log(JSON.stringify(seen));

async function readGroup(group: Moq.Group.Consumer): Promise<void> {
  const frames: string[] = [];
  try {
    for (let stamp; (stamp = (await group.readJson()) as Stamp | undefined); ) {
      frames.push(`${stamp.source}/${stamp.group}/${stamp.frame}`);
    }
  } catch (error) {
    frames.push(String(error));
  }
  print({ group: group.sequence, frames, at: Date.now() });
}

async function readAnnouncements(announced: Moq.Announce.Consumer): Promise<void> {
  for (let entry; (entry = await announced.next()); ) print({ announced: entry.active });
}

const connection = await Moq.Connection.connect(new URL(process.argv[2] ?? ""));
void readAnnouncements(connection.announced());
const subscription = connection.consume(Moq.Path.from(channel)).subscribe(track, { latencyMax: Number(process.argv[3] ?? 0) });
try {
  for (let group; (group = await subscription.recvGroup()); ) void readGroup(group);
  print({ over: "finished" });
} catch (error) {
  print({ over: String(error) });
}
