# The browser library drops groups with negative timestamps, or numbers from 2^53

**Found by** a tester of the libraries and connectors.

This is open. Only the explanation is fixed.

**How it showed.** A source on the Go library began at -80 ms, as decode times with B-frames do, and browsers lost its first group. With timestamps far below 0 they got nothing but `unavailable`, which blamed the budget.
Numbers from 2^53 gave "the connection was lost". Go viewers got every group. `hitless publish` sends neither.

**Cause.** `Timestamp` in @moq/net 0.3.4, the newest, throws for a value below 0, and its reader throws for a number that JavaScript cannot hold. Stock players on it have the same limits.

**What was done.** `unavailable` now names the cause. The Go publisher logs a warning at the first such group of a track, which is the earliest that anybody can know.

| Option | Why not |
|---|---|
| `Write` and `Begin` refuse them | A source with a signed 32-bit clock would run for hours and then go off the air for every viewer, where now Go viewers play on. |
| The relay shifts the timestamps | Go viewers of the last release would get wrong ones, and it cannot tell those from browsers. |
| The library shifts them before @moq/net reads them | @moq/net exports neither its reader nor its subscriber. The library would have to open WebTransport itself, and parse and rewrite the start of every stream, for all viewers. It would help no stock player, and no number from 2^53. Not built. |

The cure is for the source to add a constant, the same in all its tracks and in its partner.

**Test.** Both in `test/interop/odd-sources.test.ts` are marked as expected to fail, and the marks hold only while the library names the cause. `TestAPublisherWarnsOfGroupsThatBrowsersCannotRead` in `client` has the warning.
