# hls.js is silent if the main sound is MP2 and another language is AAC

**Found by** an independent test of the clients, as a lead. It is open.

**How it shows.** In Chromium, hls.js starts with silence, and offers only the other language. Shaka plays the main one, and freezes if the viewer chooses the other, until the viewer changes back.

**Cause.** hls.js drops a variant that names MPEG audio, and the index leaves `CODECS` out only if no sound is AAC or Opus. The freeze comes with any change from packed audio to MP4 in one `SourceBuffer`, and was not traced further.

**Tried,** with English in MP2 and German in AAC, and one run each:

| `CODECS` | hls.js | Shaka |
|---|---|---|
| On both variants, as now | Silence, and German when asked | English, and freezes for German |
| Only on AAC's | The same: it prefers codecs that it knows | The same |
| On neither | English, and freezes for German | The same |

The last trades silence for a frozen picture, and takes German from hls.js, so it was not kept. Sending both languages in one codec avoids it.

**Test.** `TestHLSJSStartsWithMainSoundInMP2BesideAnotherLanguageInAAC` is expected to fail.
