# An undeclared source that sends whole groups at once loses its first (open)

**Found by** the tester who made the last check of the promises. It is the price of the fix for [a stalled source's opening group](stalled-source-opens-with-an-old-group.md), and 96b7211 did not have it.

**How it shows.** A lone source restarted. Its first group was dropped, and a stock joiner got `unavailable` before the next. With a pair and no fault, one joiner missed the programme's first group and started after about 4 s.

**Cause.** A group that comes whole, with nothing after it, may be a stalled source's last. A healthy source of whole groups looks just the same until its next group, by when the first is stale.

**Why the fix stays.** Without it such a stalled source's group is served as fresh, however old. A wrong answer is the worse bug, and a source that declares its timing has neither.

**Test.** `TestAHealthySourceOfWholeGroupsIsServedFromItsFirst` in `internal/core` is marked as expected to fail.
`TestPromises` with `-faults -seed 81733` fails in `odd-reconnects`, `odd-last-source-lags` and `odd-both-stall`. Those are left unmarked, since a mark would hide their other channels' breaches.

**Left to try.** Believing a first group that comes over a second after it was asked for, since a stalled source would have sent its last at once. It was not built:
the tests of the stalled source have it first heard seconds after the request, as after a stall of its uplink, and that rule would serve their old group.
