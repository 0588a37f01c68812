# A crash during a cut counts as a finish

**Found by** an independent test of the core, with real processes.

**How it showed.** A standby finished. During a cut it started again and crashed. When the main source finished, one relay said `ended` and the other `unavailable`.

**Cause.** A relay kept its own memory of a source, whatever its peer had seen since. Nothing said which was later.

**Fix.** Each [last word](../last-words.md) has a generation, and the higher wins everywhere.

**Tests.** The same as for [a finish during a cut](finish-during-a-cut-counts-as-a-loss.md).

**Cost.** None beyond that. A relay of protocol 5 has no generations, so its word of a loss beyond the cut outranks a finish (`TestAnOlderRelaysWordOfACrashBeyondACutOutranksAFinish`).
