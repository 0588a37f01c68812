# The browser library drops groups with negative timestamps, or numbers from 2^53

**Found by** a tester of the libraries and connectors.

This is fixed for timestamps down to -2^52. It is open for numbers from 2^53, and stock players on @moq/net have both limits.

**How it showed.** A source on the Go library began at -80 ms, as decode times with B-frames do, and browsers lost its first group. With timestamps far below 0 they got nothing but `unavailable`, which blamed the budget.
Numbers from 2^53 gave "the connection was lost". Go viewers got every group. `hitless publish` sends neither.

**Cause.** `Timestamp` in @moq/net 0.3.4, the newest, throws for a value below 0, and its reader throws for a number that JavaScript cannot hold.

**Fix.** The library adds 2^52 to the first timestamp of each group's stream before @moq/net reads it, and takes that off each frame afterwards. The other timestamps are steps from the first, so nothing else is parsed.
For what it still cannot read, `unavailable` names the cause. The Go publisher logs a warning at the first such group of a track.

**Test.** `web/test/timestamps.test.ts`, and "whose timestamps are negative" in `test/interop/odd-sources.test.ts`. "whose group numbers are over 2^53" there is marked as expected to fail.
`TestAPublisherWarnsOfGroupsThatBrowsersCannotRead` in `client` has the warning.

**Cost.** Each chunk passes through one more stream. Timestamps above 2^52 can be rounded, where that began at 2^53. Unix time in microseconds is below both.

**Why numbers from 2^53 stay.** The library's `sequence` is a JavaScript number, in which 2^53 and 2^53 + 1 are equal. Such groups cannot be handed over with their own, rising numbers unless that type changes for every application.
The cure is for the source to subtract a constant, the same in all its tracks and in its partner.

| Option | Why not |
|---|---|
| `Write` and `Begin` refuse them | A source with a signed 32-bit clock would run for hours and then go off the air for every viewer. |
| The relay shifts the timestamps, which would help stock players | Go viewers of the last release would get wrong ones, and it cannot tell those from browsers. |

**Since each track has [one clock](../one-clock.md).** A secured mesh refuses numbers from 2^53 from a stock source, with the cure (`test/interop/timing.test.ts`). Programs on the Go library may have only Go viewers, so they keep their warning.
