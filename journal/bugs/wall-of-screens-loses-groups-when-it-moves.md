# A viewer of over eight pictures loses groups when it moves to a busy relay

**How it showed.** A session moved 16 tracks of 3 Mbit/s to a relay that was half full. Twelve were waiting for their next group. The other four had one ready, and lost it.
And eight dark channels kept a session's live one from its first group. Both were seen in virtual time.

**Found by** a tester who read the fix for [a session that reads nothing](session-that-reads-nothing-takes-every-seat.md).

**Cause.** A seat counted as unread until a group had been finished, even while there was none to send. Eight such seats used up the session's allowance.

**Fix.** From half of the allowance, a subscription with nothing to be sent asks for its seat only when it has a group. It is still given its signals meanwhile.

**Tests.** `TestScreensThatWaitForTheirNextGroupHoldUpNoOthers` and `TestDarkScreensAreToldSoAndKeepNoOthersOut`, in `internal/session/admit`.

**Cost.** On a relay that is over a quarter full, the first group of such a session's fifth and later pictures is sent whole, and not ahead.

**Not built.** Not counting such seats at all would let a session hold 256 by asking again just before each group.
