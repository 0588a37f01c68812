// Shaka on ?url=, with its defaults or, given &impatient, with the manual's settings for a relay that goes silent.
// &retrying adds its setting for an outage, and &language= is the viewer's choice. With &later it waits for the event go.
import shaka from "shaka-player";

const query = new URLSearchParams(location.search);
const player = new shaka.Player();
const retryParameters = { connectionTimeout: 1500 };
if (query.has("impatient")) player.configure({ manifest: { retryParameters, hls: { liveSegmentsDelay: 4 } }, streaming: { retryParameters } });
if (query.has("retrying")) player.configure({ streaming: { failureCallback: () => player.retryStreaming(1) } });
const language = query.get("language");
if (language) player.configure({ preferredAudio: [{ language }] });
player.addEventListener("error", (event) => console.log(`Shaka: ${JSON.stringify((event as CustomEvent).detail)}`));
for (const video of document.querySelectorAll("video")) await player.attach(video);
if (query.has("later")) await new Promise((go) => addEventListener("go", go));
await player.load(query.get("url") ?? "");
document.documentElement.dataset.language = player.getAudioTracks().find(({ active }) => active)?.language;
