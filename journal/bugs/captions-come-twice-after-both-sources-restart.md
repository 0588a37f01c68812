# Captions come twice after both sources restart

**Found by** an independent test of takes, endings and stock publishers.

**How it showed.** Two sources worded their captions differently, and counted from 0. After both had restarted, a relay's first viewer got six captions twice.

**Cause.** The relay's cache still held the earlier run's captions. Each was taken for the twin of the new caption with its number, as if the new one were late, and the true twin was then refused. The rule for a late copy asked only whether the one being heard had a sender that was there at the time.

**Fix.** Both senders must have been. The libraries get no stale events, so the browser's ledger needs no such rule.

**Test.** `TestAnEarlierRunsEventIsNoTwinOfALaterOneWithItsNumber` in `internal/format/event`.

**Cost.** None was seen.
