# Players stop at another codec in a recording

**Found by** a review of the recorder, and real players.

**How it showed.** An index named only the usual codec of a rendition. In a span of AAC with 8 s of Opus or AC-3, hls.js and Shaka stopped, and hls.js did with MP2. GStreamer stopped at any gap.

**Cause.** A playlist had every group of its track, whatever its codec. GStreamer fetches gaps.

**Fix.** An index names every codec. That let hls.js play AAC and Opus, but Shaka then failed to load (3014), and a browser refuses a span if it lacks a named codec. So browsers get silence for sound in another codec, and their index names only what they get. GStreamer gets a browser's playlists, which skip past outages. All three then played four such spans through.

**Tests.** `TestAnIndexNamesEveryCodecThatItsPlaylistsHave`, `TestGStreamerIsShownNoPastOutage`, in `internal/clients/record`.

**Cost, and what is left.** Shaka could play MP2 after AAC, and now gets silence there. A span that is mostly the other codec has that sound. Browsers still stop at another codec of picture, or in a span that is mostly AC-3.
