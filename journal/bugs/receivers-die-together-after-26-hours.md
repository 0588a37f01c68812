# Every MPEG-TS receiver dies after 26.5 hours, and a pair dies together

**Found by** a tester of the libraries and connectors. 9e1a9ae's recipe has it too.

**How it showed.** Five leaps of 5.3 hours stood in for the wait. Both receivers' ffmpeg then aborted at the same picture, with `Assertion next_dts <= 0x7fffffff failed`, and viewers were told `unavailable`.

**Cause.** ffmpeg's reader unwraps once, until the feed is a minute short of the time at which it joined. Then times fall by 2^33, and ffmpeg moves the whole input on when the first stream crosses.
A packet of another stream that has not crossed is then 26.5 hours ahead, which the MP4 writer cannot take.

**Fix.** The recipes' `$UNWRAP` has ffmpeg's `setts` filter take whole wraps off each packet, to bring it nearest to the one before in its own stream. The tester's script then passed.

**Test.** `TestTheRecipesGoOnWhenAReceiverIsAWholeWrapOld` in `internal/clients/grouping` crosses that point twice, with both recipes.

**Cost.** Users must copy the new recipe. In ffmpeg 5.1 the filter is told the time base from before the MP4's header, so it is right only where the header keeps that.
It does for copied video, encoded sound, and video with `-enc_time_base`. Copied sound goes wrong at the wrap, so the manual rules that out.

**Considered.** `hitless mend` could order the packets so that all streams cross together. But ffmpeg's parsers hold packets back by different amounts. Restarting each receiver daily would cost a lone one a gap.

**Related.** The RTMP recipe's ffmpeg aborts when its sender's times reach 2^31 ms, after 24.9 days, and start again from 0. That is a sender that restarts with earlier times, and viewers get `renumbered`.
