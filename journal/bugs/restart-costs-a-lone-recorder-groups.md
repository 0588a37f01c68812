# A restart costs a lone recorder groups that its relay still has

**Found by** the recorded check's mode `store`.

**How it showed.** After a kill or a power cut of a few seconds, a lone recorder lacked up to three groups each time, 18 of the 196 that a viewer got.

**Cause.** Its budget is 30 s, but a new subscription begins with the newest group.

**Fix.** It asks from two groups before the last that the store has. If nothing comes in 3 s, as after a new count, it asks for all that is within its budget. Asking for that at once would have a large recorder with a working partner fetch and write 30 s of every channel again.

**Tests.** `TestALoneRecorderThatIsKilledGoesOnWhereItLeftOff`, in `internal/clients/record`.

**Cost, and what is left.** A few listings a channel at each start. What no relay has kept is still lost.
