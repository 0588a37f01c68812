// A live player on Media Source Extensions, for channels from `hitless publish`.
import type { Event, Group, Viewer } from "../src/index.ts";

/** Seconds by which a group may be late before the picture freezes. */
const margin = 1;
/** Seconds by which a first group's age may be overstated, while the relay doesn't know the sources' skew. */
const ageSlack = 0.5;
/** Seconds to keep before the newest group. */
const history = 20;

interface Rendition {
  container: { kind: string; init?: string };
}
type Catalog = Partial<Record<"video" | "audio", { renditions: Record<string, Rendition> }>>;
type Report = (track: string, event: Event) => void;

/** A codec string for each box that configures a decoder. A SourceBuffer needs only the family; the header tells it the rest. */
const families = { avcC: "avc1.640028", hvcC: "hvc1.1.6.L120.90", av1C: "av01.0.08M.08", esds: "mp4a.40.2", dOps: "opus" };

interface Track {
  kind: string;
  name: string;
  /** Its latest initialization segment, one character a byte. */
  init: string;
  /** The number of its latest group. */
  sequence?: number;
}

/** What the video element plays: some tracks, on one timeline. */
interface Presentation {
  source: MediaSource;
  buffers: Map<Track, SourceBuffer>;
}

/** Plays a channel's first video and first audio rendition until it ends, and then closes the viewer. */
export async function play(viewer: Viewer, channel: string, video: HTMLVideoElement, report: Report): Promise<void> {
  let shown: Presentation | undefined;
  let queue = Promise.resolve();

  async function show(tracks: Track[], track: Track, group: Group): Promise<void> {
    // At the start, and after an outage or a renumbering, the other tracks are about to follow this one.
    const anew = group.sequence < (track.sequence ?? Infinity) - 1;
    if (anew || tracks.every(({ sequence = 0 }) => group.sequence > sequence + 1)) for (const t of tracks) t.sequence = group.sequence;
    if (anew) shown = undefined;
    track.sequence = group.sequence;
    const newest = Math.max(...tracks.map(({ sequence = 0 }) => sequence));
    // A browser stops for a track that has no data, so one that has fallen silent is left out until it returns.
    const flowing = tracks.filter(({ sequence = 0 }) => sequence >= newest - 1);
    if (!shown || tracks.some((t) => flowing.includes(t) !== shown?.buffers.has(t))) shown = await present(video, flowing);
    const buffer = shown.buffers.get(track);
    if (!buffer) return;
    const init = initOf(group) ?? track.init;
    if (init !== track.init) {
      // The group is from an encoder with other settings, or even another codec.
      track.init = init;
      buffer.changeType(typeOf(track));
      await append(buffer, [bytes(init)]);
    }
    await append(buffer, group.frames.map(({ payload }) => payload));
    cue(video, group);
    // Whether or not it has been played: a paused video would fill the buffer.
    await forget(buffer, (group.frames[0]?.timestamp.asMillis() ?? 0) / 1000 - history);
  }

  async function follow(tracks: Track[], track: Track): Promise<void> {
    for await (const event of viewer.watch(channel, track.name)) {
      report(track.name, event);
      if (event.type === "group") await (queue = queue.then(() => show(tracks, track, event)));
      if (event.type === "renumbered") return follow(tracks, track);
    }
  }

  try {
    const catalog = await readCatalog(viewer, channel, report);
    const tracks = (["video", "audio"] as const).flatMap((kind) =>
      Object.entries(catalog?.[kind]?.renditions ?? {}).slice(0, 1).map(([name, { container }]): Track => {
        if (container.init === undefined) throw new Error(`${name} is in a ${container.kind} container, not MP4`);
        return { kind, name, init: atob(container.init) };
      }),
    );
    await Promise.all(tracks.map((track) => follow(tracks, track)));
    shown?.source.endOfStream();
  } finally {
    viewer.close();
  }
}

async function present(video: HTMLVideoElement, tracks: Track[]): Promise<Presentation> {
  const source = new MediaSource();
  URL.revokeObjectURL(video.src);
  video.src = URL.createObjectURL(source);
  await next(source, "sourceopen");
  // Every buffer must exist before any gets data.
  const buffers = new Map(tracks.map((track) => [track, source.addSourceBuffer(typeOf(track))]));
  for (const [track, buffer] of buffers) await append(buffer, [bytes(track.init)]);
  return { source, buffers };
}

function typeOf({ kind, init }: Track): string {
  return `${kind}/mp4; codecs="${Object.entries(families).find(([box]) => init.includes(box))?.[1] ?? ""}"`;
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

/** Starts the video, or restarts it after a gap or a long pause, so that it has `margin` left when the next group is due. */
function cue(video: HTMLVideoElement, { frames, age }: Group): void {
  const { buffered } = video;
  const [first, last] = [frames[0], frames.at(-1)];
  if (buffered.length === 0 || !first || !last) return;
  const [start, end] = [buffered.start(buffered.length - 1), buffered.end(buffered.length - 1)];
  const begins = first.timestamp.asMillis() / 1000;
  const length = last.timestamp.asMillis() / 1000 - begins;
  const position = begins + age / 1000 - ageSlack - length - margin;
  // One that somebody has paused is left so.
  const underWay = (): boolean => (video.paused ? video.played.length > 0 : video.currentTime >= start);
  // The other track may have yet to bring this group.
  if (underWay() || end < begins + length / 2) return;
  // What is left before a gap plays out first.
  setTimeout(() => {
    if (underWay()) return;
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
