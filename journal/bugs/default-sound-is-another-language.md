# A player starts with another language

**Found by** an independent test of the core, with real processes.

**How it showed.** While the main source was down, `hitless watch` and HLS started with the standby's German. With the names `audio-eng` and `audio-deu` in the line-up, `hitless watch` always did. A player with `language="de"` turned English while no source had German.

**Cause.** Each took the first track of whatever the catalog then listed.

**Fix.** The catalog names the main sound, even while its source is lost. The player keeps a language once it has had it.

**Test.** `TestTheCatalogNamesTheMainSound` in `internal/core`; `internal/clients/play`; `web/test/player.test.ts`.

**Cost.** Such viewers have only the picture until the language is back.
