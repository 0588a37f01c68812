// Gives the player the groups that the demo passes on, and names the source of the picture on the screen.

/** @import { EmbeddedPlayer } from "../../../../web/embedded/index.ts" */
/** @typedef {{ seq: number, source: string, age: number, codec: string, init: string, media: string }} Group */

/** Groups to keep in the list. */
const kept = 10;

const player = /** @type {EmbeddedPlayer} */ (document.querySelector("hitless-player"));
const heading = /** @type {HTMLElement} */ (document.querySelector("h1"));
const freezes = /** @type {HTMLOutputElement} */ (document.querySelector("output"));
const list = /** @type {HTMLElement} */ (document.querySelector("ol"));

let newest = 0;

/** @param {Group} group */
function add(group) {
  if (group.seq <= newest) return; // sent again after a reconnection
  newest = group.seq;
  player.feed({ ...group, media: Uint8Array.from(atob(group.media), (c) => c.charCodeAt(0)) });
  const line = document.createElement("li");
  line.textContent = `group ${group.seq} from ${group.source}`;
  list.prepend(line);
  list.children[kept]?.remove();
}

const running = new AbortController();
player.addEventListener("sourcechange", () => (heading.textContent = `On screen: ${player.source ?? ""}`), running);
player.addEventListener("waiting", () => (freezes.value = String(Number(freezes.value) + 1)), running);

const events = new EventSource("groups");
events.onmessage = (/** @type {MessageEvent<string>} */ { data }) => {
  /** @type {unknown} */
  const group = JSON.parse(data);
  add(/** @type {Group} */ (group));
};
events.onerror = () => {
  running.abort();
  heading.textContent = "The demo has ended. Run it with --loop to keep watching.";
};
