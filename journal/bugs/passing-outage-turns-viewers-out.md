# An outage that ends turns admitted viewers out

**Found by** a tester who read the fix for [slow lines](slow-lines-are-taken-for-a-full-port.md).

**How it showed.** In virtual time, 30 viewers came to a relay whose network was slow for their first 5 to 16 s, and then carried ten times their load. 12 to 26 of them were ended with `overloaded`.

**Cause.** The trial left half of them out, the network healed, and the rest played. That passed for proof of a full port.

**Fix.** After such a trial everybody is sent groups again, and the rate is cut only if the losses return. Only those who were left out are then turned out, since the others have just lost groups too.

A second tester then had 36 viewers on slow lines, of whom some healed during a trial. Those who were tried had mostly healed, by chance, and the lines that stayed slow supplied the losses that confirmed it:
in one drill 8 viewers were turned out. So losses confirm a trial only while at most a tenth more gets through than the trial let through. A port that carries more is not the one that the trial found.

**Tests.** `TestAnOutageThatEndsDuringATrialTurnsNobodyOut` and `TestLinesThatStaySlowDoNotConfirmATrialDuringWhichOthersHealed`, in `internal/session/admit`.

**Cost.** A port that really is overfilled stays so for about 6 s longer. The second condition cost nothing that three drills could show: with a sudden crowd at 50 and 100 Mbit/s, on QUIC and on TLS,
they carried 256, 578 and 201 groups, against 208, 590 and 229.

**Open.** A viewer whose line heals while it is left out gets nothing until the trial ends, which took up to 14 s (`TestALineThatHealsDuringATrialPlaysAtOnce`). The relay learns of a line only by sending on it,
and to send to those who are left out is to end the trial. A trial can also still be confirmed wrongly, if about as many lines are good as it let play, and they happen to be the ones that it tried.

**What failed.** Cutting the rate only if two of those who had played again then lose groups. On a port that really is overfilled the lucky keep playing on QUIC,
so it settled about 15 s later, and carried 133 to 160 groups in three drills in place of 177 to 221.

**Fixed since.** [The trial is gone](../one-measure.md), so nobody is left out. The test is now `TestALineThatHealsPlaysAtOnce`, unmarked.
