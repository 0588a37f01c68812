# A copy that was lost beyond a cut outranks a later finish

**Found by** an independent recorded check.

**How it shows.** `hitless publish` lists relays a and b, and sends to both when b is cut off from the mesh. Then it loses b too. It finishes at a, and exits with 0. After the heal, viewers stay on `unavailable`. If it never reached b, they get `ended`.

**Cause.** Relay b has written two generations, and a only one. `Table.insist` writes the finish again only if a's connection began after b's, though b's had ended before the finish.

**Fix.** A loss says since when its connection was silent. An ingress keeps a finish that gave way, and writes it again if the other connection [turns out to have been dead by then](../last-words.md#namesakes).

**Tests.** `TestAFinishOutranksTheEarlierLossOfACopyBeyondACut` and `TestAFinishStandsForANamesakeOnlyIfThatHadStopped` in `internal/core/route`.

**Cost.** Two more numbers in a word. `ended` still waits until b has given up its dead connection, which took 26 s from the exit.
