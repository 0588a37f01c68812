# The manual's pipeline hangs after a step back, holds cues back, and misplaces them before a wrap

**Found by** an independent test of ingest.

**How it showed.** With a cue PID in the feed, a step back gave no video for 64 s. Each cue came only with the next. Started in the minute before a wrap, the pipeline put cues 15 s early.

**Cause.** ffmpeg freezes its output's times after a step back, and its muxer then waits for the idle stream. `setts` holds each packet until the next. The muxer shifts negative times to 0. In ffmpeg 5.1 `setts` also had the wrong time base for sound in MPEG-TS, which would have shown after 26.5 hours.

**Fix.** `$AAC` adds a wrap to each step back. ffmpeg sees a jump ahead, its muxer drops the wrap again, and the publisher gets the step itself. `hitless mend` follows each cue with a `splice_null`. The recipe also sets the time base, and keeps negative times.

**Test.** `TestTheRecipeForAACKeepsTheFeedsTimes` and `TestTheRecipeForAACHoldsNoCueBack` in `internal/clients/transmux`.

**Cost.** Users must copy the new recipe.
