// Shaka on ?url=, with its defaults or, given &impatient, with the preset for a relay that goes silent.
// &retrying adds its setting for an outage, and &language= is the viewer's choice, as is &subtitles. With &later it waits for the event go.
import shaka from "shaka-player";
import { shakaPreset, reportFreezes } from "../../../web/src/hls.ts";

const query = new URLSearchParams(location.search);
const player = new shaka.Player();
if (query.has("impatient")) player.configure(shakaPreset(query.get("url")?.includes("/low.m3u8") ? "low" : "whole", player));
if (query.has("retrying")) player.configure({ streaming: { failureCallback: () => player.retryStreaming(1) } });
const language = query.get("language");
if (language) player.configure({ preferredAudio: [{ language }] });
player.addEventListener("error", (event) => console.log(`Shaka: ${JSON.stringify((event as CustomEvent).detail)}`));
for (const video of document.querySelectorAll("video")) {
  if (query.has("freezes")) reportFreezes(video, query.get("url") ?? "");
  await player.attach(video);
  video.addEventListener("timeupdate", () => (video.dataset.delay = String((Date.now() - Number(player.getPlayheadTimeAsDate())) / 1000)));
}
if (query.has("later")) await new Promise((go) => addEventListener("go", go));
await player.load(query.get("url") ?? "");
if (query.has("subtitles")) player.selectTextTrack(player.getTextTracks()[0]);
document.documentElement.dataset.language = player.getAudioTracks().find(({ active }) => active)?.language;
