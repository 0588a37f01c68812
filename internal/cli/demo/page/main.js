// Plays the groups that the demo passes on, and names the source of the picture on the screen.

/** @typedef {{ seq: number, source: string, start: number, age: number, codec: string, init: string, media: string }} Group */

/** Seconds behind the sources to play: a group's length, and a second of margin. */
const delay = 3;
/** Groups to keep, in the buffer and in the list. */
const kept = 10;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const heading = /** @type {HTMLElement} */ (document.querySelector("h1"));
const freezes = /** @type {HTMLOutputElement} */ (document.querySelector("output"));
const list = /** @type {HTMLElement} */ (document.querySelector("ol"));

/** @type {Group[]} Newest first. */
let groups = [];
/** @type {SourceBuffer | undefined} */
let buffer;

/** @type {(target: EventTarget, type: string) => Promise<unknown>} */
const next = (target, type) => new Promise((resolve) => target.addEventListener(type, resolve, { once: true }));

/** @param {Group} group */
async function add(group) {
  const previous = groups[0];
  if (previous && group.seq <= previous.seq) return; // sent again after a reconnection
  buffer ??= source.addSourceBuffer(`video/mp4; codecs="${group.codec}"`);
  for (const part of group.init === previous?.init ? [group.media] : [group.init, group.media]) {
    buffer.appendBuffer(Uint8Array.from(atob(part), (c) => c.charCodeAt(0)));
    await next(buffer, "updateend");
  }
  groups = [group, ...groups].slice(0, kept);
  buffer.remove(0, (groups.at(-1) ?? group).start - 1);
  await next(buffer, "updateend");

  const line = document.createElement("li");
  line.textContent = `group ${group.seq} from ${group.source}`;
  list.prepend(line);
  list.children[kept]?.remove();

  // At the start, after a gap, and when a hidden tab has fallen behind.
  const position = group.start + group.age - delay;
  if (group.seq - 1 !== previous?.seq || position - video.currentTime > delay) {
    video.pause();
    video.currentTime = Math.max(position, group.start + 0.001);
    setTimeout(() => void video.play(), 1000 * (group.start - position));
  }
}

video.addEventListener("timeupdate", () => {
  const shown = groups.find(({ start }) => start <= video.currentTime);
  if (shown) heading.textContent = `On screen: ${shown.source}`;
});
video.addEventListener("waiting", () => {
  if (!video.seeking && video.played.length > 0) freezes.value = String(Number(freezes.value) + 1);
});

const source = new MediaSource();
video.src = URL.createObjectURL(source);
let queue = next(source, "sourceopen");
const events = new EventSource("groups");
events.onmessage = (/** @type {MessageEvent<string>} */ { data }) => {
  /** @type {unknown} */
  const group = JSON.parse(data);
  queue = queue.then(() => add(/** @type {Group} */ (group)));
};
events.onerror = () => {
  video.pause();
  heading.textContent = "The demo has ended. Run it with --loop to keep watching.";
};
