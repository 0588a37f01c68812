// A live player on Media Source Extensions, for channels from `hitless publish`.
import type { Event, Group, Viewer } from "../src/index.ts";

/** Seconds by which a group may be late before the picture freezes. */
const margin = 1;
/** Seconds by which a first group's age may be overstated, while the relay doesn't know the sources' skew. */
const ageSlack = 0.5;
/** Seconds of the past to keep. */
const history = 20;

interface Rendition {
  codec: string;
  container: { kind: string; init?: string };
}
type Catalog = Partial<Record<"video" | "audio", { renditions: Record<string, Rendition> }>>;
type Report = (track: string, event: Event) => void;

/** A codec string for each box that configures a decoder. A SourceBuffer needs only the family; the header tells it the rest. */
const families = { avcC: "avc1.640028", hvcC: "hvc1.1.6.L120.90", av1C: "av01.0.08M.08", esds: "mp4a.40.2", dOps: "opus" };

/** Plays a channel's first video and first audio rendition until it ends, and then closes the viewer. */
export async function play(viewer: Viewer, channel: string, video: HTMLVideoElement, report: Report): Promise<void> {
  try {
    while (await playTimeline(viewer, channel, video, report)) video.removeAttribute("src");
  } finally {
    viewer.close();
  }
}

/** Plays until the channel stops, and returns whether it has only started a new timeline, as after an encoder's restart. */
async function playTimeline(viewer: Viewer, channel: string, video: HTMLVideoElement, report: Report): Promise<boolean> {
  const catalog = await readCatalog(viewer, channel, report);
  if (!catalog) return false;
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await next(source, "sourceopen");

  // Every buffer must exist before any gets data.
  const tracks = (["video", "audio"] as const).flatMap((kind) =>
    Object.entries(catalog[kind]?.renditions ?? {}).slice(0, 1).map(([name, { codec, container }]) => {
      if (container.init === undefined) throw new Error(`${name} is in a ${container.kind} container, not MP4`);
      return { kind, name, init: atob(container.init), buffer: source.addSourceBuffer(`${kind}/mp4; codecs="${codec}"`) };
    }),
  );
  const renumbered = await Promise.all(tracks.map(async ({ kind, name, init, buffer }) => {
    await append(buffer, [bytes(init)]);
    for await (const event of viewer.watch(channel, name)) {
      report(name, event);
      if (event.type === "renumbered") return true;
      if (event.type !== "group") continue;
      const own = initOf(event) ?? init;
      if (own !== init) {
        // The group is from an encoder with other settings, or even another codec.
        const codec = Object.entries(families).find(([box]) => own.includes(box))?.[1] ?? "";
        buffer.changeType(`${kind}/mp4; codecs="${codec}"`);
        await append(buffer, [bytes((init = own))]);
      }
      await append(buffer, event.frames.map(({ payload }) => payload));
      cue(video, event);
      await forget(buffer, video.currentTime - history);
    }
    return false;
  }));
  source.endOfStream();
  return renumbered.includes(true);
}

/** The initialization segment that a group needs, one character a byte. Its first frame has it in a `free` box. */
function initOf({ frames: [first] }: Group): string | undefined {
  const data = first?.payload ?? new Uint8Array();
  const view = new DataView(data.buffer, data.byteOffset, data.length);
  const text = (from: number, to: number): string => String.fromCharCode(...data.subarray(from, to));
  for (let at = 0; at + 8 <= data.length; at += Math.max(view.getUint32(at), 8)) {
    if (text(at + 4, at + 8) === "free" && text(at + 12, at + 16) === "ftyp") return text(at + 8, at + view.getUint32(at));
  }
  return undefined;
}

function bytes(text: string): Uint8Array {
  return Uint8Array.from(text, (c) => c.charCodeAt(0));
}

async function readCatalog(viewer: Viewer, channel: string, report: Report): Promise<Catalog | undefined> {
  for await (const event of viewer.watch(channel, "catalog.json")) {
    report("catalog", event);
    if (event.type === "group") return JSON.parse(new TextDecoder().decode(event.frames[0]?.payload)) as Catalog;
  }
  return undefined;
}

/** Starts the video, or restarts it after a gap, so that it has `margin` left when the next group is due. */
function cue(video: HTMLVideoElement, { frames, age }: Group): void {
  const { buffered } = video;
  const [first, last] = [frames[0], frames.at(-1)];
  if (buffered.length === 0 || !first || !last) return;
  const [start, end] = [buffered.start(buffered.length - 1), buffered.end(buffered.length - 1)];
  const begins = first.timestamp.asMillis() / 1000;
  const length = last.timestamp.asMillis() / 1000 - begins;
  const position = begins + age / 1000 - ageSlack - length - margin;
  // It is under way, or the other track has yet to bring this group.
  if (video.currentTime >= start || end < begins + length / 2) return;
  // What is left before a gap plays out first.
  setTimeout(() => {
    if (video.currentTime >= start) return;
    video.currentTime = Math.max(position, start + 0.001);
    void video.play();
  }, 1000 * Math.max(0, start - position));
}

async function append(buffer: SourceBuffer, parts: Uint8Array[]): Promise<void> {
  buffer.appendBuffer(await new Blob(parts as BlobPart[]).arrayBuffer());
  await next(buffer, "updateend");
}

async function forget(buffer: SourceBuffer, before: number): Promise<void> {
  if (buffer.buffered.length === 0 || buffer.buffered.start(0) >= before) return;
  buffer.remove(0, before);
  await next(buffer, "updateend");
}

function next(target: EventTarget, type: string): Promise<unknown> {
  return new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));
}
