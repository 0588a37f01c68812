# A source stays on its side of a cut that its relay does not count

**Found by** a tester of the core. **It is still open** where every relay on the source's side started during the cut, with no mesh file.

**How it showed.** A lone source listed a relay on each side of a cut, and could reach both. The viewers beyond the cut were `unavailable` for as long as it lasted, if only one relay was there, or if the source's relay had started during the cut
and still had a link.

**Cause.** A publisher [looks for another side](source-stays-on-a-cut-off-ingress.md) only when its relay says that it is cut off. That took two relays which this life had seen and lost, or no link at all.

**Fix.** One missing relay counts, after 0.5 s in which the others learn of it and its viewers move. So does a relay of the mesh file that has not shown up 3 s after the start. One that is dropped from the file is no longer missed.
A relay with no mesh file is told who is missing as its links open, and passes that on (`hearsay.go`). The word names its witness and lasts while that life is in reach, so a rolling restart still forgets a relay that is gone for good.

**Test.** `TestARelayKnowsOfEveryCutThatHidesViewers`, `TestWordOfAMissingRelayLastsUntilItIsBackOrEveryWitnessHasRestarted` and `TestARelayThatKeepsCrashingIsMissedOnlyWhileItIsAway` (internal/core/route), and `TestASourceFindsTheViewersOfARelayThatItsOwnHasNeverSeen` (test/e2e).
The tester's two scenarios hold, the second with a mesh file. So did two with sources that list three relays, through crashes, pauses and drains.
The test of a relay that keeps crashing replaces one which said that a single crash never counts.

**Cost.** A relay can't tell a cut from a death. So from half a second after any crash, [a few at a time](a-crash-sends-every-source-to-its-other-relays-at-once.md), each of our sources logs a warning and dials each other relay of its list once, and again whenever the mesh changes until that relay is back.

**Still open.** Without a mesh file, and once no relay on a side is older than the cut, nothing there knows of the other side. `TestRelaysThatAllStartDuringACutWithNoMeshFileKnowOfIt` is marked as expected to fail.
Where the missing links are dialled from the far side, no relay can do better: it has seen just what it would in a mesh that ends there. Only a source that dialled all its relays all the time could tell.
A `--peer` that has never answered now counts as a doubtful cut, at the relay that names it (`TestRelaysThatStartWithAPeerOutOfReachSuspectACut` in internal/relay). So does a mistyped one, as in a mesh file.
That relay's neighbours are not told, since it has no name to pass on.
