// Plays one source of a channel. It reads the relay's HLS, and takes each newest segment of the smallest picture.

/** @typedef {(url: URL) => Promise<Response>} Get */

const pollEvery = 400; // ms
const keptSeconds = 20;

/** @type {(ms: number) => Promise<unknown>} */
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** @type {(target: EventTarget, type: string) => Promise<unknown>} */
const next = (target, type) => new Promise((done) => target.addEventListener(type, done, { once: true }));

/** @type {(index: string) => {uri: string, codec: string} | undefined} */
function smallestPicture(index) {
  return [...index.matchAll(/^#EXT-X-STREAM-INF:(.*)\n(.*)/gm)]
    .map(([, attributes = "", uri = ""]) => ({
      uri,
      codec: /[",]((?:avc|hvc|hev|av0|vp0)[^,"]+)/.exec(attributes)?.[1] ?? "",
      rate: Number(/\bBANDWIDTH=(\d+)/.exec(attributes)?.[1]),
    }))
    .filter((variant) => variant.codec)
    .sort((a, b) => a.rate - b.rate)[0];
}

/** @type {(playlist: string) => {header: string, uri: string, seconds: number} | undefined} */
function newestSegment(playlist) {
  const [, seconds, tags = "", uri] = [...playlist.matchAll(/^#EXTINF:([\d.]+).*\n((?:#.*\n)*)(.+)/gm)].at(-1) ?? [];
  const header = [...playlist.matchAll(/^#EXT-X-MAP:URI="([^"]+)"/gm)].at(-1)?.[1];
  const gap = tags.includes("#EXT-X-GAP") || /#EXT-X-GAP\n(#.*\n)*[^#\n]+\n*$/.test(playlist);
  return uri && header && !gap ? { header, uri, seconds: Number(seconds) } : undefined;
}

/**
 * Plays until get fails, or no new segment comes. A picture that stands still must never pass for a live one.
 * @type {(video: HTMLVideoElement, index: URL, get: Get) => Promise<never>}
 */
export async function play(video, index, get) {
  const variant = smallestPicture(await (await get(index)).text());
  if (!variant) throw new Error("This source has no picture.");
  const [playlist, type] = [new URL(variant.uri, index), `video/mp4; codecs="${variant.codec}"`];
  if (!("MediaSource" in window) || !MediaSource.isTypeSupported(type)) throw new Error(`This browser can't play ${variant.codec}.`);
  const media = new MediaSource();
  video.src = URL.createObjectURL(media);
  await next(media, "sourceopen");
  URL.revokeObjectURL(video.src);
  const buffer = media.addSourceBuffer(type);
  buffer.mode = "sequence";
  for (let last = { header: "", uri: "", seconds: 4 }, came = performance.now(); ; await sleep(pollEvery)) {
    const segment = newestSegment(await (await get(playlist)).text());
    if (!segment || segment.uri === last.uri) {
      if (performance.now() - came > 1000 * (2 * last.seconds + 1)) throw new Error("No picture is coming.");
      continue;
    }
    for (const uri of segment.header === last.header ? [segment.uri] : [segment.header, segment.uri]) {
      buffer.appendBuffer(await (await get(new URL(uri, playlist))).arrayBuffer());
      await next(buffer, "updateend");
    }
    [last, came] = [segment, performance.now()];
    const end = buffer.buffered.length ? buffer.buffered.end(buffer.buffered.length - 1) : 0;
    if (end - video.currentTime > 2 * segment.seconds) video.currentTime = end - segment.seconds;
    if (end > keptSeconds) {
      buffer.remove(0, end - keptSeconds);
      await next(buffer, "updateend");
    }
  }
}
