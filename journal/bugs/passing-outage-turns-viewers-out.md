# An outage that ends turns admitted viewers out

**Found by** a tester who read the fix for [slow lines](slow-lines-are-taken-for-a-full-port.md).

**How it showed.** In virtual time, 30 viewers came to a relay whose network was slow for their first 5 to 16 s, and then carried ten times their load. 12 to 26 of them were ended with `overloaded`.

**Cause.** The trial left half of them out, the network healed, and the rest played. That passed for proof of a full port.

**Fix.** After such a trial everybody is sent groups again, and the rate is cut only if the losses return. Only those who were left out are then turned out, since the others have just lost groups too.

**Test.** `TestAnOutageThatEndsDuringATrialTurnsNobodyOut`, in `internal/session/viewer`.

**Cost.** A port that really is overfilled stays so for about 6 s longer.

**Open.** A second tester found two cases that remain, with 36 viewers on slow lines at a relay on loopback, of whom 16 heal during a trial.

- The lines that stay slow can supply the losses that confirm the trial. In one drill 8 viewers were turned out and refused for a while (`TestLinesThatStaySlowDoNotConfirmATrialDuringWhichOthersHealed`).
- A viewer whose line heals while it is left out gets nothing until the trial ends, which took up to 14 s (`TestALineThatHealsDuringATrialPlaysAtOnce`). The relay learns of a line only by sending on it.

**What failed.** Cutting the rate only if two of those who had played again then lose groups. It cures the first case. But on a port that really is overfilled the lucky keep playing on QUIC,
so it settled about 15 s later, and carried 133 to 160 groups in three drills in place of 177 to 221.
