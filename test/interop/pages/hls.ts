// hls.js with its defaults, on ?url=.
import Hls from "hls.js";

const hls = new Hls();
hls.on(Hls.Events.ERROR, (_, { details, fatal }) => console.log(`hls.js: ${details}${fatal ? ", fatal" : ""}`));
hls.loadSource(new URLSearchParams(location.search).get("url") ?? "");
document.querySelectorAll("video").forEach((video) => hls.attachMedia(video));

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
