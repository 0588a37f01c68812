// Prints the events of the browser library, run in Node. Usage: library.ts CHANNEL TRACK RELAY...
import { type Event, Viewer } from "../../../web/src/index.ts";

/** A line of output. `at` is Unix time in ms. */
export type Line = { at: number; type: Event["type"]; sequence: number; frames: number; relay: string; detail?: string };

console.debug = console.error;
const [channel = "", track = "", ...relays] = process.argv.slice(2);
const viewer = new Viewer({ relays, inOrder: true });
for await (const event of viewer.watch(channel, track)) {
  console.log(JSON.stringify({ at: Date.now(), ...event, frames: event.type === "group" ? event.frames.length : 0 }));
}
viewer.close();
