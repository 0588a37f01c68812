// Viewers that use the browser library, in Node. It takes the jobs of rig/viewers.go, and writes the same record.
import { writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { type Early, type Frame, Viewer, type Watch } from "../../web/src/index.ts";

interface Job {
  Name: string;
  Token: string;
  Relays: string[];
  Channels: Record<string, string[]>;
  Preview?: string;
  InOrder?: boolean;
  Delivery?: string;
  Budget?: number;
  Life?: number;
  Zap?: number;
  Nap?: number;
}

const forever = 1e9;
const now = () => performance.timeOrigin + performance.now();
const say = (entry: object) => writeSync(1, JSON.stringify({ at: now(), ...entry }) + "\n");

async function watchForHiccups() {
  for (;;) {
    const before = now();
    await sleep(20);
    if (now() - before > 100) say({ t: "hiccup", ms: now() - before - 20, of: "node" });
  }
}

/** Reads the labels in a group's frames. */
function inspect(track: string, frames: readonly Frame[]) {
  const bytes = frames.map((f) => Buffer.from(f.payload.buffer, f.payload.byteOffset, f.payload.byteLength));
  const n = bytes.length;
  if (track === "catalog.json" || track === "scte35") return { n, text: bytes.at(-1)?.toString(track === "scte35" ? "hex" : "utf8") };
  let [first, last, bare, who] = [-1, -1, 0, ""];
  let bad: string | undefined;
  for (const [i, b] of bytes.entries()) {
    const at = b.indexOf("<HL|");
    if (at < 0) {
      bare++;
      if (last >= 0) last++;
      continue;
    }
    const end = b.indexOf(">", at);
    const label = b.toString("latin1", at, end).split("|");
    const [id, life, index, size] = [label.slice(1, 4).join("|"), Number(label[3]), Number(label[4]), Number(label[5])];
    if (!b.subarray(end + 1, end + 1 + size).equals(Buffer.alloc(size, 97 + ((life + index) % 26)))) bad = `frame ${i} is damaged`;
    if (first < 0) [first, who] = [index - bare, id];
    else if (id !== who) bad = `frame ${i} is of ${id}, in a group of ${who}`;
    else if (index !== last + 1) bad = `frame ${index} follows ${last}`;
    last = index;
  }
  return { n, first, last, who, bad, bare: bare || undefined };
}

let watches = 0;

/** Records one subscription until it ends. */
async function record(viewer: Viewer, job: Job, ch: string, track: string, open: Set<Watch>) {
  const w = `${job.Name}#n.${++watches}`;
  say({ t: "sub", w, ch, track });
  const shown = new Set<readonly Frame[]>();
  let top = -1;
  const onEarly = (e: Early) => {
    if (e.sequence <= top) say({ t: "flaw", w, text: `word of a copy of ${e.sequence}, after group ${top}` });
    const opening = inspect(track, e.frames.slice(0, 1));
    if (e.withdrawn) {
      shown.delete(e.frames);
      say({ t: "cut", w, seq: e.sequence, n: e.frames.length, who: opening.who });
    } else if (!shown.has(e.frames)) {
      shown.add(e.frames);
      say({ t: "early", w, seq: e.sequence, ...opening });
    }
  };
  const sparse = track === "captions" || track === "scte35";
  const early = !sparse && track !== "catalog.json" && job.Delivery === "low";
  const watch = viewer.watch(ch, track, { ...(job.Budget && { budget: job.Budget }), ...(sparse && { kind: "sparse" }), ...(early && { onEarly }) });
  open.add(watch);
  for await (const e of watch) {
    if (e.type === "group") {
      say({ t: "group", at: now(), w, seq: e.sequence, src: e.source, age: e.age, relay: e.relay, held: performance.now() - e.arrived, ...inspect(track, e.frames) });
      top = e.sequence;
      shown.delete(e.frames);
    } else say(e.type === "unauthorized" ? { t: "refused", w, text: e.detail } : { t: "signal", w, kind: e.type.replace("-", " "), text: e.detail });
    if (job.Nap) await sleep(job.Nap * Math.random());
  }
  open.delete(watch);
  say({ t: "close", w });
}

async function view(job: Job) {
  const query = `/?jwt=${job.Token}` + (job.Preview ? `&preview=${job.Preview}` : "");
  const viewer = new Viewer({ relays: job.Relays.map((relay) => relay + query), inOrder: job.InOrder, ...(job.Delivery === "low" && { buffer: 300 }) });
  const channels = Object.entries(job.Channels);
  for (const until = now() + (job.Life || forever); now() < until; ) {
    const [ch = "", tracks = []] = channels[Math.floor(Math.random() * channels.length)] ?? [];
    const [over, open] = [new AbortController(), new Set<Watch>()];
    const follow = async (track: string) => {
      while (!over.signal.aborted) {
        await record(viewer, job, ch, track, open);
        await sleep(500);
      }
    };
    for (const track of tracks) void follow(track);
    await sleep(Math.min(until - now(), job.Zap ? job.Zap * (0.3 - Math.log(Math.random())) : forever));
    over.abort();
    for (const watch of open) watch.close();
  }
  viewer.close();
}

console.log = console.debug = console.info = console.warn = console.error = () => undefined; // the record is on standard output
process.on("unhandledRejection", (error) => say({ t: "thrown", text: error instanceof Error ? error.stack : String(error) }));
void watchForHiccups();
let lines = 0;
for await (const line of createInterface({ input: process.stdin })) if (lines++ > 0) void view(JSON.parse(line) as Job); // the first is for the Go rig
process.exit(0);
