# hls.js stops at a gap in a recording

**How it showed.** A recording of 150 s had gaps of 10, 2 and 22 s. After a seek to its end and one back to just before a gap, hls.js 1.7.5 played up to the gap and stopped for good, in 3 of 3 tries. A seek into the longest gap stalled it for 10 s. Shaka passed all of these.

**Cause.** Once hls.js has noted an `EXT-X-GAP`, it goes on from wherever it last loaded. A seek into its buffer doesn't reset that. It also spends a second on each missing group.

| Option | Verdict |
|---|---|
| A helper in the browser package that seeks past gaps | A stock player would still stop. Not built. |
| A still picture and silence in the gap | It hides an outage, and there is silence for only three codecs. Not built. |
| Leave gaps out of every playlist | Numbers would move when a gap is filled or slides out of a window, and differ between tracks. Not built. |
| **The index names the holes in its playlists' URLs** | Each is then one discontinuity, and the numbering follows from the URL alone. |

**Fix.** The last, for a `User-Agent` that begins with `Mozilla/`. A hole is where every picture or every sound is missing, which a browser can't play anyway. Dates still show it, and other players still get `EXT-X-GAP`. Both players then passed seven series of seeks with no stall, and a sliding window and a growing span with a new picture size after the hole.

**Test.** `test/interop/recording.test.ts`, and `holes_test.go` in `internal/clients/record`.

**Open.** A hole that ends less than 10 s before the index is loaded, or later, is still `EXT-X-GAP`. So are those beyond the 100 longest.
