// Prints the events of the browser library, run in Node. Usage: library.ts CHANNEL TRACK RELAY...
import { type Event, Viewer } from "../../../web/src/index.ts";

/** A line of output. `at` is Unix time in ms, and `ms` a group's first timestamp. */
export type Line = { at: number; type: Event["type"]; sequence: number; frames: number; relay: string; ms?: number; detail?: string };

console.debug = console.error;
const [channel = "", track = "", ...relays] = process.argv.slice(2);
const viewer = new Viewer({ relays, inOrder: true });
for await (const event of viewer.watch(channel, track)) {
  const frames = event.type === "group" ? event.frames : [];
  console.log(JSON.stringify({ at: Date.now(), ...event, frames: frames.length, ms: frames[0]?.timestamp.asMillis() }));
}
viewer.close();
