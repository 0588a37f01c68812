# While one relay is down, a source's move costs more groups and handshakes

**Found by** a tester who read the fix for [a cut that hides a single relay](source-misses-a-cut-that-its-relay-does-not-count.md). It was never in a release.

**How it showed.** One relay was down, so every other told its sources that it was cut off. Then the sources' own relay failed or drained.

| What happened | Cause | Fix |
|---|---|---|
| On an uplink of 1.2 to 1.5 times the bitrate, a crash lost a group more than in a whole mesh. | Nothing that went to a cut-off relay counted as delivered, so the new relay was sent it all again. | That holds only for a dial of another side, and for 4 s after news of a cut. |
| On such a line a pause lost one or two more. | A relay that answered again as cut off did not end the dials that were to replace it, and the publisher then asked all its relays again. | It ends them. The publisher remembers each relay's side through a move. |
| A move waited up to 300 ms. | A dial of the missing relay had just begun. | The move dials at once. |
| A drain of 1,000 sources took 20,600 handshakes. | Each source dialled the draining relay once a second, in search of another side. | That relay counts as being on the side where it began to drain. Its exit changes that side's name, and it is then dialled again. |
| The drained relay's exit and return each had all 1,000 dial at once. | Only the first news of a missing relay was [told in turns](a-crash-sends-every-source-to-its-other-relays-at-once.md). | Each new name of the side is. Until its turn a source is told the name and no cut. |
| A crash had them all dial at once where their relay had started after the first one went. | A relay of the mesh file that it had never seen counted as a second loss. | Such relays make only a doubtful cut, which is told in turns. |

The first three were seen in virtual time, and the others with real processes. The drain now takes 2,500 handshakes.

**Tests.** Those in client/missing_test.go, and `TestARelayThatWasNeverSeenMakesNoCrashACut` in internal/core/route.

**Cost.** A relay that starts during a real cut tells its sources in turns, however many relays are beyond it.
A source that waits for its turn logs its warning again when that comes.
While a relay is missing, the restart of another still has each source ask its relays again: 3,700 handshakes for 1,000 sources that list three, since a relay names no side for its first 3 s.
