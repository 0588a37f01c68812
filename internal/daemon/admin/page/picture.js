// Plays one source of a channel. It reads the relay's HLS, and takes each newest segment of the smallest picture.

/** @import { Segment } from "../../../../web/embedded/index.ts" */
/** @typedef {(url: URL) => Promise<Response>} Get */

const pollEvery = 400; // ms

/** @type {(ms: number) => Promise<unknown>} */
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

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
 * @type {(feed: (segment: Omit<Segment, "source">) => void, index: URL, get: Get) => Promise<never>}
 */
export async function play(feed, index, get) {
  const variant = smallestPicture(await (await get(index)).text());
  if (!variant) throw new Error("This source has no picture.");
  const playlist = new URL(variant.uri, index);
  const bytes = async (/** @type {string} */ uri) => new Uint8Array(await (await get(new URL(uri, playlist))).arrayBuffer());
  for (let last = { header: "", uri: "", seconds: 4 }, init = "", came = performance.now(); ; await sleep(pollEvery)) {
    const segment = newestSegment(await (await get(playlist)).text());
    if (!segment || segment.uri === last.uri) {
      if (performance.now() - came > 1000 * (2 * last.seconds + 1)) throw new Error("No picture is coming.");
      continue;
    }
    if (segment.header !== last.header) init = btoa(String.fromCharCode(...(await bytes(segment.header))));
    feed({ age: 1000 * segment.seconds, codec: variant.codec, init, media: await bytes(segment.uri) });
    [last, came] = [segment, performance.now()];
  }
}
