// Lists the browser library's events for the video of ?channel=, from ?relays=URL+URL with a ?budget= and perhaps a certificate's hash as ?pin=, as JSON.
import { Viewer } from "../../../web/src/index.ts";

const query = new URLSearchParams(location.search);
const webtransport = { serverCertificateHashes: query.getAll("pin").map((value) => ({ value })) };
const viewer = new Viewer({ relays: query.get("relays")?.split(" ") ?? [], inOrder: true, connect: { webtransport } });
for await (const event of viewer.watch(query.get("channel") ?? "", "video", { budget: Number(query.get("budget")) })) {
  const item = document.createElement("li");
  item.textContent = JSON.stringify({ at: Date.now(), ...event, frames: event.type === "group" ? event.frames.length : 0 });
  document.querySelector("ol")?.append(item);
}
