# The receiver recipes lose a channel, or its sound, when the feed's streams change

**Found by** a tester with real encoders and players.

**How it showed.** With an idle second sound track in the feed, nothing was published and nothing logged. Sound that moved to another PID never came back.

**Cause.** ffmpeg writes no header until every mapped stream has had a packet, and takes a new PID for a new stream, which is not mapped.

**Fix.** The recipes and `packaging/publish.env` map only usable sound (`-map 0:a:u?`) and give `-merge_pmt_versions 1`. The publisher warns when no input has begun after 10 s.

**Test.** `recipes_test.go` in `internal/clients/grouping` runs the recipes as the manual has them.

**Cost.** Sound that is idle when a receiver starts is not published until it starts again. If its partner has that track, `mismatched` says so.
A pipeline that was copied from the old recipes has to be edited.
