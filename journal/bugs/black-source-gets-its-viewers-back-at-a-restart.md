# A black source got its viewers back each time that its publisher restarted

**Found by** an independent test of the core, at 8 of 8 restarts, under `prefer`.

**Cause.** The mark of a blank source goes with its connection. So it ranked first again until it had been judged, and a track goes to a preferred source with no hold or trial.

**Fix.** A source that has just connected, and displaces one that routing had put first, has the ordinary hold and trial. Those outlast the 4 s in which it is judged. An operator's take is still obeyed at once.

**Left.** With `blank` set to over about 7 s, it still has them back for a time.

**Test.** `TestABlackSourceThatRestartsGetsNoViewersBack` in `internal/core`.

**Open.** An outside monitor's word goes with the connection too, so it is lost when the source moves to another ingress. It would have to be in the source's record, for the next ingress to take over. No fix was tried. `TestAMonitorsWordGoesWithItsSourceToAnotherIngress` is marked.
