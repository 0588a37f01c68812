# A stock application on QUIC that reads late gets stale groups

**Found by** [the work on slow viewers](../slow-viewers.md#order-and-age-on-quic).

This is open, and no relay can mend it.

**How it shows.** A group arrives whole and in time. The application reads it from its own QUIC stack 3 s after its deadline.

**Why no relay can mend it.** The stack acknowledges the group at once, whether or not the application is about to read. Up to the group's end, a relay gets the same packets from one that will read it now and from one that will stop for 5 s. It must finish the group for the first, and can't take it back from the second.

**Test.** `TestAnApplicationThatLagsReadsNoGroupAfterItsDeadline` is expected to fail.
