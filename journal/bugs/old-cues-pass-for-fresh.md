# Old cues pass for fresh after a reconnect

**Found by** an independent recorded check.

**How it showed.** A publisher was paused for 8 s, and came back at its second relay. Two cues came 6 s late, with an age of 0.2 s.

**Cause.** An ingress dates events by the lateness of their media, and a new one had seen none of the backlog.

**Fix.** The library dates each event by its own media's timetable, and states that birth. The ingress then adds only the lag behind a partner. Charging both lost fresh events after a backlog, in 3 of 800 seeds. See [the design](../events-follow-the-lead.md).

**Test.** `TestEventsAreKeptForTheBudgetAndAreAsLateAsTheMedia` in `client`.

**Cost.** None known.
