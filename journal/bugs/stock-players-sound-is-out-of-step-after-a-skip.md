# The stock player's sound stays out of step after a skipped group

**Found by** [the tests in browsers](../browser-tests.md#sound-in-step).

This is open. The fault is in `<moq-watch>` 0.4.6.

**How it shows.** A lone source was paused, so that groups were skipped. The table has how far the sound was from the picture in Chromium, in one run a row.

| Pause | Before | 8 s after | 18 s after |
|---|---|---|---|
| None | 38 ms | 23 ms | 27 ms |
| 3.5 s | 42 ms | 1,076 ms | 1,049 ms |
| 5 s | 32 ms | 1,089 ms | 1,083 ms |
| 12 s, which is long enough for `unavailable` | 40 ms | 46 ms | 46 ms |

**Cause.** The player places pictures by their timestamps, and sound by the end of its buffer.

**What a relay could do.** The last row suggests that announcing the channel anew puts it right. But that is how a stock client is told `unavailable`, which a failover must not show, and it would interrupt every stock viewer of the channel at that relay. It was not built.

**Test.** "moq-watch keeps its sound in step after a skipped group", in `test/interop/moq-watch-skip.test.ts`, is expected to fail.
