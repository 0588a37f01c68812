// Gives the player the attributes in the page's query, and lists what it reports.
import "../src/player/index.ts";

const query = new URLSearchParams(location.search);
const player = document.querySelector("hitless-player");
const events = document.querySelector("ol");

function log(line: string): void {
  const item = document.createElement("li");
  item.textContent = line;
  events?.prepend(item);
  events?.children[100]?.remove();
}

player?.addEventListener("group", ({ detail }) => log(`${detail.track}: group ${detail.sequence} from ${detail.source} via ${detail.relay}, ${Math.round(detail.age)} ms old`));
player?.addEventListener("sourcechange", ({ detail }) => log(`source ${detail.source} is playing`));
player?.addEventListener("unavailable", ({ detail }) => log(`unavailable: ${detail.reason}`));
player?.addEventListener("ended", () => log("ended"));

for (const input of document.querySelectorAll("input")) {
  if (input.type === "checkbox") input.checked = query.has(input.name);
  else input.value = query.get(input.name) ?? "";
}
for (const name of ["relays", "channel", "latency", "buffer", "budget", "language", "rendition"]) {
  const value = query.get(name);
  if (value) player?.setAttribute(name, value);
}
