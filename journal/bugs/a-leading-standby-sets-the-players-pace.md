# A standby that leads sets its players' pace, and they freeze at a later fault

**Found by** an independent test of crowds.

**How it showed.** A standby led by 480 ms, and was on the air for a while. After the failback, an edge paused, and 2 of its 24 viewers froze.

**Cause.** A player runs a fixed margin behind the earliest that a group has come. The standby's groups came 480 ms sooner, so the main source's then had half of the margin.

**Fix.** While another source is on the air, the ends of a library viewer's groups are held by as much more as it leads the one that the viewer began with (`Turn.hold`). The whole hold stays within the time to resume.
Nobody froze in twelve runs, with leads of 300 and 480 ms, and a pause or a stall after the failback.

**Cost.** Those viewers gain no latency from a standby that leads.

**What is left.** Stock viewers' groups are not held, and a viewer who joins while the standby is on the air takes its pace. They have what viewers of a main source that leads have.

**Test.** `TestAStandbyThatLeadsTakesNothingFromAPlayersMargin`, in `internal/check/world`.
