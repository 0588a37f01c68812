# A relay with an old mesh file hides a take from one that starts behind it

**Found by** an independent test of the operator's tools, from reading the code. It was then shown in a simulated mesh.

**How it showed.** A take is made at a new relay. A relay whose file lacks that one is the only way to a third, which starts later. The third never learns of the take.

**Cause.** A relay passed on the takes that it shuns as they came, but left them out when a link opened.

**Fix.** It offers them too.

**Test.** `TestAnAddedRelaysTakeIsLearntThroughOneWithAnOldFile`, in `internal/core/route`.

**Cost.** None.
