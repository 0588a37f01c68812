# A publisher sends a copy to every relay that is cut off, and replaces itself without end

**Found by** a tester of the operator's tools.

**How it showed.** A source listed one relay twice, and that relay's only peer stopped. The source announced itself 60 times in 40 s, and its viewer skipped a group.
When one relay of three crashed twice, the other two counted as cut off, every source published at both, and a drain took its whole 30 s.

**Cause.** A relay said that it was cut off, but not whom it still reached. So the library went on dialling until it found one that was not.
It turned to such a relay only when it had no other, even a draining one. And a relay counted each dead life of a peer as a relay that it had lost.

**Fix.** The answer names the relay's side of the cut. During a cut the library asks a new relay for that before it announces, and keeps one connection to each side.
It leaves a draining relay for one that is cut off. Lost relays are counted by name.

**Tests.** `TestAPublisherSendsOneCopyToEachSideOfACut` and `TestAPublisherLeavesADrainingRelayForOneThatIsCutOff` in `client`;
`TestARelayThatKeepsCrashingCountsOnce` and `TestRelaysAgreeOnTheirSideOfACut` in `internal/core/route`.

**Cost.** A source whose relay is cut off takes one more round trip to publish at another.
