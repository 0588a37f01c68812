// hls.js on ?url=, with its defaults or, given &impatient, with the preset for a relay that goes silent.
// &language= is the viewer's choice, and so is &subtitles. With &later it waits for the event go, and with &cmcd it reports its freezes.
import Hls from "hls.js";
import { hlsJsPreset, reportFreezes } from "../../../web/src/hls.ts";

const query = new URLSearchParams(location.search);
const preset = hlsJsPreset(query.get("url")?.includes("/low.m3u8") ? "low" : "whole");
const lang = query.get("language");
const hls = new Hls({ ...(query.has("cmcd") ? { cmcd: {} } : {}), ...(query.has("impatient") ? preset : {}), ...(lang ? { audioPreference: { lang } } : {}) });
if (query.has("subtitles")) hls.config.subtitlePreference = { lang: "en" };
const retries = hls.config.playlistLoadPolicy.default.timeoutRetry;
if (query.has("patient") && retries) retries.maxNumRetry = 20; // with parts, a host that stalls for 5 s would use up the usual two
hls.on(Hls.Events.ERROR, (_, { details, fatal }) => console.log(`hls.js: ${details}${fatal ? ", fatal" : ""}`));
if (query.has("later")) await new Promise((go) => addEventListener("go", go));
hls.loadSource(query.get("url") ?? "");
for (const video of document.querySelectorAll("video")) {
  if (query.has("freezes")) reportFreezes(video, query.get("url") ?? "");
  hls.attachMedia(video);
  video.addEventListener("timeupdate", () => (video.dataset.delay = String((Date.now() - Number(hls.playingDate)) / 1000)));
}

// The page's data says what hls.js has understood, as lines of text.
const { dataset } = document.documentElement;
const ranges = new Map<string, string>();
hls.on(Hls.Events.LEVEL_UPDATED, (_, { details }) => {
  for (const [id, range] of Object.entries(details.dateRanges)) {
    const tags = Object.keys(range?.attr ?? {}).filter((name) => name.startsWith("SCTE35"));
    ranges.set(id, range?.isValid ? `${tags.join(" ")} ${range.plannedDuration ?? ""} ${range.duration ?? ""}` : "invalid");
  }
  dataset.ranges = [...ranges.values()].join("\n");
});
hls.on(Hls.Events.AUDIO_TRACKS_UPDATED, (_, { audioTracks }) => {
  dataset.sound = audioTracks.map(({ lang, characteristics }) => `${lang ?? ""} ${characteristics ?? ""}`.trim()).join("\n");
});
hls.on(Hls.Events.AUDIO_TRACK_SWITCHED, (_, track) => (dataset.language = track.lang));
