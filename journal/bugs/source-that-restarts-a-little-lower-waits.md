# A source that restarts its numbers a little lower waits for 20 s (open)

**Found by** an independent check of the promises.

**How it shows.** A source returns five groups lower, and is not served until it is forgiven.

**Why it stays.** Its ingress gets just what it would from an encoder that reconnects and sends again from 10 s back, at its usual pace. Those groups are stale, and viewers have had them, so they must not be served. A count from 0 shows a restart, and so does `Publisher.Recount`.

**Tried.** Taking lower numbers for a new count if the media time had kept to the clock. In nine cases, 4 to 12 groups lower, viewers were `renumbered` and played within 8 s, and a source that sent old timestamps again still waited.
But a source that stamps old groups as it sends them has the same numbers, times and arrivals. `TestASourceThatComesBackWithLowerNumbersIsServedOnceItIsLateForGood` is that source, and was served after 6 s, up to 58 s old. Freshness wins, so it was undone.

**Test.** `TestASourceThatRestartsALittleLowerIsServedAtOnce` in `internal/core` is marked as expected to fail.
