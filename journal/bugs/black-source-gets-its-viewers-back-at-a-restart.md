# A black source got its viewers back each time that its publisher restarted

**Found by** an independent test of the core, at 8 of 8 restarts, under `prefer`.

**Cause.** The mark of a blank source goes with its connection. So it ranked first again until it had been judged, and a track goes to a preferred source with no hold or trial.

**Fix.** A source that has just connected, and displaces one that routing had put first, has the ordinary hold and trial. Those outlast the 4 s in which it is judged. An operator's take is still obeyed at once.

**Then.** With `blank` set to over about 7 s, it still had them back for a time. And an outside monitor's word was lost when the source moved to another ingress, as an independent test of the operator's tools found.
A source that connects now inherits the last health record of its name, from any ingress. A monitor's word is in that record, with the time that it has left. A track that was blank there is so again after two blank groups, until it has shown something.

**Cost.** Each word from a monitor floods a health record, at most one a second for a source. An ingress of 2bde6d45 neither states the word nor inherits it.

**Tests.** `TestABlackSourceThatRestartsGetsNoViewersBack`, the same `…ThoughItIsSlowlyJudged`, `TestAMonitorsWordGoesWithItsSourceToAnotherIngress` and `TestAMonitorsWordOutlastsItsSourcesRestartAndItsIngresssCrash` in `internal/core`.
